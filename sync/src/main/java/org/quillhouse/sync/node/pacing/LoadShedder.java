package org.quillhouse.sync.node.pacing;

import org.quillhouse.sync.protocol.Protocol;

/// Sheds load at its source. It sets the *gap*: how long a laptop is to leave between offers. Keys
/// merge on the laptop meanwhile, so the node gets the same keys in fewer messages.
///
/// **Only a standing queue is load**, as in CoDel. Laptops' messages must have waited over 25 ms,
/// without a break, for half a second in which the node ran. So the queue that a pause leaves is
/// worked off, and slows nobody afterwards. The gap then changes the faster, the farther the wait
/// is from those 25 ms. From 100 ms it doubles each quarter of a second, and with no wait it halves
/// as fast.
///
/// **A story's gap is in proportion to its laptops here**, so each story gets the same share of the
/// node. The most crowded is slowed first, and the others only if that was not enough.
///
/// **A gap cannot shorten a queue of other nodes' work.** While most of a node's edits are typed
/// elsewhere, on nodes that have room and so will not slow down, its gap is at most four times the
/// wait. That is about what the wait costs a key anyway.
///
/// A gap helps only if there are many offers to merge. With few, the wait has another cause, such
/// as a crowded machine, and must be ten times as long to count. For the node's thread.
public final class LoadShedder {
  private static final int TARGET_DELAY_MILLIS = 25;
  private static final int FEW_OFFERS_TARGET_DELAY_MILLIS = 250;
  private static final int FEW_OFFERS_A_SECOND = 250;
  private static final int STANDING_MILLIS = 500;
  private static final double DOUBLING_MILLIS = 250;
  private static final double SMOOTHING_MILLIS = 150;

  /// The gap grows at its full speed from so many times the target.
  private static final int FULL_SPEED_FROM = 4;

  private static final int MOST_WAITS_BESIDE_OTHERS_WORK = 4;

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
  private long offersWhileStood;
  private long busyUntilMillis;
  private long overloadedUntilMillis;
  private boolean isBusy;
  private boolean hasFewOffers = true;
  private boolean isMostWorkBeyondReach;
  private long delayMillis;
  private double smoothedMillis;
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

  /// Whether the node is not only busy, but has lately had more work than it could do.
  public boolean isOverloaded() {
    return longestGapMillis() > Protocol.LEAST_GAP_MILLIS;
  }

  /// Whether even a story with one laptop is slowed.
  boolean slowsEveryStory() {
    return gapMillisPerLaptop >= GRAIN_MILLIS;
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

  /// An offer has come, for a story with this many `laptops` here, or 0 unless the node is busy.
  public void onOffer(int laptops) {
    mostLaptops = Math.max(mostLaptops, laptops);
    offersWhileStood++;
  }

  /// @param latestMillis how long a user's message has lately waited for its turn
  public void onQueueingDelay(long nowMillis, long latestMillis) {
    long standingMillis = Math.min(delayMillis, latestMillis);
    long elapsedMillis =
        Math.min(nowMillis - sampledAtMillis, Math.max(LONGEST_STEP_MILLIS, standingMillis));
    stoodMillis = standingMillis > TARGET_DELAY_MILLIS ? stoodMillis + elapsedMillis : 0;
    offersWhileStood = stoodMillis == 0 ? 0 : offersWhileStood;
    smoothedMillis +=
        (standingMillis - smoothedMillis) * Math.min(1, elapsedMillis / SMOOTHING_MILLIS);
    int targetMillis = targetMillis();
    boolean wouldAGapHelp = standingMillis > targetMillis;
    if (gapMillisPerLaptop > 0) {
      double doublings = speedAt(smoothedMillis / targetMillis) * elapsedMillis / DOUBLING_MILLIS;
      gapMillisPerLaptop =
          Math.min(gapMillisPerLaptop * StrictMath.pow(2, doublings), MAX_GAP_MILLIS);
    } else if (wouldAGapHelp && stoodMillis >= STANDING_MILLIS) {
      gapMillisPerLaptop =
          (double) Math.clamp(standingMillis, FIRST_GAP_MILLIS, MAX_GAP_MILLIS) / mostLaptops;
    }
    if (isMostWorkBeyondReach) {
      gapMillisPerLaptop =
          Math.min(
              gapMillisPerLaptop, MOST_WAITS_BESIDE_OTHERS_WORK * smoothedMillis / mostLaptops);
    }
    gapMillisPerLaptop *= gapMillisPerLaptop * mostLaptops < GRAIN_MILLIS ? 0 : 1;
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

  private int targetMillis() {
    // The average over seconds is too slow for an overload that has only just begun.
    boolean haveManyCome =
        stoodMillis >= STANDING_MILLIS
            && 1_000 * offersWhileStood >= FEW_OFFERS_A_SECOND * stoodMillis;
    return hasFewOffers && !haveManyCome ? FEW_OFFERS_TARGET_DELAY_MILLIS : TARGET_DELAY_MILLIS;
  }

  /// How fast the gap grows, from -1 to 1, when the wait is so many times its target. A laptop
  /// hears of a gap only with its next answer, so near the target any haste would overshoot.
  private static double speedAt(double times) {
    return times > 1
        ? Math.min(1, (times - 1) / (FULL_SPEED_FROM - 1))
        : -(1 - times) * (1 - times);
  }

  /// Whether most of the node's work comes from other nodes, and will go on coming.
  void setMostWorkBeyondReach(boolean isBeyondReach) {
    isMostWorkBeyondReach = isBeyondReach;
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
