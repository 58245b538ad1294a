package org.quillhouse.node.put;

import org.quillhouse.node.token.ClockSkew;

/// When a PUT reached this machine, as times of day. The node read it at `readMillis`, but it may
/// have been waiting in its socket through a stall, from `earliestMillis` until `wokeMillis`.
record Arrival(long earliestMillis, long wokeMillis, long readMillis) {
  static Arrival at(long millis) {
    return new Arrival(millis, millis, millis);
  }

  /// Whether its user may have given up on it, and has put something else. A time that is ahead of
  /// this node's clock does not count, so that one wrong clock keeps no other node from taking
  /// PUTs.
  boolean isOvertakenIn(PutLog putLog, long nowMillis) {
    long skewMillis = ClockSkew.DIFFER_BY_AT_MOST.toMillis();
    return putLog.hasArrivalBetween(earliestMillis + skewMillis, wokeMillis)
        || putLog.hasArrivalBetween(readMillis + skewMillis, nowMillis + skewMillis);
  }
}
