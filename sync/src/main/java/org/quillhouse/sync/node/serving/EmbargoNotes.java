package org.quillhouse.sync.node.serving;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.cluster.ClusterTime;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.edit.Edit;

/// Holds back the offers of one subscription, whose user is no editor, until each change of the
/// embargo in them has a saved note ([Embargoes]). So no failure leaves such a change without one.
///
/// The change is not refused. A reporter who was offline can shorten an embargo unawares, and a
/// refusal would strand all the words that they typed after it.
///
/// A note is dated by the cluster's time, from fresh readings. This node's own clock may be fast,
/// and would then take an embargo in force for one that has ended.
final class EmbargoNotes {
  private static final int CHECK_MILLIS = 4;

  private final LaptopSubscriber laptop;
  private final ServedStory story;
  private final NodeContext context;
  private final List<Edit> undated = new ArrayList<>();
  private final List<Edit> unsaved = new ArrayList<>();

  /// Only offers that had been decoded already, since the subscription takes no more meanwhile.
  private final Deque<Runnable> waiting = new ArrayDeque<>();

  EmbargoNotes(LaptopSubscriber laptop, ServedStory story, NodeContext context) {
    this.laptop = laptop;
    this.story = story;
    this.context = context;
  }

  static boolean areNeededFor(List<Edit> edits) {
    for (int i = 0; i < edits.size(); i++) {
      if (Embargoes.isChange(edits.get(i))) {
        return true;
      }
    }
    return false;
  }

  boolean isWaiting() {
    return !waiting.isEmpty();
  }

  /// Runs `take` once `edits` have their notes, and after all earlier offers.
  void before(List<Edit> edits, Runnable take) {
    if (areNeededFor(edits)) {
      Map<String, Long> noted = Embargoes.notedAmong(story.replica().saved().fieldChanges());
      List<Edit> changes =
          edits.stream()
              .filter(it -> Embargoes.isChange(it) && !noted.containsKey(StoryState.idOf(it)))
              .filter(it -> it.end() > story.replica().count(it.author()))
              .toList();
      if (!changes.isEmpty() && !hasRoomFor(changes, noted.keySet())) {
        laptop.refuseForGood(Limit.AUTHORS_PER_STORY);
        return;
      }
      undated.addAll(changes);
    }
    waiting.add(take);
    if (waiting.size() == 1) {
      check(CHECK_MILLIS);
    }
  }

  private boolean hasRoomFor(List<Edit> changes, Set<String> notedIds) {
    String user = changes.getFirst().author().user();
    long saved = notedIds.stream().filter(id -> id.endsWith(":" + user)).count();
    return story
        .saver()
        .spaceLimits()
        .hasRoomForNotes(user, saved, undated.size() + changes.size());
  }

  private void noteIfTimeIsKnown() {
    ClusterTime time = story.peers().clusterTime();
    if (time.isReadSince(context.freshness().awakeSinceMillis())) {
      undated.forEach(change -> note(change, time.earliest()));
      undated.clear();
    } else {
      story.peers().checkClocks();
    }
  }

  private void note(Edit change, long epochMillis) {
    Edit note = Embargoes.noteOn(change, context.random().nextLong(), epochMillis);
    unsaved.add(note);
    laptop.chargeWritten(note.weight());
    story.saver().addOwn(note);
  }

  private void check(long nextMillis) {
    if (laptop.isOpen() && !undated.isEmpty()) {
      noteIfTimeIsKnown();
    }
    unsaved.removeIf(it -> story.replica().saved().count(it.author()) > 0);
    while (laptop.isOpen() && undated.isEmpty() && unsaved.isEmpty() && isWaiting()) {
      waiting.remove().run();
    }
    if (!isWaiting()) {
      laptop.handleEarlyRequests();
    } else if (laptop.isOpen()) {
      long laterMillis = Math.min(nextMillis + nextMillis / 4, NodeContext.TICK_MILLIS);
      context.clock().schedule(nextMillis, () -> check(laterMillis));
    }
  }
}
