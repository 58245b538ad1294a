package org.quillhouse.sync.node.quorum;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.Vote;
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

  private record EarlyVote(int slot, Vote vote, boolean pledged) {}

  /// Hears that the author's steps from `from` up to `to` have just got their second vote.
  public interface Listener {
    void onSecondVote(AuthorProgress progress, int from, int to);
  }

  /// How far each slot has voted for one author's steps, and how far it has pledged them.
  private static final class Ballot {
    /// The greatest of `voted`, `pledged` and a provisional vote.
    final int[] confirmed = new int[Placement.HOMES];

    final int[] voted = new int[Placement.HOMES];
    final int[] pledged = new int[Placement.HOMES];
    final List<EarlyVote> early = new ArrayList<>(0);

    int highest() {
      return Math.max(confirmed[0], Math.max(confirmed[1], confirmed[2]));
    }

    int agreed() {
      int lowest = Math.min(voted[0], Math.min(voted[1], voted[2]));
      return Math.max(lowest, secondHighest(pledged));
    }
  }

  private final StoryReplica replica;
  private final Listener listener;
  private final Map<Author, Ballot> ballots = new HashMap<>();

  /// Authors with enough votes or pledges for more than is saved. They wait only for what their
  /// edits refer to.
  private final Set<AuthorProgress> decided = new LinkedHashSet<>();

  private final boolean[] provisional = new boolean[Placement.HOMES];

  public WriteQuorum(StoryReplica replica, Listener listener) {
    this.replica = replica;
    this.listener = listener;
  }

  /// Whether the slot's votes, from now on, are too weak to be one of three. That is so for a
  /// newcomer until it is complete: after a restart it copies again, and may drop what it voted
  /// for.
  public void setProvisional(int slot, boolean isProvisional) {
    provisional[slot] = isProvisional;
  }

  public void vote(int slot, Vote vote, boolean pledged) {
    if (vote.count() <= replica.saved().count(vote.author())) {
      return;
    }
    Ballot ballot = ballots.computeIfAbsent(vote.author(), _ -> new Ballot());
    if (!tryCount(ballot, slot, vote, pledged)) {
      if (ballot.early.size() == MAX_EARLY_VOTES) {
        // Keep the oldest, which can be counted first, and each slot's newest, which may be its
        // last.
        ballot.early.remove(lastSuperseded(ballot.early, slot));
      }
      ballot.early.add(new EarlyVote(slot, vote, pledged));
    }
  }

  /// The replica has applied or saved more of `author`.
  public void onProgress(Author author) {
    Ballot ballot = ballots.get(author);
    if (ballot == null) {
      return;
    }
    ballot.early.removeIf(early -> tryCount(ballot, early.slot(), early.vote(), early.pledged()));
    if (ballot.early.isEmpty() && ballot.highest() <= replica.saved().count(author)) {
      ballots.remove(author);
    }
  }

  /// Saves all that the votes allow.
  public void settle() {
    boolean progressed = !decided.isEmpty();
    while (progressed) {
      long before = replica.saved().steps();
      decided.removeIf(progress -> replica.save(progress, agreed(progress.author)));
      progressed = !decided.isEmpty() && replica.saved().steps() > before;
    }
  }

  public boolean hasVoted(int slot, Author author, int count) {
    Ballot ballot = ballots.get(author);
    return ballot != null && ballot.confirmed[slot] >= count;
  }

  /// A home whose connection has ended may come back with another disk.
  public void forget(int slot) {
    for (Ballot ballot : ballots.values()) {
      ballot.confirmed[slot] = 0;
      ballot.voted[slot] = 0;
      ballot.pledged[slot] = 0;
      ballot.early.removeIf(early -> early.slot() == slot);
    }
  }

  /// Some of the author's steps have been taken back.
  public void forget(AuthorProgress progress) {
    ballots.remove(progress.author);
    decided.remove(progress);
  }

  public void clear() {
    ballots.clear();
    decided.clear();
  }

  private int agreed(Author author) {
    Ballot ballot = ballots.get(author);
    return ballot == null ? 0 : ballot.agreed();
  }

  /// How many of the author's steps have two votes.
  public int withTwoVotes(Author author) {
    Ballot ballot = ballots.get(author);
    return ballot == null ? 0 : secondHighest(ballot.confirmed);
  }

  private static int secondHighest(int[] counts) {
    int higher = Math.max(counts[0], counts[1]);
    return Math.max(Math.min(counts[0], counts[1]), Math.min(higher, counts[2]));
  }

  /// Returns false if the replica has not got far enough to check the vote.
  private boolean tryCount(Ballot ballot, int slot, Vote vote, boolean pledged) {
    AuthorProgress progress = replica.find(vote.author());
    if (progress == null || vote.count() > progress.applied()) {
      return false;
    }
    if (vote.count() > progress.saved() && progress.sumAt(vote.count()) == vote.checksum()) {
      int withTwoVotesBefore = Math.max(secondHighest(ballot.confirmed), progress.saved());
      ballot.confirmed[slot] = Math.max(ballot.confirmed[slot], vote.count());
      if (pledged || !provisional[slot]) {
        int[] kind = pledged ? ballot.pledged : ballot.voted;
        kind[slot] = Math.max(kind[slot], vote.count());
      }
      checkState(ballot.agreed() <= secondHighest(ballot.confirmed), "one home saves nothing");
      if (ballot.agreed() > progress.saved()) {
        decided.add(progress);
      }
      int withTwoVotes = secondHighest(ballot.confirmed);
      if (withTwoVotes > withTwoVotesBefore) {
        listener.onSecondVote(progress, withTwoVotesBefore, withTwoVotes);
      }
    }
    return true;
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
