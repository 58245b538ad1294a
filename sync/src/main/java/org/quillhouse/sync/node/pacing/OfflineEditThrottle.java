package org.quillhouse.sync.node.pacing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;
import org.quillhouse.text.ByteBudget;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Admits one laptop's backlog of offline edits in slices, each once the last is saved. As with
/// TCP's window, the backlogs then go as fast as the homes can take them and build no queue there.
///
/// Every reader applies a story's edits in the order in which they were saved, so a keystroke that
/// is saved after a backlog is seen only after all of it. So while many are typing, slices are
/// small and several backlogs share a rate that an editor can follow. A reader's cost depends on
/// the number of edits and hardly on their length, so a paste is not throttled.
///
/// Edits that wait here have not been admitted, and are discarded with the subscription. Their
/// sender still has them (R7).
public final class OfflineEditThrottle {
  /// An offer of fewer edits is not the start of a backlog.
  public static final int LEAST_EDITS = 200;

  /// A story's backlogs share this many unsaved edits, which is about 20 ms of a node's work.
  private static final int WINDOW_EDITS = 4096;

  private static final int LEAST_SLICE_EDITS = 128;
  private static final int MOST_SLICE_EDITS_IN_A_CROWD = 256;

  /// In a crowd a backlog is spread over at least this time, and several share this rate.
  private static final int SPREAD_MILLIS = 300;

  private static final int SHARED_EDITS_PER_MILLI = 32;

  /// A laptop takes a longer silence for a failure: see `Protocol.SLICE_MILLIS`.
  private static final int LONGEST_WAIT_MILLIS = 200;

  private static final int OBJECTS_BYTES = 100;

  private final Clock clock;
  private final RandomGenerator random;
  private final TypingActivity typingActivity;
  private final ByteBudget budget;
  private final Predicate<Author> hasUnsaved;
  private final Consumer<List<Edit>> admission;
  private final CoalescingTimer timer;
  private final ArrayDeque<Edit> waiting = new ArrayDeque<>();

  private int mostWaiting;
  private long lastSliceMillis;

  /// Jitter, drawn for each wait, so that laptops that reconnect together do not stay in step.
  private double jitter;

  /// @param hasUnsaved whether this node has admitted steps of an author that are not saved yet
  public OfflineEditThrottle(
      Clock clock,
      RandomGenerator random,
      TypingActivity typingActivity,
      ByteBudget budget,
      Predicate<Author> hasUnsaved,
      Consumer<List<Edit>> admission) {
    this.clock = clock;
    this.random = random;
    this.typingActivity = typingActivity;
    this.budget = budget;
    this.hasUnsaved = hasUnsaved;
    this.admission = admission;
    this.timer = new CoalescingTimer(clock, this::review);
  }

  /// Passes `edits` on to be admitted, now or later, and always in the order of the calls.
  public void offer(List<Edit> edits) {
    boolean begins = waiting.isEmpty();
    if ((begins && edits.size() < LEAST_EDITS) || !budget.tryTake(bytes(edits))) {
      release(waiting.size());
      admission.accept(edits);
      return;
    }
    waiting.addAll(edits);
    mostWaiting = Math.max(begins ? 0 : mostWaiting, waiting.size());
    if (begins) {
      timer.runWithin(1);
      // Just enough for every node to count it as a backlog, and to share the window accordingly.
      release(TypingActivity.STREAK_EDITS);
    }
  }

  public void clear() {
    take(waiting.size());
  }

  private void review() {
    if (waiting.isEmpty()) {
      return;
    }
    long now = clock.nowMillis();
    int backlogs = Math.max(1, typingActivity.backlogs(now));
    int slice = Math.max(LEAST_SLICE_EDITS, WINDOW_EDITS / backlogs);
    int gapMillis = hasUnsaved.test(waiting.element().author()) ? LONGEST_WAIT_MILLIS : 0;
    if (typingActivity.isCrowdTyping(now)) {
      slice = Math.min(slice, MOST_SLICE_EDITS_IN_A_CROWD);
      int alone = SPREAD_MILLIS * slice / mostWaiting;
      int shared = slice * (backlogs - 1) / SHARED_EDITS_PER_MILLI;
      gapMillis = Math.clamp(Math.max(alone, shared), gapMillis, LONGEST_WAIT_MILLIS);
    }
    if (now >= lastSliceMillis + jitter * gapMillis) {
      release(slice);
    }
    timer.runWithin(1);
  }

  private void release(int count) {
    if (!waiting.isEmpty()) {
      lastSliceMillis = clock.nowMillis();
      jitter = random.nextDouble(0.5, 1.5);
      admission.accept(take(count));
    }
  }

  private List<Edit> take(int count) {
    var slice = new ArrayList<Edit>();
    while (slice.size() < count && !waiting.isEmpty()) {
      slice.add(waiting.remove());
    }
    budget.giveBack(bytes(slice));
    return slice;
  }

  private static long bytes(List<Edit> edits) {
    return EditLists.weight(edits) + (long) OBJECTS_BYTES * edits.size();
  }
}
