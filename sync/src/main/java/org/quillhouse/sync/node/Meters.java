package org.quillhouse.sync.node;

/// The present value of each [Meter]. Admission reads some of them, so they are exact.
final class Meters {
  private final long[] values = new long[Meter.values().length];

  void count(Meter meter) {
    add(meter, 1);
  }

  void add(Meter meter, long amount) {
    values[meter.ordinal()] += amount;
  }

  long get(Meter meter) {
    return values[meter.ordinal()];
  }
}
