package org.quillhouse.sync.protocol;

import org.quillhouse.sync.Clock;

/// What a machine's two clocks showed at one moment: see [Clock].
public record ClockReading(long machineMillis, long epochMillis) {
  public static ClockReading of(Clock clock) {
    return new ClockReading(clock.machineMillis(), clock.epochMillis());
  }

  /// How much time has passed since `earlier`, by the clock that says less. One clock alone may
  /// have been set forward, or belong to another machine by now.
  public long leastMillisSince(ClockReading earlier) {
    return Math.min(machineMillis - earlier.machineMillis, epochMillis - earlier.epochMillis);
  }
}
