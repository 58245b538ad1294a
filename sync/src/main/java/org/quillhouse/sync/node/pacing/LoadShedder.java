package org.quillhouse.sync.node.pacing;

import org.quillhouse.sync.protocol.Protocol;

/// Sheds load at its source. It sets the *gap*: how long a laptop is to leave between offers. Keys
/// merge on the laptop meanwhile, so the node gets the same keys in fewer messages.
///
/// **Only a standing queue is load**, as in CoDel. Laptops' messages must have waited over 25 ms,
/// without a break, for half a second in which the node ran. So the queue that a pause leaves is
/// worked off, and slows nobody afterwards. The gap then doubles each quarter of a second while the
/// queue stands, and halves as fast once it does not.
///
/// **A story's gap is in proportion to its laptops here**, so each story gets the same share of the
/// node. The most crowded is slowed first, and the others only if that was not enough.
///
/// A gap helps only if there are many offers to merge. With few, the wait has another cause, such
/// as a crowded machine, and must be ten times as long to count. For the node's thread.
public final class LoadShedder {
  private static final int TARGET_DELAY_MILLIS = 25;
  private static final int FEW_OFFERS_TARGET_DELAY_MILLIS = 250;
  private static final int FEW_OFFERS_A_SECOND = 250;
  private static final int STANDING_MILLIS = 500;
  private static final double DOUBLING_MILLIS = 250;
  private static final int FIRST_GAP_MILLIS = 100;
  private static final int MAX_GAP_MILLIS = 1_500;
  private static final int MAX_BATCH_MILLIS = 500;

  /// Laptops hear of a queue much sooner than they are slowed, or they would take it for a fault.
  private static final int BUSY_AFTER_MILLIS = 100;

  private static final int BUSY_FOR_MILLIS = 3_000;
  private static final int OVERLOADED_FOR_MILLIS = 4_500;

  /// Of a longer time between two samples, the rest was a pause, unless both waited that long.
  private static final int LONGEST_STEP_MILLIS = 200;

  /// Gaps are multiples of this, so that laptops need not be told of every change.
  private static final int GRAIN_MILLIS = 20;

  private double gapMillisPerLaptop;
  private int mostLaptops = 1;
  private long stoodMillis;
  private long busyUntilMillis;
  private long overloadedUntilMillis;
  private boolean isBusy;
  private boolean hasFewOffers = true;
  private long delayMillis;
  private long sampledAtMillis;
  private boolean sampledSinceTick;

  /// The gap for a laptop that types in a story with this many `laptops` here. On a busy node it is
  /// at least 1 ms, which holds no key back and tells the laptop to be patient. On an overloaded
  /// one it is at least 2 ms, so that no laptop moves or dials a standby, which would add work.
  public int gapMillis(int laptops) {
    if (!isBusy) {
      return 0;
    }
    double millis = Math.min(gapMillisPerLaptop * laptops, MAX_GAP_MILLIS);
    int least = Protocol.LEAST_GAP_MILLIS + (sampledAtMillis < overloadedUntilMillis ? 1 : 0);
    return Math.max(least, GRAIN_MILLIS * (int) (millis / GRAIN_MILLIS));
  }

  /// The gap of the most crowded story, which is 0 unless the node is busy.
  public int longestGapMillis() {
    return gapMillis(mostLaptops);
  }

  /// How long to batch for such a story's readers. Deliveries cost more than offers, so they merge
  /// too.
  public int batchMillis(int laptops) {
    return Math.min(gapMillis(laptops) / 2, MAX_BATCH_MILLIS);
  }

  /// The latest sample.
  public long delayMillis() {
    return delayMillis;
  }

  /// An offer has come, while the node is busy, for a story with this many `laptops` here.
  public void onOffer(int laptops) {
    mostLaptops = Math.max(mostLaptops, laptops);
  }

  /// @param latestMillis how long a user's message has lately waited for its turn
  public void onQueueingDelay(long nowMillis, long latestMillis) {
    long standingMillis = Math.min(delayMillis, latestMillis);
    long elapsedMillis =
        Math.min(nowMillis - sampledAtMillis, Math.max(LONGEST_STEP_MILLIS, standingMillis));
    stoodMillis = standingMillis > TARGET_DELAY_MILLIS ? stoodMillis + elapsedMillis : 0;
    boolean wouldAGapHelp =
        standingMillis > (hasFewOffers ? FEW_OFFERS_TARGET_DELAY_MILLIS : TARGET_DELAY_MILLIS);
    double factor = StrictMath.pow(2, elapsedMillis / DOUBLING_MILLIS);
    if (wouldAGapHelp && (gapMillisPerLaptop > 0 || stoodMillis >= STANDING_MILLIS)) {
      double first = (double) FIRST_GAP_MILLIS / mostLaptops;
      gapMillisPerLaptop =
          gapMillisPerLaptop == 0 ? first : Math.min(gapMillisPerLaptop * factor, MAX_GAP_MILLIS);
    } else {
      gapMillisPerLaptop /= factor;
      gapMillisPerLaptop *= gapMillisPerLaptop * mostLaptops < GRAIN_MILLIS ? 0 : 1;
    }
    if (stoodMillis >= BUSY_AFTER_MILLIS) {
      busyUntilMillis = nowMillis + BUSY_FOR_MILLIS;
    }
    if (gapMillisPerLaptop > 0 && wouldAGapHelp) {
      overloadedUntilMillis = nowMillis + OVERLOADED_FOR_MILLIS;
    }
    isBusy = gapMillisPerLaptop > 0 || nowMillis < Math.max(busyUntilMillis, overloadedUntilMillis);
    mostLaptops = isBusy ? mostLaptops : 1;
    delayMillis = latestMillis;
    sampledAtMillis = nowMillis;
    sampledSinceTick = true;
  }

  /// The node is busy, whether or not a queue stands.
  void onNearTheLimit(long nowMillis) {
    busyUntilMillis = nowMillis + BUSY_FOR_MILLIS;
  }

  /// A node that is sent nothing gets no samples, and has no queue.
  void tick(long nowMillis, double offersASecond) {
    hasFewOffers = offersASecond < FEW_OFFERS_A_SECOND;
    if (!sampledSinceTick) {
      onQueueingDelay(nowMillis, 0);
    }
    sampledSinceTick = false;
  }
}
