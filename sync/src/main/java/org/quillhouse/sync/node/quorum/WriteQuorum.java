package org.quillhouse.sync.node.quorum;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.AuthorSet;
import org.quillhouse.sync.node.replica.Ballot;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.sync.protocol.VoteKind;
import org.quillhouse.text.edit.Author;

/// The write quorum of one story (R5). It saves the steps that all three homes have voted for, or
/// that two have pledged, with the checksum that this replica has. The caller passes in only the
/// votes of homes that are in sync at this node's placement.
///
/// A *slot* is a home's index in that placement. This node's own vote is just one of the three, so
/// a home whose disk is slow goes on acknowledging by the pledges of the other two.
public final class WriteQuorum {
  /// Votes can arrive before the edits that they are for. They are cumulative, so a few are enough.
  private static final int MAX_EARLY_VOTES = 16;

  private record EarlyVote(int slot, Vote vote, VoteKind kind) {}

  /// Hears that the author's steps from `from` up to `to` have just got their second vote.
  public interface Listener {
    void onSecondVote(AuthorProgress progress, int from, int to);

    /// The same for steps that had two votes already, of which one at least was tentative.
    default void onSecondFirmVote(AuthorProgress progress, int from, int to) {}
  }

  private final StoryReplica replica;
  private final Listener listener;
  private Map<Author, List<EarlyVote>> earlyVotes = Collections.emptyMap();

  /// Witnessed votes for other content than this replica has, until the end of this turn.
  private List<Vote> rivalVotes = List.of();

  /// Authors with enough votes or pledges for more than is saved. They wait only for what their
  /// edits refer to.
  private final AuthorSet decided = new AuthorSet(AuthorSet.Kind.DECIDED);

  /// A bit for each slot.
  private int provisionalSlots;

  public WriteQuorum(StoryReplica replica, Listener listener) {
    this.replica = replica;
    this.listener = listener;
  }

  /// Whether the slot's votes, from now on, are too weak to be one of three. That is so for a
  /// newcomer until it is complete: after a restart it copies again, and may drop what it voted
  /// for.
  public void setProvisional(int slot, boolean isProvisional) {
    provisionalSlots =
        isProvisional ? provisionalSlots | (1 << slot) : provisionalSlots & ~(1 << slot);
  }

  public void vote(int slot, List<Vote> votes, VoteKind kind) {
    for (int i = 0; i < votes.size(); i++) {
      vote(slot, votes.get(i), kind);
    }
  }

  public void vote(int slot, Vote vote, VoteKind kind) {
    if (!tryCount(slot, vote, kind)) {
      earlyVotes = earlyVotes.isEmpty() ? new HashMap<>() : earlyVotes;
      List<EarlyVote> early = earlyVotes.computeIfAbsent(vote.author(), _ -> new ArrayList<>(2));
      if (early.size() == MAX_EARLY_VOTES) {
        // Keep the oldest, which can be counted first, and each slot's newest, which may be its
        // last.
        early.remove(lastSuperseded(early, slot));
      }
      early.add(new EarlyVote(slot, vote, kind));
    }
  }

  /// The replica has applied or saved more of `author`.
  public void onProgress(Author author) {
    List<EarlyVote> early = earlyVotes.isEmpty() ? null : earlyVotes.get(author);
    if (early != null) {
      early.removeIf(it -> tryCount(it.slot(), it.vote(), it.kind()));
      if (early.isEmpty()) {
        earlyVotes.remove(author);
      }
    }
  }

  /// Whether some home has voted for steps that have yet to come here.
  public boolean hasEarlyVotes() {
    return !earlyVotes.isEmpty();
  }

  /// Whether [#settle] may have anything to save, or [#takeRivalVotes] anything to give.
  public boolean hasDecided() {
    return !decided.isEmpty() || !rivalVotes.isEmpty();
  }

  /// The witnessed votes that have just come for other content than this replica's unsaved steps.
  public List<Vote> takeRivalVotes() {
    List<Vote> taken = rivalVotes;
    rivalVotes = List.of();
    return taken;
  }

  /// Saves all that the votes allow.
  public void settle() {
    boolean progressed = hasDecided();
    while (progressed) {
      long before = replica.saved().steps();
      for (int i = 0; i < decided.size(); ) {
        AuthorProgress progress = decided.get(i);
        if (replica.save(progress, progress.ballot().agreed())) {
          decided.exclude(progress);
        } else {
          i++;
        }
      }
      progressed = hasDecided() && replica.saved().steps() > before;
    }
  }

  /// Whether the slot has voted for or pledged these steps, which are not all saved.
  public boolean hasVoted(int slot, Author author, int count) {
    AuthorProgress progress = replica.find(author);
    return progress != null && progress.ballot().confirmedBy(slot) >= count;
  }

  /// A home whose connection has ended may come back with another disk.
  public void forget(int slot) {
    rivalVotes = List.of();
    replica.unsettled().forEach(progress -> progress.ballot().forget(slot));
    earlyVotes.values().forEach(early -> early.removeIf(it -> it.slot() == slot));
    earlyVotes.values().removeIf(List::isEmpty);
  }

  /// Some of the author's steps have been taken back.
  public void forget(AuthorProgress progress) {
    earlyVotes.remove(progress.author);
    decided.exclude(progress);
  }

  public void clear() {
    replica.unsettled().forEach(AuthorProgress::forgetVotes);
    earlyVotes.clear();
    rivalVotes = List.of();
    decided.clear();
  }

  /// Returns false if the replica has not got far enough to check the vote.
  private boolean tryCount(int slot, Vote vote, VoteKind kind) {
    AuthorProgress progress = replica.find(vote.author());
    if (progress == null || vote.count() > progress.applied()) {
      return false;
    }
    if (vote.count() <= progress.saved()) {
      return true;
    }
    if (progress.sumAt(vote.count()) == vote.checksum()) {
      count(progress, slot, vote.count(), kind);
    } else if (kind == VoteKind.WITNESSED) {
      rivalVotes = rivalVotes.isEmpty() ? new ArrayList<>(1) : rivalVotes;
      rivalVotes.add(vote);
    }
    return true;
  }

  private void count(AuthorProgress progress, int slot, int count, VoteKind kind) {
    Ballot ballot = progress.ballot();
    int withTwoVotesBefore = Math.max(ballot.withTwoVotes(), progress.saved());
    int withTwoFirmVotesBefore = Math.max(ballot.withTwoFirmVotes(), progress.saved());
    ballot.add(slot, count, kind, (provisionalSlots & (1 << slot)) != 0);
    if (ballot.agreed() > progress.saved()) {
      decided.include(progress);
    }
    if (ballot.withTwoVotes() > withTwoVotesBefore) {
      listener.onSecondVote(progress, withTwoVotesBefore, ballot.withTwoVotes());
    } else if (ballot.withTwoFirmVotes() > withTwoFirmVotesBefore) {
      listener.onSecondFirmVote(progress, withTwoFirmVotesBefore, ballot.withTwoFirmVotes());
    }
  }

  /// The index of the newest vote after which its slot has voted again, or is now voting.
  private static int lastSuperseded(List<EarlyVote> early, int votingSlot) {
    var votedLater = new boolean[Placement.HOMES];
    votedLater[votingSlot] = true;
    int index = early.size() - 1;
    while (!votedLater[early.get(index).slot()]) {
      votedLater[early.get(index--).slot()] = true;
    }
    return index;
  }
}
