package org.quillhouse.sync.node.env;

import java.util.HashMap;
import java.util.Map;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.ClockReading;

/// Shows a suspension in which both of this machine's clocks stood still: between two of its
/// readings, a peer's clock then gains on this one's. [Freshness] owns it, and holds the lock.
final class PeerClocks {
  /// The peer read its clocks between the two times, which are by this machine's.
  private record Reading(ClockReading theirs, long pingedMillis, long answeredMillis) {}

  /// Two clocks may drift apart by one part in this many.
  private static final int DRIFT = 1_000;

  private final Clock clock;
  private final Map<String, Reading> latest = new HashMap<>();
  private long awakeSinceMillis = Long.MIN_VALUE;
  private long checkedUntilMillis = Long.MIN_VALUE;

  PeerClocks(Clock clock) {
    this.clock = clock;
  }

  /// From this time up to [#checkedUntilMillis], the machine has missed no time.
  long awakeSinceMillis() {
    return awakeSinceMillis;
  }

  long checkedUntilMillis() {
    return checkedUntilMillis;
  }

  /// Returns false for the first reading of a clock, which shows nothing.
  boolean note(String peer, ClockReading theirs, long pingedMillis) {
    long now = clock.nowMillis();
    Reading before = latest.put(peer, new Reading(theirs, pingedMillis, now));
    if (before == null || before.theirs().boot() != theirs.boot()) {
      return false;
    }
    long ownMillis = now - before.pingedMillis();
    long missedMillis = theirs.machineMillis() - before.theirs().machineMillis() - ownMillis;
    if (missedMillis > Freshness.TOLERANCE_MILLIS + ownMillis / DRIFT) {
      awakeSinceMillis = now + 1;
    } else if (before.pingedMillis() > checkedUntilMillis) {
      // No peer's readings span the time before this one's first.
      awakeSinceMillis = Math.max(awakeSinceMillis, before.answeredMillis());
    }
    checkedUntilMillis = Math.max(checkedUntilMillis, pingedMillis);
    return true;
  }
}
