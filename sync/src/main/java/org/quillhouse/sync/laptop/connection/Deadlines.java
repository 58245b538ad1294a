package org.quillhouse.sync.laptop.connection;

import static org.quillhouse.sync.laptop.connection.NodeConnection.NEVER;

import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;

/// When a laptop stops waiting for a node. There are five deadlines:
///
/// - An answer is *late* after two round trips, and *overdue* after one timeout.
/// - A suspected node that stays silent well beyond that has *stopped*.
/// - A node that has kept a story waiting for seconds is *stuck*.
/// - A connection that is silent, or does not answer a ping, is *dead*.
final class Deadlines {
  /// Each move within this of the last doubles the timeout: moving is evidently not helping.
  static final long FLAPPING_MILLIS = 5_000;

  private static final long MAX_TIMEOUT_MILLIS = 3_000;
  private static final int MAX_DOUBLINGS = 7;

  /// A node that says it is busy gets this much longer, since asking again adds to the load.
  private static final long BUSY_MILLIS = 100;

  /// An overloaded one gets this, and so does a busy one before it counts as stuck.
  private static final long OVERLOADED_MILLIS = 10_000;

  /// Longer than a healthy node waits for its collector or for a processor.
  private static final long STOPPED_MILLIS = 200;

  /// A catch-up may wait behind hundreds of others.
  private static final long STUCK_MILLIS = 3_000;

  /// A node that is working on a large edit says so in its receipts.
  private static final long LARGE_EDIT_STUCK_MILLIS = 750;

  /// A timer this late means that this process stood still, and the node may not be to blame.
  private static final long STALL_MILLIS = 25;

  private final Clock clock;
  private final RoundTripEstimator roundTrip;
  private int moves;
  private long movedAtMillis = -FLAPPING_MILLIS;
  private boolean excused;
  private long excusedUntilMillis = Long.MIN_VALUE;

  Deadlines(Clock clock, RoundTripEstimator roundTrip) {
    this.clock = clock;
    this.roundTrip = roundTrip;
  }

  /// The laptop has left a node for missing a deadline.
  void onMoved() {
    moves = isFlapping() ? Math.min(moves + 1, MAX_DOUBLINGS) : 0;
    movedAtMillis = clock.nowMillis();
  }

  /// After a stall of its own, the laptop first reads the answers that have queued meanwhile. It
  /// does so only once in a row, so that a process that is always late still fails over.
  void onTimer(long lateMillis, boolean isTroubled) {
    excused = lateMillis > STALL_MILLIS && !excused && !isTroubled;
    if (excused) {
      excusedUntilMillis = clock.nowMillis() + Math.min(lateMillis, roundTrip.timeoutMillis());
    }
  }

  /// When what `connection` has owed since `sinceMillis` will be late.
  long lateAtMillis(@Nullable NodeConnection connection, long sinceMillis) {
    return after(
        sinceMillis, connection != null && connection.isClosed() ? 0 : roundTrip.lateMillis());
  }

  /// When what `connection` has owed since `sinceMillis` will be overdue.
  long overdueAtMillis(@Nullable NodeConnection connection, long sinceMillis) {
    return after(sinceMillis, timeoutMillis(connection));
  }

  /// When `connection`, which has been suspected and silent since `sinceMillis`, will have stopped.
  long stoppedAtMillis(NodeConnection connection, long sinceMillis) {
    return after(sinceMillis, timeoutMillis(connection) + STOPPED_MILLIS);
  }

  long stuckAtMillis(NodeConnection connection) {
    long leastMillis = timeoutMillis() + (connection.isOnlyBusy() ? OVERLOADED_MILLIS : 0);
    long stuckAt = NEVER;
    for (NodeConnection.Stream stream : connection.streams()) {
      long since = connection.afterDownload(stream.waitingSinceMillis());
      long allowedMillis =
          (stream.awaitsLargeEdit() ? LARGE_EDIT_STUCK_MILLIS : STUCK_MILLIS)
              + roundTrip.usualMillis();
      stuckAt = Math.min(stuckAt, after(since, Math.max(allowedMillis, leastMillis)));
    }
    return stuckAt;
  }

  long deadAtMillis(NodeConnection connection) {
    return after(connection.deadAtMillis(), 0);
  }

  private long timeoutMillis(@Nullable NodeConnection connection) {
    if (connection == null || !connection.isOnlyBusy()) {
      return timeoutMillis();
    }
    return timeoutMillis() + (connection.isOverloaded() ? OVERLOADED_MILLIS : BUSY_MILLIS);
  }

  private long timeoutMillis() {
    return Math.min(roundTrip.timeoutMillis() << (isFlapping() ? moves : 0), MAX_TIMEOUT_MILLIS);
  }

  private boolean isFlapping() {
    return clock.nowMillis() - movedAtMillis < FLAPPING_MILLIS;
  }

  private long after(long sinceMillis, long allowedMillis) {
    return sinceMillis == NEVER ? NEVER : Math.max(sinceMillis + allowedMillis, excusedUntilMillis);
  }
}
