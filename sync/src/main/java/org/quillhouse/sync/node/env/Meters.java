package org.quillhouse.sync.node.env;

/// The current value of each [Meter]. Some limits are enforced by them, so they must be exact.
public final class Meters {
  private final long[] values = new long[Meter.values().length];

  public void count(Meter meter) {
    add(meter, 1);
  }

  public void add(Meter meter, long amount) {
    values[meter.ordinal()] += amount;
  }

  public void set(Meter meter, long value) {
    values[meter.ordinal()] = value;
  }

  public long get(Meter meter) {
    return values[meter.ordinal()];
  }
}
