package org.quillhouse.trials.bench;

import org.HdrHistogram.Histogram;

/// Many waits, to three digits. They go in as microseconds and come out as milliseconds.
final class Spread {
  private final Histogram micros = new Histogram(3);

  /// Two machines' clocks can put a very short wait below zero.
  void add(long waitMicros) {
    micros.recordValue(Math.max(0, waitMicros));
  }

  long count() {
    return micros.getTotalCount();
  }

  double median() {
    return micros.getValueAtPercentile(50) / 1000.0;
  }

  double p99() {
    return micros.getValueAtPercentile(99) / 1000.0;
  }

  double worst() {
    return micros.getMaxValue() / 1000.0;
  }
}
