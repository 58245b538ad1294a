package org.quillhouse.node.put;

import org.quillhouse.node.token.ClockSkew;

/// When a PUT was on its way, as times of day. The node read it at `readMillis`, but it may have
/// been held up, in its socket or before, from `earliestMillis` until `wokeMillis`.
record Arrival(long earliestMillis, long wokeMillis, long readMillis) {
  private static final long SKEW_MILLIS = ClockSkew.DIFFER_BY_AT_MOST.toMillis();

  static Arrival at(long millis) {
    return new Arrival(millis, millis, millis);
  }

  /// The same, for a request that is known to have been on its way at `sentMillis`.
  Arrival sentBy(long sentMillis) {
    boolean wasHeldUp = sentMillis + SKEW_MILLIS < readMillis;
    return new Arrival(
        Math.min(earliestMillis, sentMillis), wasHeldUp ? readMillis : wokeMillis, readMillis);
  }

  /// Whether its user may have given up on it, and has put something else. A time that is ahead of
  /// this node's clock does not count, so that one wrong clock keeps no other node from taking
  /// PUTs.
  boolean isOvertakenIn(PutLog putLog, long nowMillis) {
    long laterMillis = earliestMillis + SKEW_MILLIS;
    return putLog.hasArrivalBetween(laterMillis, wokeMillis)
        || putLog.hasArrivalBetween(Math.max(laterMillis, readMillis), nowMillis + SKEW_MILLIS)
        || putLog.hasQuietEndBetween(laterMillis, nowMillis + SKEW_MILLIS);
  }
}
