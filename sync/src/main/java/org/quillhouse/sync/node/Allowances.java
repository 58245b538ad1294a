package org.quillhouse.sync.node;

import java.util.HashMap;
import java.util.Map;

/// Shares a node among users, so that a runaway feed slows only itself.
///
/// Each user runs up a debt for the work that they cause, on any number of connections, and it is
/// forgiven at a steady rate. Nobody who types comes near the limit, nor does the largest paste.
final class Allowances {
  static final String EXCEEDED = "this user is sending faster than a node allows";

  private static final long FORGIVEN_PER_MILLI = 1_000;
  private static final long OVERDRAWN = 8L << 20;

  /// Refusals are cheap but not free. Only a sender that ignores them gets this far.
  private static final long FLOODING = 2 * OVERDRAWN;

  private final Map<String, Long> debts = new HashMap<>();

  void charge(String user, long weight) {
    debts.merge(user, weight, Long::sum);
  }

  boolean isOverdrawn(String user) {
    return debt(user) > OVERDRAWN;
  }

  boolean isFlooding(String user) {
    return debt(user) > FLOODING;
  }

  void tick(long elapsedMillis) {
    debts.replaceAll((_, debt) -> debt - elapsedMillis * FORGIVEN_PER_MILLI);
    debts.values().removeIf(debt -> debt <= 0);
  }

  private long debt(String user) {
    return debts.getOrDefault(user, 0L);
  }
}
