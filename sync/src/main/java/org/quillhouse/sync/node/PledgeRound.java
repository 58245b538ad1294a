package org.quillhouse.sync.node;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.wire.Reply.Vote;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Transactions;

/// The second round of a save (R5), for steps that have two votes and whose third is late. It asks
/// the homes to pledge them, and on a home it pledges what it is asked to.
///
/// Every home sees the same two votes, so only a node where somebody waits asks quickly. The others
/// ask only for steps that are overdue, and then again until those are saved.
final class PledgeRound {
  /// A vote may be as late as this without anything being wrong.
  private static final int OVERDUE_MILLIS = Connection.UNHURRIED_MILLIS + 150;

  /// @param isTimed whether the steps came from a laptop on this node, so that the wait says
  ///   something about how late third votes are
  private record Wait(Track track, int count, long untilMillis, boolean isTimed) {}

  private final Story story;
  private final Copy copy;
  private final Clock clock;
  private final HedgeDelay delay;
  private final Meters meters;
  private final Queue<Wait> waits =
      new PriorityQueue<>(1, Comparator.comparingLong(Wait::untilMillis));
  private final Alarm alarm;
  private long repeatAtMillis = Long.MIN_VALUE;

  PledgeRound(Story story, Clock clock, HedgeDelay delay, Meters meters) {
    this.story = story;
    this.copy = story.copy;
    this.clock = clock;
    this.delay = delay;
    this.meters = meters;
    this.alarm = new Alarm(clock, this::askForLate);
  }

  /// Somebody waits for all the steps that the track has now.
  void hurry(Track track) {
    int seconded = story.tally.seconded(track.author);
    if (Math.max(track.awaited(), track.saved()) < seconded) {
      awaitThirdVote(track, seconded, false);
    }
    track.awaitAll();
  }

  /// The track's steps from `from` up to `to` have just got their second vote.
  void onSeconded(Track track, int from, int to) {
    if (from < track.awaited()) {
      Track.Unsaved first = track.at(from);
      if (first.isTimed()) {
        delay.onTwoVotes(clock.nowMillis(), clock.nowMillis() - first.arrivedMillis());
      }
      awaitThirdVote(track, to, first.isTimed());
    }
  }

  /// Asks for what is overdue. Says whether anything may still become so.
  boolean tick() {
    long now = clock.nowMillis();
    boolean any = false;
    var overdue = new ArrayList<Vote>();
    for (Track track : copy.unsettled()) {
      int count = Math.max(story.tally.seconded(track.author), track.pledged());
      if (count > track.saved()) {
        any = true;
        Track.Unsaved next = track.next();
        long dueMillis = Math.max(repeatAtMillis, next.arrivedMillis() + OVERDUE_MILLIS);
        if (now >= dueMillis + next.graceMillis()) {
          overdue.add(track.voteAt(count));
        }
      }
    }
    if (!overdue.isEmpty()) {
      repeatAtMillis = now + OVERDUE_MILLIS;
      ask(overdue);
      overdue.forEach(this::sendSteps);
    }
    return any;
  }

  /// Pledges those of `votes` for which this home has the very steps.
  void pledge(List<Vote> votes) {
    for (Vote vote : votes) {
      if (copy.has(vote)
          && !copy.hasSaved(vote)
          && copy.get(vote.author()).isBoundary(vote.count())) {
        story.pledge(copy.get(vote.author()), vote.count());
      }
    }
  }

  /// Takes steps that another home has pledged, in place of any that are neither pledged nor saved
  /// here. Each is pledged as it is taken, so that it cannot get a plain vote.
  ///
  /// @param edits whole transactions, consecutive and ending where `vote` does
  void adopt(Vote vote, List<Edit> edits) {
    if (edits.isEmpty() || !copy.leadsTo(vote, edits)) {
      return;
    }
    for (int from = 0, to; from < edits.size(); from = to) {
      to = Transactions.endIndex(edits, from);
      List<Edit> parts = edits.subList(from, to);
      Edit edit = parts.getLast();
      int different = copy.firstDifference(parts);
      if (different >= 0) {
        if (different < copy.get(edit.author()).bound()) {
          return;
        }
        copy.setAside(edit.author(), different);
      }
      copy.addUnsaved(parts, clock.nowMillis(), false);
      if (copy.count(edit.author()) < edit.end()) {
        return;
      }
      story.pledge(copy.get(edit.author()), edit.end());
    }
  }

  /// The votes that the waits were for no longer count.
  void forget() {
    waits.clear();
  }

  /// Some of the track's steps have been taken back.
  void forget(Track track) {
    waits.removeIf(wait -> wait.track() == track);
  }

  private void awaitThirdVote(Track track, int count, boolean isTimed) {
    boolean mayCome = story.upstreams.soundHomes() == Placement.HOMES;
    long waitMillis = mayCome ? delay.millis() : 0;
    waits.add(new Wait(track, count, clock.nowMillis() + waitMillis, isTimed && mayCome));
    alarm.ringWithin(waitMillis);
  }

  private void askForLate() {
    var late = new ArrayList<Vote>();
    while (!waits.isEmpty() && waits.element().untilMillis() <= clock.nowMillis()) {
      Wait wait = waits.remove();
      boolean isLate = wait.count() > wait.track().saved();
      if (wait.isTimed()) {
        delay.onWaited(isLate);
      }
      if (isLate) {
        late.add(wait.track().voteAt(wait.count()));
      }
    }
    if (!waits.isEmpty()) {
      alarm.ringWithin(waits.element().untilMillis() - clock.nowMillis());
    }
    if (!late.isEmpty() && !story.isDropped()) {
      ask(late);
    }
  }

  private void ask(List<Vote> votes) {
    meters.count(Meter.PLEDGE_ROUNDS_TOTAL);
    pledge(votes);
    story.upstreams.askToPledge(votes);
  }

  /// A home that has not voted for these steps may have others, and then needs to be given them.
  /// One whose connection is backed up is left for a later [#tick].
  private void sendSteps(Vote vote) {
    List<Upstream> lacking =
        story.upstreams.withoutVoteFor(vote).stream()
            .filter(home -> !home.peer.isBackedUp())
            .toList();
    if (!lacking.isEmpty()) {
      Track track = copy.get(vote.author());
      for (List<Edit> part : Batches.cut(track.unsavedUpTo(vote.count()))) {
        List<Vote> end = List.of(track.voteAt(part.getLast().end()));
        byte[] batch = Batch.encode(part);
        lacking.forEach(home -> home.askToPledge(end, batch));
      }
    }
  }
}
