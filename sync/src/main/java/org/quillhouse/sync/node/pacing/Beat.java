package org.quillhouse.sync.node.pacing;

/// The rhythm in which a loaded node works, as a network card coalesces interrupts. Most of a
/// keystroke's cost is in packets, fsyncs and wake-ups, which keystrokes can share. In each beat a
/// story's readers get one batch, the disk four commits, and the core's loop eight turns.
///
/// The beat is 1 ms for each 1,000 keystrokes a second that pass through the node, from 4 to 24 ms.
/// A lightly loaded node has none. It follows the load alone, so spare CPU never shortens it, and
/// is left for the collector and for a failed node's laptops. For the node's thread.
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

  private final RecentRate edits = new RecentRate();
  private final RecentRate offers = new RecentRate();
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

  double offersASecond() {
    return offers.perSecond();
  }

  /// @param editsTotal all that the node has saved, as a home or as a guest
  /// @param offersTotal all that its own laptops have offered
  void tick(long nowMillis, long editsTotal, long offersTotal) {
    edits.sample(nowMillis, editsTotal);
    offers.sample(nowMillis, offersTotal);
    double keys = Math.min(edits.perSecond(), MOST_KEYS_PER_OFFER * offers.perSecond());
    millis =
        keys < (millis == 0 ? FROM_KEYS_A_SECOND : UNTIL_KEYS_A_SECOND)
            ? 0
            : Math.clamp(Math.round(keys / KEYS_A_SECOND_PER_MILLI), LEAST_MILLIS, MOST_MILLIS);
  }
}
