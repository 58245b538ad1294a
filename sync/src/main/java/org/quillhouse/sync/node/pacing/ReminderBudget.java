package org.quillhouse.sync.node.pacing;

/// Limits how many laptops a node tells, as their standby, to expect an edit from their own node.
/// It is a token bucket of 250 packets a second, which take under 1% of a core.
public final class ReminderBudget {
  private static final int MILLIS_EACH = 4;
  private static final int BURST_MILLIS = 200;

  private long spentUntilMillis = Long.MIN_VALUE;

  /// A crowd may overdraw it.
  public boolean tryTake(int reminders, long nowMillis) {
    if (spentUntilMillis > nowMillis + BURST_MILLIS) {
      return false;
    }
    spentUntilMillis = Math.max(spentUntilMillis, nowMillis) + (long) reminders * MILLIS_EACH;
    return true;
  }
}
