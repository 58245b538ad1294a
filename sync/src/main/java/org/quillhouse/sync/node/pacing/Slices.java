package org.quillhouse.sync.node.pacing;

import java.util.List;
import java.util.function.Consumer;
import org.quillhouse.sync.Clock;

/// Spreads a walk over thousands of stories, users or connections evenly in time. In one piece it
/// would take tens of milliseconds, for which every keystroke would wait. For the node's thread.
public final class Slices {
  /// An item that has left the CPU's cache takes up to 30 µs, so this keeps a slice within 1 ms.
  static final int ITEMS = 32;

  /// For a walk that is late, or has memory to free.
  private static final int HURRIED_ITEMS = 256;

  private Slices() {}

  /// Visits each of `items` in order, and then runs `whenDone`. The first slice runs at once, and
  /// the last within about `withinMillis`. Other work runs between slices, so an item may have
  /// ended by the time it is visited. `items` must not change.
  public static <T> void walk(
      Clock clock, List<T> items, long withinMillis, Consumer<T> visit, Runnable whenDone) {
    long endMillis = clock.nowMillis() + Math.min(withinMillis, items.size() / 2);
    step(clock, items, endMillis, visit, whenDone);
  }

  private static <T> void step(
      Clock clock, List<T> left, long endMillis, Consumer<T> visit, Runnable whenDone) {
    long leftMillis = endMillis - clock.nowMillis();
    int end = Math.min(left.size(), leftMillis > 0 ? ITEMS : HURRIED_ITEMS);
    left.subList(0, end).forEach(visit);
    if (end == left.size()) {
      whenDone.run();
    } else {
      clock.schedule(
          Math.max(1, leftMillis * end / left.size()),
          () -> step(clock, left.subList(end, left.size()), endMillis, visit, whenDone));
    }
  }
}
