package org.quillhouse.sync.protocol;

import org.quillhouse.sync.Clock;

/// What a machine's two clocks showed at one moment: see [Clock].
public record ClockReading(long boot, long machineMillis, long epochMillis) {
  public static ClockReading of(Clock clock) {
    return new ClockReading(clock.boot(), clock.machineMillis(), clock.epochMillis());
  }

  /// How much time has passed since `earlier`, in the same boot, by the clock that says less. One
  /// clock alone may have been set forward.
  public long leastMillisSince(ClockReading earlier) {
    return Math.min(machineMillis - earlier.machineMillis, epochMillis - earlier.epochMillis);
  }
}
