package org.quillhouse.trials.bench.load;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.light.ArrivalLog;

/// When something happened to each of one author's keys, by this machine's `System.nanoTime`. For
/// one thread.
final class KeyTimes implements ArrivalLog {
  /// Stands for a key to which it did not happen.
  static final long NEVER = 0;

  private long[] nanos = new long[16];
  private @Nullable String[] nodes = new String[0];
  private int size;

  int size() {
    return size;
  }

  void add(long atNanos) {
    set(size, size + 1, atNanos);
  }

  @Override
  public void onArrival(int from, int to, long atNanos, @Nullable String node) {
    set(from, to, atNanos);
    if (to > nodes.length) {
      nodes = Arrays.copyOf(nodes, nanos.length);
    }
    Arrays.fill(nodes, from, to, node);
  }

  private void set(int from, int to, long atNanos) {
    if (to > nanos.length) {
      nanos = Arrays.copyOf(nanos, 2 * to);
    }
    Arrays.fill(nanos, from, to, atNanos);
    size = Math.max(size, to);
  }

  long[] export(LongUnaryOperator toSharedMicros) {
    return Arrays.stream(nanos, 0, size)
        .map(at -> at == NEVER ? NEVER : toSharedMicros.applyAsLong(at))
        .toArray();
  }

  /// For each key that arrived, its node's place in `names`, or -1.
  int[] exportNodes(List<String> names) {
    return Arrays.stream(nodes, 0, size)
        .mapToInt(node -> node == null ? -1 : names.indexOf(node))
        .toArray();
  }
}
