package org.quillhouse.node.net;

import java.util.ArrayDeque;

/// Gives the laptops that have sent something one message each in turn, so a flood waits behind its
/// own messages and nobody else's. It stops after a slice of time, so that other nodes are heard.
///
/// On a machine that is short of processor the rest of a turn may take fifty slices, and a crowd
/// that has just come back would wait for seconds. So while there is a line, it may take as long as
/// it was left waiting, but only to get once to its end, which is no use to a flood.
///
/// Called on the core's thread. Each connection bounds what it may have here: see [LaptopSocket].
final class Intake {
  private static final long SLICE_NANOS = 1_000_000;

  /// Well short of the silence after which other nodes count this one out.
  private static final long LONGEST_SLICE_NANOS = 100_000_000;

  private final ArrayDeque<LaptopConnection> line = new ArrayDeque<>();
  private long bytes;
  private long leftAtNanos;
  private boolean leftWaiting;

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
    long owedNanos = leftWaiting ? Math.min(start - leftAtNanos, LONGEST_SLICE_NANOS) : 0;
    for (int unserved = line.size(); !line.isEmpty(); unserved--) {
      leftAtNanos = System.nanoTime();
      if (leftAtNanos - start >= Math.max(SLICE_NANOS, unserved > 0 ? owedNanos : 0)) {
        break;
      }
      LaptopConnection laptop = line.remove();
      if (laptop.handleNext()) {
        line.add(laptop);
      }
    }
    leftWaiting = !line.isEmpty();
  }
}
