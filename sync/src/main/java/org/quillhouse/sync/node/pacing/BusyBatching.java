package org.quillhouse.sync.node.pacing;

/// How long a node that is short of CPU batches its work, as a network card coalesces interrupts.
/// Most of a keystroke's cost is in packets, fsyncs and wake-ups, which keystrokes can share.
///
/// The delay grows while the core thread wants a processor for most of the time, and shrinks only
/// when it seldom does, so that the saving itself does not end it. Only many small offers count:
/// batching would not make one large upload cheaper. It acts before a queue has formed, which is
/// when the [LoadShedder] begins.
public final class BusyBatching {
  /// With this, a key is still seen within 100 ms.
  public static final int MAX_MILLIS = 25;

  private static final int HIGH_DEMAND_PERCENT = 60;
  private static final int LOW_DEMAND_PERCENT = 25;
  private static final int MANY_OFFERS_A_SECOND = 500;

  /// So much growth is a burst, such as a collection or a failed rack's laptops arriving.
  private static final int BURST_MILLIS = 8;

  private static final int GROWTH_MILLIS = 4;

  private int pressureMillis;

  /// The delay, which is 0 unless the node is busy.
  public int delayMillis() {
    return Math.max(0, pressureMillis - BURST_MILLIS);
  }

  /// Called ten times a second.
  ///
  /// @param demandPercent how much of the time the core thread was running or ready to run
  public void onSample(int demandPercent, long offersASecond) {
    if (demandPercent > HIGH_DEMAND_PERCENT && offersASecond > MANY_OFFERS_A_SECOND) {
      pressureMillis = Math.min(pressureMillis + GROWTH_MILLIS, BURST_MILLIS + MAX_MILLIS);
    } else if (demandPercent < LOW_DEMAND_PERCENT
        || offersASecond < MANY_OFFERS_A_SECOND / 2
        || delayMillis() == 0) {
      pressureMillis = Math.max(pressureMillis - 1, 0);
    }
  }
}
