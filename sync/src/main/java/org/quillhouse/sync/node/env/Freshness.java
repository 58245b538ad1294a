package org.quillhouse.sync.node.env;

import org.quillhouse.sync.Clock;

/// Decides whether a proof is recent enough. Whatever relies on a proof's age must ask here, since
/// [Clock#nowMillis] stands still while the machine is suspended.
///
/// A suspension shows as the time of day gaining on that clock. Nothing from before such a gain is
/// fresh. A clock that is set forward looks the same, and costs the wait for one more proof. Any
/// thread may call this.
public final class Freshness {
  /// A smaller gain is ignored, until several add up. Every promised age has this much to spare.
  private static final int TOLERANCE_MILLIS = 50;

  private final Clock clock;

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
      // The present millisecond may have begun before the suspension.
      awakeSinceMillis = clock.nowMillis() + 1;
      leadMillis = lead;
    }
    leadMillis = Math.min(leadMillis, lead);
  }
}
