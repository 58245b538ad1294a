package org.quillhouse.sync.laptop.connection;

import java.util.Arrays;

/// How long an answer from the cluster usually takes, and so how long to wait for one.
///
/// It is the lower median of the last five samples. TCP's moving mean and deviation would not do:
/// one answer that sat out an outage would stretch the wait for the next twenty.
final class RoundTripEstimator {
  private static final int SAMPLES = 5;
  private static final long MIN_LATE_MILLIS = 15;
  private static final long MIN_TIMEOUT_MILLIS = 40;

  /// Slower answers count as this, so that a laptop never gets used to an outage.
  private static final long LONGEST_SAMPLE_MILLIS = 1_200;

  private final long[] samples = new long[SAMPLES];
  private long taken;
  private long usualMillis;

  void add(long sampleMillis) {
    samples[(int) (taken++ % SAMPLES)] = Math.min(sampleMillis, LONGEST_SAMPLE_MILLIS);
    long[] sorted = Arrays.copyOf(samples, (int) Math.min(taken, SAMPLES));
    Arrays.sort(sorted);
    usualMillis = sorted[(sorted.length - 1) / 2];
  }

  boolean isKnown() {
    return taken > 0;
  }

  long usualMillis() {
    return usualMillis;
  }

  /// After this long an acknowledgement is late, which is worth one packet to the standby.
  long lateMillis() {
    return Math.max(MIN_LATE_MILLIS, 2 * usualMillis);
  }

  /// After this long an acknowledgement is overdue.
  long timeoutMillis() {
    return Math.max(MIN_TIMEOUT_MILLIS, usualMillis * 5 / 2);
  }
}
