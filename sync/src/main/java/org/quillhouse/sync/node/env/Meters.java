package org.quillhouse.sync.node.env;

/// The present value of each [Meter]. Admission reads some of them, so they are exact.
public final class Meters {
  private final long[] values = new long[Meter.values().length];

  public void count(Meter meter) {
    add(meter, 1);
  }

  public void add(Meter meter, long amount) {
    values[meter.ordinal()] += amount;
  }

  public long get(Meter meter) {
    return values[meter.ordinal()];
  }
}
