package org.quillhouse.sync.node.pacing;

/// Sheds load at its source. From the node's own queueing delay it sets the *gap*: how long each
/// laptop is to leave between offers. Keys merge on the laptop meanwhile, so the node gets the same
/// keys in fewer messages, and every user gets the same share of its time.
///
/// It is an integral controller. The gap grows while the delay is above its target, and shrinks
/// while it is below. A queue counts only if it stood for two samples in a row, so a pause of the
/// process is not taken for load.
///
/// A gap helps only if there are many offers to merge. With few, the delay has another cause, such
/// as a crowded machine, and the gap would grow to its limit for nothing. So it then grows only
/// while the delay is ten times the target. For the node's thread.
public final class LoadShedder {
  private static final int TARGET_DELAY_MILLIS = 25;
  private static final int FEW_OFFERS_TARGET_DELAY_MILLIS = 250;
  private static final int FEW_OFFERS_A_SECOND = 250;
  private static final int MAX_GAP_MILLIS = 1_500;
  private static final int MAX_BATCH_MILLIS = 500;

  /// How fast the gap shrinks on an idle node, and grows at twice the target, in ms for each ms.
  private static final double GAIN = 0.5;

  private static final double FASTEST_GROWTH = 8;

  /// So much growth is a burst, such as a failed rack's laptops arriving. The gap stays at 1 ms,
  /// which tells laptops that the node is busy and holds no key back.
  private static final int BURST_MILLIS = 400;

  /// A longer time between samples was a pause.
  private static final int LONGEST_STEP_MILLIS = 200;

  /// Gaps are multiples of this, so that laptops need not be told of every change.
  private static final int GRAIN_MILLIS = 20;

  private double pressureMillis;
  private double offersASecond = FEW_OFFERS_A_SECOND;
  private long delayMillis;
  private long sampledAtMillis;
  private boolean sampledSinceTick;

  /// The gap, which is 0 unless the node is overloaded.
  public int gapMillis() {
    int rounded = GRAIN_MILLIS * (int) (pressureMillis / GRAIN_MILLIS);
    return rounded == 0 ? 0 : Math.max(1, rounded - BURST_MILLIS);
  }

  /// How long to batch for readers meanwhile. Deliveries cost more than offers, so they merge too.
  public int batchMillis() {
    return Math.min(gapMillis() / 2, MAX_BATCH_MILLIS);
  }

  /// The latest sample.
  public long delayMillis() {
    return delayMillis;
  }

  /// @param latestMillis how long a user's message has lately waited for its turn
  public void onQueueingDelay(long nowMillis, long latestMillis) {
    long standingMillis = Math.min(delayMillis, latestMillis);
    long elapsedMillis = Math.min(nowMillis - sampledAtMillis, LONGEST_STEP_MILLIS);
    double next = pressureAfter(elapsedMillis, standingMillis, TARGET_DELAY_MILLIS);
    if (offersASecond < FEW_OFFERS_A_SECOND && next > BURST_MILLIS) {
      double tolerant =
          pressureAfter(elapsedMillis, standingMillis, FEW_OFFERS_TARGET_DELAY_MILLIS);
      next = Math.max(BURST_MILLIS, tolerant);
    }
    pressureMillis = Math.clamp(next, 0, BURST_MILLIS + MAX_GAP_MILLIS);
    delayMillis = latestMillis;
    sampledAtMillis = nowMillis;
    sampledSinceTick = true;
  }

  /// Called ten times a second. The rate is averaged over about half a second.
  public void onOfferRate(long latestASecond) {
    offersASecond += (latestASecond - offersASecond) / 5;
  }

  /// A node that is sent nothing gets no samples, and has no queue.
  public void tick(long nowMillis) {
    if (!sampledSinceTick) {
      onQueueingDelay(nowMillis, 0);
    }
    sampledSinceTick = false;
  }

  private double pressureAfter(long elapsedMillis, long standingMillis, int targetMillis) {
    double excess = (double) standingMillis / targetMillis - 1;
    return pressureMillis + elapsedMillis * Math.min(GAIN * excess, FASTEST_GROWTH);
  }
}
