package org.quillhouse.trials.bench.harness;

import org.HdrHistogram.Histogram;

/// An HdrHistogram of latencies, to three significant digits. They go in as microseconds and come
/// out as milliseconds. For one thread at a time.
public final class LatencyHistogram {
  private final Histogram micros = new Histogram(3);

  /// A negative latency counts as zero. The error between two machines' clocks can cause one.
  public void add(long latencyMicros) {
    micros.recordValue(Math.max(0, latencyMicros));
  }

  public long count() {
    return micros.getTotalCount();
  }

  public double median() {
    return micros.getValueAtPercentile(50) / 1000.0;
  }

  public double p99() {
    return micros.getValueAtPercentile(99) / 1000.0;
  }

  public double worst() {
    return micros.getMaxValue() / 1000.0;
  }
}
