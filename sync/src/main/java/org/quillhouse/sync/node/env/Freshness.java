package org.quillhouse.sync.node.env;

import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.ClockReading;

/// Decides whether a proof is recent enough. Whatever relies on a proof's age must ask here, since
/// [Clock#nowMillis] stands still while the machine is suspended.
///
/// A suspension shows as the time of day gaining on that clock, or later by [PeerClocks]. Nothing
/// from before it is fresh. A clock that is set forward looks the same, and costs the wait for one
/// more proof. Any thread may call this.
public final class Freshness {
  /// A smaller gain is ignored, until several add up. Every promised age has this much to spare.
  public static final int TOLERANCE_MILLIS = 50;

  private final Clock clock;
  private final PeerClocks peerClocks;

  /// The least lead of the time of day over [Clock#nowMillis] since `awakeSinceMillis`.
  private long leadMillis = Long.MAX_VALUE;

  private long awakeSinceMillis = Long.MIN_VALUE;

  public Freshness(Clock clock) {
    this.clock = clock;
    peerClocks = new PeerClocks(clock);
  }

  /// The earliest [Clock#nowMillis] that is known to be at most `ageMillis` ago. Ask once, when a
  /// request comes, so that a clock which keeps jumping cannot keep it waiting.
  public synchronized long since(long ageMillis) {
    long wokeMillis = awakeSinceMillis();
    return Math.max(clock.nowMillis() - ageMillis, wokeMillis);
  }

  /// There has been no sign of a suspension since this time.
  public synchronized long awakeSinceMillis() {
    sample();
    return awakeSinceMillis;
  }

  /// Peers' clocks show that there was no suspension from this time on, as far as
  /// [#isCheckedUntil]. A time of day that is set forward does not move it.
  public synchronized long checkedSinceMillis() {
    return peerClocks.awakeSinceMillis();
  }

  /// Whether [#since] knows of any suspension up to `millis`, even if the time of day missed it
  /// too.
  public synchronized boolean isCheckedUntil(long millis) {
    return peerClocks.checkedUntilMillis() >= millis;
  }

  /// `peer` read its clocks after a ping that was sent at `pingedMillis`.
  ///
  /// @return whether [#since] now knows of any suspension before that ping
  public synchronized boolean onPeerClocks(String peer, ClockReading theirs, long pingedMillis) {
    boolean isChecked = peerClocks.note(peer, theirs, pingedMillis);
    awakeSinceMillis = Math.max(awakeSinceMillis, peerClocks.awakeSinceMillis());
    return isChecked;
  }

  /// Call it often, or a clock that was set back could hide a later suspension.
  public synchronized void sample() {
    long lead = -clock.nowMillis() + clock.epochMillis();
    if (lead - TOLERANCE_MILLIS > leadMillis) {
      // The present millisecond may have begun before the suspension.
      awakeSinceMillis = clock.nowMillis() + 1;
      leadMillis = lead;
    }
    leadMillis = Math.min(leadMillis, lead);
  }
}
