package org.quillhouse.sync.node.saving;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.copying.CopyRules;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.following.FollowedStory;
import org.quillhouse.sync.node.following.Upstream;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.pacing.LateHome;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.Ballot;
import org.quillhouse.sync.node.replica.MeasuredParts;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Transactions;

/// The second round of a save (R5), for steps that have two votes and whose third is late. It asks
/// the homes to pledge them, and on a home it pledges what it is asked to.
///
/// Every home sees the same two votes, so only a node where somebody waits asks quickly. The others
/// ask only for steps that are overdue, and then again until those are saved.
final class PledgeRound {
  /// A vote may be as late as this without anything being wrong.
  static final int OVERDUE_MILLIS = Connection.MAX_DEFERRAL_MILLIS + 150;

  private final Upstreams upstreams;
  private final EditSenders senders;
  private final UndecidedWrites undecidedWrites;
  private final Voter voter;
  private final LoadedStory story;
  private final CopyRules copyRules;
  private final StoryReplica replica;
  private final Clock clock;
  private final ThirdVoteWaits waits;
  private final NodeContext context;

  PledgeRound(
      Upstreams upstreams,
      EditSenders senders,
      UndecidedWrites undecidedWrites,
      Voter voter,
      FollowedStory followed,
      NodeContext context,
      ThirdVoteWaits waits) {
    this.upstreams = upstreams;
    this.senders = senders;
    this.undecidedWrites = undecidedWrites;
    this.voter = voter;
    this.story = followed.story();
    this.copyRules = followed.copyRules();
    this.replica = story.replica();
    this.clock = context.clock();
    this.waits = waits;
    this.context = context;
  }

  /// Somebody is waiting for all the steps that this author has now.
  void markAwaited(AuthorProgress progress) {
    int withTwoVotes = progress.ballot().withTwoVotes();
    if (Math.max(progress.awaited(), progress.saved()) < withTwoVotes) {
      awaitThirdVote(progress, withTwoVotes, clock.nowMillis(), false);
    }
    progress.awaitAll();
  }

  /// The author's steps from `from` up to `to` have just got their second vote.
  void onSecondVote(AuthorProgress progress, int from, int to) {
    if (from < progress.awaited()) {
      AuthorProgress.Unsaved first = progress.at(from);
      long now = clock.nowMillis();
      if (first.isTimed()) {
        waits.onTwoVotes(now, now - first.arrivedMillis());
      }
      awaitThirdVote(progress, to, now, first.isTimed());
    }
  }

  /// The same for their second firm vote. The third has been waited for already.
  void onSecondFirmVote(AuthorProgress progress, int from, int to) {
    if (from < progress.awaited()) {
      awaitThirdVote(progress, to, clock.nowMillis(), false, /* mayCome= */ false);
    }
  }

  /// Asks for what is overdue. Says whether anything may still become so.
  boolean tick() {
    long now = clock.nowMillis();
    boolean any = false;
    var overdue = new ArrayList<Vote>();
    boolean passesOnPledges = copyRules.passesOnPledges();
    for (AuthorProgress progress : replica.unsettled()) {
      int pledged = passesOnPledges ? progress.pledged() : 0;
      int count = Math.max(progress.ballot().withTwoVotes(), pledged);
      if (count > progress.saved()) {
        any = true;
        AuthorProgress.Unsaved next = progress.next();
        // Each author has its own time, or asking for a small edit would put off a large one.
        long sinceMillis = Math.max(progress.ballot().askedMillis(), next.arrivedMillis());
        if (now >= sinceMillis + OVERDUE_MILLIS + next.graceMillis() + context.slackMillis()) {
          progress.ballot().onAsked(now);
          overdue.add(progress.voteAt(count));
        }
      }
    }
    if (!overdue.isEmpty()) {
      ask(overdue);
      overdue.stream().filter(it -> !needsFirmVotes(it)).forEach(this::sendSteps);
    }
    return any;
  }

  /// Pledges those of `votes` for which this home has the very steps.
  void pledge(List<Vote> votes) {
    for (Vote vote : votes) {
      if (replica.has(vote)
          && !replica.hasSaved(vote)
          && replica.get(vote.author()).isBoundary(vote.count())) {
        story.pledge(replica.get(vote.author()), vote.count());
      }
    }
    undecidedWrites.onPledged();
  }

