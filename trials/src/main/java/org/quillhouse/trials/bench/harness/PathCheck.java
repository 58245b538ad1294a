package org.quillhouse.trials.bench.harness;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// Tests the network between the load machines and the idle nodes, with bare TCP handshakes.
///
/// The last watcher waits for the slowest machine, so one bad path spoils every p99. A stall is
/// counted against both ends of its path, and the machine to replace is the one that has most.
public final class PathCheck {
  private static final long EVERY_NANOS = 5_000_000;
  private static final long STALL_MICROS = 45_000;

  /// @param stalls the handshakes that took over 45 ms, by the name of a node or `part I`
  public record Result(long handshakes, Map<String, Long> stalls) {
    String summary() {
      return stalls.isEmpty()
          ? "none of %,d bare handshakes stalled".formatted(handshakes)
          : "of %,d bare handshakes, some took over %d ms: %s"
              .formatted(handshakes, STALL_MICROS / 1000, stalls);
    }
  }

  private PathCheck() {}

  /// Every part calls this, and all get the same result.
  static Result run(Barrier barrier, List<Node> nodes, int seconds) {
    barrier.awaitOthers();
    var stalls = new HashMap<String, Long>();
    long handshakes = 0;
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    while (System.nanoTime() - endNanos < 0) {
      Node node = nodes.get((int) ((barrier.index() + handshakes++) % nodes.size()));
      long micros = HardwareBaseline.roundTripMicros(node.url());
      if (micros == 0 || micros > STALL_MICROS) {
        stalls.merge(node.name(), 1L, Long::sum);
        stalls.merge("part " + (barrier.index() + 1), 1L, Long::sum);
      }
      BoundedWaits.sleepUntil(System.nanoTime() + EVERY_NANOS);
    }
    long all = barrier.sum(Map.of("handshakes", handshakes)).getOrDefault("handshakes", 0L);
    return new Result(all, new TreeMap<>(barrier.sum(stalls)));
  }
}
