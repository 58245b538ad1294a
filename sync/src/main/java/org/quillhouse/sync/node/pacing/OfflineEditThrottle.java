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
import org.quillhouse.text.edit.Edit;

/// Admits one laptop's backlog of offline edits in slices of 128, while many others are typing in
/// the story.
///
/// Every reader applies a story's edits in the order in which they were saved, so a keystroke that
/// is saved after a backlog is seen only after all of it. Slicing lets keystrokes in between. A
/// reader's cost depends on the number of edits and hardly on their length, so a paste is not
/// throttled. Nor is anything once the typing stops, so replicas still match within five seconds.
///
/// The pace is a fixed rate, and a window of unsaved edits. Without the window, nodes that are
/// slower than that rate would queue the keys behind the slices, and then take the typing to have
/// stopped.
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

  /// All the story's backlogs together may have so many edits admitted and not yet saved.
  private static final int SHARED_WINDOW_EDITS = 1_024;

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
  private final Predicate<Edit> awaitsSave;
  private final CoalescingTimer timer;
  private final ArrayDeque<Edit> waiting = new ArrayDeque<>();

  /// The edits that were admitted in slices and are not known to be saved, up to a window of them.
  private final ArrayDeque<Edit> unsaved = new ArrayDeque<>();

  private int mostWaiting;
  private long lastSliceMillis;

  /// Jitter, drawn for each wait, so that laptops that reconnect together do not stay in step.
  private double jitter;

  /// @param awaitsSave whether an edit is applied and not saved. One that is held for others, or
  ///   for the rest of its transaction, keeps no key waiting and must not fill the window.
  public OfflineEditThrottle(
      Clock clock,
      RandomGenerator random,
      TypingActivity typingActivity,
      ByteBudget budget,
      Consumer<List<Edit>> admission,
      Predicate<Edit> awaitsSave) {
    this.clock = clock;
    this.random = random;
    this.typingActivity = typingActivity;
    this.budget = budget;
    this.admission = admission;
    this.awaitsSave = awaitsSave;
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
      releaseSlice(now);
    }
    if (!waiting.isEmpty()) {
      timer.runWithin(Math.max(1, dueMillis(now) - now));
    }
  }

  /// With a full window a least slice still goes in now and then, or the laptop would leave.
  private void releaseSlice(long now) {
    int room = Math.min(roomInWindow(now), SLICE_EDITS);
    if (room >= TypingActivity.STREAK_EDITS) {
      // A smaller slice is followed sooner, so that the rate is the same.
      jitter = random.nextDouble(0.5, 1.5) * room / SLICE_EDITS;
      waiting.stream().limit(room).forEach(unsaved::add);
      release(room);
    } else if (now - lastSliceMillis >= LONGEST_WAIT_MILLIS) {
      release(TypingActivity.STREAK_EDITS);
    }
  }

  private int roomInWindow(long now) {
    while (!unsaved.isEmpty() && !awaitsSave.test(unsaved.element())) {
      unsaved.remove();
    }
    int share = SHARED_WINDOW_EDITS / Math.max(1, typingActivity.backlogs(now));
    return Math.max(share, TypingActivity.STREAK_EDITS) - unsaved.size();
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