  /// Takes steps that another home has pledged, in place of any that are neither pledged nor saved
  /// here. Each is pledged as it is taken, so that it cannot get a plain vote.
  ///
  /// @param edits whole transactions, consecutive and ending where `vote` does
  void adopt(Vote vote, List<Edit> edits) {
    if (edits.isEmpty() || !replica.leadsTo(vote, replica.measure(edits))) {
      return;
    }
    for (int from = 0, to; from < edits.size(); from = to) {
      to = Transactions.endIndex(edits, from);
      MeasuredParts parts = replica.measure(edits.subList(from, to));
      Edit edit = edits.get(to - 1);
      int different = replica.firstDifference(parts);
      if (different >= 0) {
        if (different < replica.get(edit.author()).bound()) {
          return;
        }
        replica.setAside(edit.author(), different);
      }
      replica.addUnsaved(parts, clock.nowMillis(), false);
      if (replica.count(edit.author()) < edit.end()) {
        return;
      }
      story.pledge(replica.get(edit.author()), edit.end());
    }
  }

  private void awaitThirdVote(AuthorProgress progress, int count, long nowMillis, boolean isTimed) {
    boolean mayCome =
        upstreams.healthyHomes() == Placement.HOMES && !senders.hasLateKeys(progress.author.user());
    awaitThirdVote(progress, count, nowMillis, isTimed, mayCome);
  }

  private void awaitThirdVote(
      AuthorProgress progress, int count, long nowMillis, boolean isTimed, boolean mayCome) {
    Ballot ballot = progress.ballot();
    int slot = ballot.lastSlot();
    LateHome third = waits.home(story.shard().placement().homes().get(slot).name());
    ThirdVoteWaits.Asking asking = waits.whenToAsk(third, mayCome);
    waits.add(
        new ThirdVoteWaits.Wait(
            this, progress, ballot, count, slot, third, asking, nowMillis, isTimed));
  }

  void ask(List<Vote> votes) {
    ask(votes, _ -> true);
  }

  void askTheVoters(List<Vote> votes) {
    ask(votes, home -> votes.stream().anyMatch(home::hasVoted));
  }

  private void ask(List<Vote> votes, Predicate<Upstream> whom) {
    if (story.isDropped()) {
      return;
    }
    List<Vote> tentative = votes.stream().filter(this::needsFirmVotes).toList();
    List<Vote> firm =
        tentative.isEmpty() ? votes : votes.stream().filter(it -> !needsFirmVotes(it)).toList();
    if (!firm.isEmpty()) {
      context.meters().count(Meter.PLEDGE_ROUNDS_TOTAL);
      pledge(firm);
      upstreams.askToPledge(firm, whom);
    }
    if (!tentative.isEmpty()) {
      upstreams.askForFirmVotes(tentative);
      voter.voteFirmly(tentative);
    }
  }

  private boolean needsFirmVotes(Vote vote) {
    AuthorProgress progress = replica.get(vote.author());
    return progress.ballot().needsFirmVotesFor(vote.count())
        && !(progress.pledged() >= vote.count() && copyRules.passesOnPledges());
  }

  /// Pledges the cancellation of a write, if another home has voted for that in time (R22).
  void onRivalVote(Vote rival) {
    undecidedWrites.cancellationIn(rival).ifPresent(it -> adopt(rival, List.of(it)));
  }

  /// A home that has not voted for these steps may have others, and then needs to be given them.
  /// One whose connection is backed up is left for a later [#tick].
  private void sendSteps(Vote vote) {
    List<Upstream> lacking =
        upstreams.withoutVoteFor(vote).stream().filter(home -> !home.peer().isBackedUp()).toList();
    if (!lacking.isEmpty()) {
      AuthorProgress progress = replica.get(vote.author());
      for (List<Edit> part : EditLists.cut(progress.unsavedUpTo(vote.count()))) {
        List<Vote> end = List.of(progress.voteAt(part.getLast().end()));
        byte[] batch = Batch.encode(part);
        lacking.forEach(home -> home.askToPledge(end, batch));
      }
    }
  }
}
