package org.quillhouse.sync.node.pacing;

/// The rhythm in which a loaded node works, as a network card coalesces interrupts. Most of a
/// keystroke's cost is in packets, fsyncs and wake-ups, which keystrokes can share. In each beat a
/// story's readers get one batch, the disk four commits, and the core's loop eight turns.
///
/// The beat is 1 ms for each 1,000 keystrokes a second that pass through the node, from 4 to 24 ms.
/// A lightly loaded node has none. Spare CPU never shortens it, and is left for the collector and
/// for a failed node's laptops. A thread that is full all the same, as on a slow or crowded
/// machine, gets a beat of 40 ms until it has room again. For the node's thread.
public final class Beat {
  private static final int KEYS_A_SECOND_PER_MILLI = 1_000;
  private static final int LEAST_MILLIS = 4;
  private static final int MOST_MILLIS = 24;
  private static final int FROM_KEYS_A_SECOND = 800;
  private static final int UNTIL_KEYS_A_SECOND = 400;
  private static final int COMMITS = 4;
  private static final int TURNS = 8;

  /// A backlog or a repair saves many edits for few offers, and a beat would only slow it.
  private static final int MOST_KEYS_PER_OFFER = 10;

  private static final int FULL_MILLIS = 40;
  private static final int FULL_FROM_PERCENT = 90;
  private static final int FULL_UNTIL_PERCENT = 60;
  private static final int BUSY_FROM_PERCENT = 60;
  private static final int BUSY_UNTIL_PERCENT = 25;

  // So long that neither a stall nor the burst after it counts for much.
  private final RecentRate edits = new RecentRate(2_000);
  private final RecentRate offers = new RecentRate(2_000);
  private final RecentRate workMillis = new RecentRate(400);
  private boolean isFull;
  private boolean isBusy;
  private boolean isShedding;
  private int millis;

  /// Its length, or 0 if there is none.
  public int millis() {
    return millis;
  }

  /// The least time from the start of one commit to the start of the next.
  public int commitMillis() {
    return millis / COMMITS;
  }

  /// The least time from the start of one turn of the core's loop to the start of the next.
  public long turnNanos() {
    return millis * 1_000_000L / TURNS;
  }

  /// Whether the node is near its limit, where no queue need stand. Laptops must not take its
  /// slowness for a fault, since their pings and moves would add to its load.
  boolean isBusy() {
    return isBusy;
  }

  /// A thread that has room only because all laptops are being slowed still counts as full.
  void setShedding(boolean shedding) {
    isShedding = shedding;
  }

  double editsASecond() {
    return edits.perSecond();
  }

  double offersASecond() {
    return offers.perSecond();
  }

  /// @param editsTotal all that the node has saved, as a home or as a guest
  /// @param offersTotal all that its own laptops have offered
  /// @param busyMillisTotal all the time that its thread has been at work
  void tick(long nowMillis, long editsTotal, long offersTotal, long busyMillisTotal) {
    edits.sample(nowMillis, editsTotal);
    offers.sample(nowMillis, offersTotal);
    workMillis.sample(nowMillis, busyMillisTotal);
    // Offers count too, since a node that has fallen behind saves few.
    double keys =
        Math.clamp(
            edits.perSecond(), 2 * offers.perSecond(), MOST_KEYS_PER_OFFER * offers.perSecond());
    boolean isLoaded = keys >= (millis == 0 ? FROM_KEYS_A_SECOND : UNTIL_KEYS_A_SECOND);
    double percent = workMillis.perSecond() / 10;
    isFull = isLoaded && percent > (isFull ? FULL_UNTIL_PERCENT : FULL_FROM_PERCENT);
    isBusy = isLoaded && percent > (isBusy ? BUSY_UNTIL_PERCENT : BUSY_FROM_PERCENT);
    int forKeys = Math.clamp(Math.round(keys / KEYS_A_SECOND_PER_MILLI), LEAST_MILLIS, MOST_MILLIS);
    millis = isFull || isShedding ? FULL_MILLIS : isLoaded ? forKeys : 0;
  }
}
