package org.quillhouse.sync.node.env;

import java.util.HashMap;
import java.util.Map;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.ClockReading;

/// Decides whether a proof is recent enough. Whatever relies on a proof's age must ask here, since
/// [Clock#nowMillis] stands still while the machine is suspended.
///
/// A suspension shows as the time of day gaining on that clock. If that stood still too, it shows
/// as a peer's clock gaining, so a request first waits for `NewsCheck.askWithClocks`. Nothing from
/// before such a gain is fresh. A clock that is set forward looks the same, and costs the wait for
/// one more proof. Any thread may call this.
public final class Freshness {
  /// A smaller gain is ignored, until several add up. Every promised age has this much to spare.
  private static final int TOLERANCE_MILLIS = 50;

  private record PeerReading(ClockReading theirs, long pingedMillis) {}

  private final Clock clock;
  private final Map<String, PeerReading> readings = new HashMap<>();

  /// The least lead of the time of day over [Clock#nowMillis] since `awakeSinceMillis`.
  private long leadMillis = Long.MAX_VALUE;

  private long awakeSinceMillis = Long.MIN_VALUE;

  public Freshness(Clock clock) {
    this.clock = clock;
  }

  /// The earliest [Clock#nowMillis] that is known to be at most `ageMillis` ago. Ask once, when a
  /// request comes, so that a clock which keeps jumping cannot keep it waiting.
  public synchronized long since(long ageMillis) {
    sample();
    return Math.max(clock.nowMillis() - ageMillis, awakeSinceMillis);
  }

  /// Call it often, or a clock that was set back could hide a later suspension.
  public synchronized void sample() {
    long lead = -clock.nowMillis() + clock.epochMillis();
    if (lead - TOLERANCE_MILLIS > leadMillis) {
      onSuspension();
      leadMillis = lead;
    }
    leadMillis = Math.min(leadMillis, lead);
  }

  /// `peer` read its clocks after a ping that was sent at `pingedMillis`.
  public synchronized void note(String peer, ClockReading theirs, long pingedMillis) {
    readings.put(peer, new PeerReading(theirs, pingedMillis));
  }

  /// Compares a reading that has just come with the last that was noted. A peer that is new or has
  /// rebooted cannot show that this machine stayed awake.
  public synchronized void check(String peer, ClockReading theirs) {
    PeerReading before = readings.get(peer);
    if (before == null
        || before.theirs().boot() != theirs.boot()
        || theirs.machineMillis() - before.theirs().machineMillis()
            > clock.nowMillis() - before.pingedMillis() + TOLERANCE_MILLIS) {
      onSuspension();
    }
  }

  private void onSuspension() {
    // The present millisecond may have begun before the suspension.
    awakeSinceMillis = clock.nowMillis() + 1;
  }
}
