package org.quillhouse.trials.bench.harness;

import org.HdrHistogram.Histogram;

/// Many waits, to three digits. They go in as microseconds and come out as milliseconds.
public final class LatencyHistogram {
  private final Histogram micros = new Histogram(3);

  /// Two machines' clocks can put a very short wait below zero.
  public void add(long waitMicros) {
    micros.recordValue(Math.max(0, waitMicros));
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
