package org.quillhouse.sync.node.pacing;

/// How long a node batches its work, as a network card coalesces interrupts. Most of a keystroke's
/// cost is in packets, fsyncs and wake-ups, which keystrokes can share. A story's readers get one
/// batch in each delay, and the node's loop makes eight turns in it.
///
/// The delay is at least 1 ms for each 400 offers a second. Beyond that it is the shortest that
/// leaves the core thread a quarter of its time. Only many small offers count, since batching would
/// not make one large upload cheaper. It acts before a queue has formed, which is when the
/// [LoadShedder] begins.
public final class BatchDelay {
  /// With this, a key is still seen within 100 ms.
  static final int MAX_MILLIS = 40;

  private static final int TARGET_DEMAND_PERCENT = 75;
  private static final int OFFERS_A_SECOND_PER_MILLI = 400;

  /// With the thread full, the delay grows by a quarter at each sample.
  private static final double GAIN_PER_PERCENT = 0.01;

  private static final int BUSY_FROM_PERCENT = 60;
  private static final int BUSY_UNTIL_PERCENT = 25;

  private double offersASecond;
  private double usualDemandPercent;
  private boolean isBusy;
  private double delayMillis;

  public int millis() {
    return (int) delayMillis;
  }

  /// Whether laptops should be told not to take the node's slowness for a fault. Their pings and
  /// repeated offers would add to its load. It outlasts the saving that batching makes.
  public boolean isBusy() {
    return isBusy;
  }

  /// Called ten times a second.
  ///
  /// @param demandPercent how much of the time the core thread was running or ready to run
  public void onSample(int demandPercent, long latestOffersASecond) {
    offersASecond += (latestOffersASecond - offersASecond) / 5;
    double leastMillis = Math.min(offersASecond / OFFERS_A_SECOND_PER_MILLI, MAX_MILLIS);
    double wantedMillis =
        delayMillis * (1 + GAIN_PER_PERCENT * (demandPercent - TARGET_DEMAND_PERCENT));
    // Slow saves make laptops merge their offers, which must not end the batching.
    boolean hasManyOffers = leastMillis >= (delayMillis > 0 ? 0.5 : 1);
    delayMillis = hasManyOffers ? Math.clamp(wantedMillis, leastMillis, MAX_MILLIS) : 0;
    usualDemandPercent += (demandPercent - usualDemandPercent) / 5;
    isBusy =
        hasManyOffers && usualDemandPercent > (isBusy ? BUSY_UNTIL_PERCENT : BUSY_FROM_PERCENT);
  }
}
