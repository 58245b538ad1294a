package org.quillhouse.node.net;

import java.util.ArrayDeque;

/// Gives the laptops that have sent something one message each in turn, so a flood waits behind its
/// own messages and nobody else's. It stops after a slice of time, so that other nodes are heard.
///
/// Called on the core's thread. Each connection bounds what it may have here: see [LaptopSocket].
final class Intake {
  private static final long SLICE_NANOS = 1_000_000;

  private final ArrayDeque<LaptopConnection> line = new ArrayDeque<>();
  private long bytes;

  void join(LaptopConnection laptop) {
    line.add(laptop);
  }

  void count(long changeBytes) {
    bytes += changeBytes;
  }

  long bytes() {
    return bytes;
  }

  boolean isIdle() {
    return line.isEmpty();
  }

  void serve() {
    long start = System.nanoTime();
    while (!line.isEmpty() && System.nanoTime() - start < SLICE_NANOS) {
      LaptopConnection laptop = line.remove();
      if (laptop.handleNext()) {
        line.add(laptop);
      }
    }
  }
}
