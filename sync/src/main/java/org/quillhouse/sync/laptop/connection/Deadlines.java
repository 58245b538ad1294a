package org.quillhouse.sync.laptop.connection;

import static org.quillhouse.sync.laptop.connection.NodeConnection.BEAT_MILLIS;
import static org.quillhouse.sync.laptop.connection.NodeConnection.NEVER;

import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.Protocol;

/// When a laptop stops waiting for a node.
///
/// - An answer is *late* after two round trips, and *overdue* after one timeout.
/// - A suspected node that stays silent, while a story needs more than a stand-in, has *stopped*.
/// - A node that has kept a story waiting for seconds is *stuck*.
/// - A connection that has ended, is silent, or does not answer a ping, is *dead*.
///
/// No node is blamed for the time in which the laptop itself stood still.
final class Deadlines {
  /// If the laptop left a node this recently, moving is evidently no quick cure.
  static final long FLAPPING_MILLIS = 5_000;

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

  private static final long PONG_MILLIS = 3 * BEAT_MILLIS;
  private static final long MAX_PONG_MILLIS = 2_750;

  /// A timer this late means that this process stood still.
  private static final long STALL_MILLIS = 25;

  final RoundTripEstimator roundTrip = new RoundTripEstimator();
  final SlowLineAllowance slowLine;

  private final Clock clock;
  private long flappingUntilMillis = Long.MIN_VALUE;
  private long listeningSinceMillis = Long.MIN_VALUE;
  private long excusedUntilMillis = Long.MIN_VALUE;
  private boolean wasExcused;

  Deadlines(Clock clock) {
    this.clock = clock;
    slowLine = new SlowLineAllowance(clock);
  }

  void onLeaving(NodeConnection node) {
    if (!node.isClosed()) {
      flappingUntilMillis = clock.nowMillis() + FLAPPING_MILLIS;
      slowLine.onGivingUp(node);
    }
  }

  /// After a stall of its own, the laptop first reads the answers that have queued meanwhile. It
  /// does so only once in a row, so that a process that is always late still fails over.
  void onTimer(long lateMillis, boolean isTroubled, @Nullable NodeConnection node) {
    boolean hasStalled = lateMillis > STALL_MILLIS;
    listeningSinceMillis = hasStalled ? clock.nowMillis() : listeningSinceMillis;
    wasExcused = hasStalled && !wasExcused && !isTroubled;
    if (wasExcused && node != null) {
      excusedUntilMillis = clock.nowMillis() + Math.min(lateMillis, timeoutMillis(node));
    }
  }

  /// When what `node` has owed since `sinceMillis` will be late. Nothing excuses a connection that
  /// has ended, since no answer can come on it.
  long lateAtMillis(NodeConnection node, long sinceMillis) {
    return node.isClosed() ? sinceMillis : after(sinceMillis, roundTrip.lateMillis());
  }

  /// When what `node` has owed since `sinceMillis` will be overdue.
  long overdueAtMillis(NodeConnection node, long sinceMillis) {
    return after(sinceMillis, timeoutMillis(node));
  }

  /// As [#overdueAtMillis], but only after the laptop has itself been listening for that long. One
  /// that is short of CPU must not ask for a second stream, which would slow it further.
  long insistAtMillis(NodeConnection node, long sinceMillis) {
    return overdueAtMillis(node, Math.max(sinceMillis, listeningSinceMillis));
  }

  /// A busy node may be slow to answer, but it must still hear. So it too is pinged.
  long busyPingAtMillis(NodeConnection node) {
    return node.offerGapMillis() > 0 ? after(node.waitingSinceMillis(), BEAT_MILLIS) : NEVER;
  }

  /// @param suspectedAtMillis since when the standby has suspected `node`, which has been silent
  /// @param unservedSinceMillis since when a story has needed more than a stand-in can give
  long stoppedAtMillis(NodeConnection node, long suspectedAtMillis, long unservedSinceMillis) {
    long since = Math.max(suspectedAtMillis, node.afterDownload(unservedSinceMillis));
    return Math.max(after(overdueAtMillis(node, since), STOPPED_MILLIS), flappingUntilMillis);
  }

  long stuckAtMillis(NodeConnection node) {
    long leastMillis = roundTrip.timeoutMillis() + (node.isOnlyBusy() ? OVERLOADED_MILLIS : 0);
    long stuckAt = NEVER;
    for (NodeConnection.Stream stream : node.streams()) {
      long since = node.afterDownload(stream.waitingSinceMillis());
      boolean isHurried = since >= flappingUntilMillis && stream.awaitsLargeEdit();
      long allowedMillis =
          (isHurried ? LARGE_EDIT_STUCK_MILLIS : STUCK_MILLIS) + roundTrip.usualMillis();
      stuckAt = Math.min(stuckAt, after(since, Math.max(allowedMillis, leastMillis)));
    }
    return stuckAt;
  }

  /// When the unanswered ping of `node` will be a bad sign.
  long doubtfulAtMillis(NodeConnection node) {
    return after(node.pingedSinceMillis(), BEAT_MILLIS + 2 * roundTrip.usualMillis());
  }

  /// When `node` will look dead in one direction or the other: a heartbeat is well overdue, or a
  /// ping has gone unanswered for three beats. After a cut, TCP may resume one direction half a
  /// minute before the other.
  long deadAtMillis(NodeConnection node) {
    if (node.isClosed()) {
      return node.closedAtMillis();
    }
    long allowedMillis = PONG_MILLIS + 2 * roundTrip.usualMillis();
    long pongMillis =
        node.offerGapMillis() > 0 ? MAX_PONG_MILLIS : Math.min(allowedMillis, MAX_PONG_MILLIS);
    long silenceMillis =
        Math.max(
            Protocol.HEARTBEAT_MILLIS + Math.min(allowedMillis - BEAT_MILLIS, 4 * BEAT_MILLIS),
            node.offerGapMillis() + allowedMillis + slowLine.forSilenceMillis());
    return Math.min(
        after(node.silentSinceMillis(), silenceMillis),
        after(node.afterDownload(node.pingedSinceMillis()), node.uploadMillis() + pongMillis));
  }

  boolean isAlive(NodeConnection node) {
    return clock.nowMillis() < deadAtMillis(node);
  }

  private long timeoutMillis(NodeConnection node) {
    long busyMillis = node.isOverloaded() ? OVERLOADED_MILLIS : BUSY_MILLIS;
    return roundTrip.timeoutMillis() + (node.isOnlyBusy() ? busyMillis : 0);
  }

  private long after(long sinceMillis, long allowedMillis) {
    return sinceMillis == NEVER ? NEVER : Math.max(sinceMillis + allowedMillis, excusedUntilMillis);
  }
}
