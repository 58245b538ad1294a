package org.quillhouse.sync.laptop.connection;

import org.quillhouse.sync.Clock;

/// How much longer every deadline is, because the laptop's own line seems to be slow.
///
/// Leaving a node starts a transfer again, and on a slow line the next node would do no better in
/// the same time. So the allowance doubles whenever a transfer is given up that the line may have
/// held back. It ends with the transfer, so ordinary typing fails over as quickly as ever.
final class SlowLineAllowance {
  private static final long FIRST_MILLIS = 500;
  private static final long MAX_MILLIS = 16_000;

  /// Heartbeats and parts get through a slow line, so silence is more likely a cut or a dead node,
  /// which must be left within five seconds.
  private static final long MAX_FOR_SILENCE_MILLIS = 3_000;

  /// An offer that arrives sooner than this fits in the usual deadlines.
  private static final long SLOW_OFFER_MILLIS = 250;

  /// A slow offer may be the node's doing, so a dead node must still be left within five seconds.
  private static final long MAX_FOR_OFFERS_MILLIS = 1_500;

  /// A transfer may pause for a moment between its steps.
  private static final long PAUSE_MILLIS = 200;

  /// A robot may never be without a transfer.
  private static final long LONGEST_MILLIS = 60_000;

  private final Clock clock;
  private long millis;
  private long neededAtMillis;

  SlowLineAllowance(Clock clock) {
    this.clock = clock;
  }

  long millis() {
    return millis;
  }

  long forSilenceMillis() {
    return Math.min(millis, MAX_FOR_SILENCE_MILLIS);
  }

  /// The laptop is about to leave `connection` for missing a deadline.
  void onGivingUp(NodeConnection connection) {
    if (connection.mayBeClogged()) {
      boolean isSilent = clock.nowMillis() >= connection.quietAtMillis();
      raiseTo(Math.clamp(2 * millis, FIRST_MILLIS, isSilent ? MAX_FOR_SILENCE_MILLIS : MAX_MILLIS));
    }
  }

  /// A large offer was answered `tookMillis` after it had the line to itself.
  void onOfferArrived(long tookMillis) {
    if (tookMillis > SLOW_OFFER_MILLIS) {
      raiseTo(Math.min(2 * tookMillis, MAX_FOR_OFFERS_MILLIS));
    }
  }

  /// A ping that waited behind the transfer keeps the allowance until it is answered.
  void endIfNeedless(NodeConnection current) {
    if (millis > 0) {
      boolean isNeeded = current.isTransferring() || current.awaitsPong();
      if (clock.nowMillis() - neededAtMillis > (isNeeded ? LONGEST_MILLIS : PAUSE_MILLIS)) {
        millis = 0;
      }
    }
  }

  private void raiseTo(long leastMillis) {
    millis = Math.max(millis, leastMillis);
    neededAtMillis = clock.nowMillis();
  }
}
