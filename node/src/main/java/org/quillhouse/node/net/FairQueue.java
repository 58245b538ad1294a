package org.quillhouse.node.net;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/// Gives the users who have sent something one message each in turn, and a user's laptops take
/// turns at that, so a flood on any number of connections waits behind its own messages and nobody
/// else's. It stops after a slice of time, so that other nodes are heard.
///
/// On a machine that is short of processor the rest of a turn may take fifty slices, and a crowd
/// that has just come back would wait for seconds. So while there is a line, it may take as long as
/// it was left waiting, but only to get once to its end, which is no use to a flood.
///
/// Called on the core's thread. Each connection bounds what it may have here: see `LaptopSocket`.
public final class FairQueue {
  /// A connection that has messages waiting.
  public interface Sender {
    /// Senders with equal parties share one place in the line.
    Object party();

    /// Handles one message, and says whether another is waiting.
    boolean handleNext();
  }

  private static final long SLICE_NANOS = 1_000_000;

  /// Well short of the silence after which other nodes count this one out.
  private static final long LONGEST_SLICE_NANOS = 100_000_000;

  private final SequencedMap<Object, ArrayDeque<Sender>> line = new LinkedHashMap<>();
  private int laptops;
  private long bytes;
  private long leftAtNanos;
  private boolean leftWaiting;

  public void join(Sender laptop) {
    line.computeIfAbsent(laptop.party(), _ -> new ArrayDeque<>(2)).add(laptop);
    laptops++;
  }

  public void count(long changeBytes) {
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
    for (int unserved = laptops; !line.isEmpty(); unserved--) {
      leftAtNanos = System.nanoTime();
      if (leftAtNanos - start >= Math.max(SLICE_NANOS, unserved > 0 ? owedNanos : 0)) {
        break;
      }
      var first = line.pollFirstEntry();
      Sender laptop = first.getValue().remove();
      laptops--;
      if (!first.getValue().isEmpty()) {
        line.put(first.getKey(), first.getValue());
      }
      if (laptop.handleNext()) {
        join(laptop);
      }
    }
    leftWaiting = !line.isEmpty();
  }
}
