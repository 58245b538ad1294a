package org.quillhouse.sync.node.pacing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;
import org.quillhouse.text.ByteBudget;
import org.quillhouse.text.edit.Edit;

/// Admits one laptop's backlog of offline edits in slices of 128, while many others are typing in
/// the story.
///
/// Every reader applies a story's edits in the order in which they were saved, so a keystroke that
/// is saved after a backlog is seen only after all of it. Slicing lets keystrokes in between. A
/// reader's cost depends on the number of edits and hardly on their length, so a paste is not
/// throttled. Nor is anything once the typing stops, so replicas still match within five seconds.
///
/// Edits that wait here have not been admitted, and are discarded with the subscription. Their
/// sender still has them (R7).
public final class OfflineEditThrottle {
  /// An offer of fewer edits is not the start of a backlog.
  public static final int LEAST_EDITS = 200;

  private static final int SLICE_EDITS = 128;

  /// A backlog is spread over this time, or longer if there are several at once.
  private static final int SPREAD_MILLIS = 300;

  /// All the story's backlogs together get one slice in this time.
  private static final int SHARED_SLICE_MILLIS = 4;

  /// A laptop takes a longer silence for a failure: see `Protocol.SLICE_MILLIS`.
  private static final int LONGEST_WAIT_MILLIS = 200;

  /// The first slice is just large enough for [TypingActivity] to count it as a backlog. This is
  /// how long every node needs to see it.
  private static final int NOTICE_MILLIS = 30;

  private static final int OBJECTS_BYTES = 100;

  private final Clock clock;
  private final RandomGenerator random;
  private final TypingActivity typingActivity;
  private final ByteBudget budget;
  private final Consumer<List<Edit>> admission;
  private final CoalescingTimer timer;
  private final ArrayDeque<Edit> waiting = new ArrayDeque<>();

  private int mostWaiting;
  private long lastSliceMillis;

  /// Jitter, drawn for each wait, so that laptops that reconnect together do not stay in step.
  private double jitter;

  public OfflineEditThrottle(
      Clock clock,
      RandomGenerator random,
      TypingActivity typingActivity,
      ByteBudget budget,
      Consumer<List<Edit>> admission) {
    this.clock = clock;
    this.random = random;
    this.typingActivity = typingActivity;
    this.budget = budget;
    this.admission = admission;
    this.timer = new CoalescingTimer(clock, this::review);
  }

  /// Passes `edits` on to be admitted, now or later, and always in the order of the calls.
  public void offer(List<Edit> edits) {
    boolean begins = waiting.isEmpty();
    if ((begins && edits.size() < LEAST_EDITS)
        || !typingActivity.isCrowdTyping(clock.nowMillis())
        || !budget.tryTake(bytes(edits))) {
      release(waiting.size());
      admission.accept(edits);
      return;
    }
    waiting.addAll(edits);
    mostWaiting = Math.max(begins ? 0 : mostWaiting, waiting.size());
    if (begins) {
      jitter = random.nextDouble();
      timer.runWithin(NOTICE_MILLIS);
      release(TypingActivity.STREAK_EDITS);
    }
  }

  public void clear() {
    take(waiting.size());
  }

  private void review() {
    long now = clock.nowMillis();
    if (!typingActivity.isCrowdTyping(now)) {
      release(waiting.size());
    } else if (now >= dueMillis(now)) {
      jitter = random.nextDouble(0.5, 1.5);
      release(SLICE_EDITS);
    }
    if (!waiting.isEmpty()) {
      timer.runWithin(Math.max(1, dueMillis(now) - now));
    }
  }

  private long dueMillis(long now) {
    int alone = SPREAD_MILLIS * SLICE_EDITS / mostWaiting;
    int shared = SHARED_SLICE_MILLIS * (typingActivity.backlogs(now) - 1);
    long usual = Math.min(Math.max(alone, shared), LONGEST_WAIT_MILLIS);
    return lastSliceMillis + (long) (jitter * usual);
  }

  private void release(int count) {
    if (!waiting.isEmpty()) {
      lastSliceMillis = clock.nowMillis();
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
