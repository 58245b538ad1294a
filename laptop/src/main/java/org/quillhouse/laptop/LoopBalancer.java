package org.quillhouse.laptop;

import static java.util.Comparator.comparingInt;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Shares a [LaptopPool]'s laptops evenly among its loops, and keeps those of one node together. A
/// node writes to all of a story's readers at once, and should wake one thread here and not every
/// one.
///
/// Any thread may call it. An assignment costs O(loops).
final class LoopBalancer<L> {
  /// How many more laptops than the emptiest a loop may have.
  private static final int SLACK = 2;

  private final List<LoopLoad> loads;

  LoopBalancer(List<L> loops) {
    loads = loops.stream().map(LoopLoad::new).toList();
  }

  /// Assigns a loop to a laptop that will dial `server` first.
  synchronized Assignment take(String server) {
    int fewest = Collections.min(loads, comparingInt(load -> load.laptops)).laptops;
    LoopLoad best =
        loads.stream()
            .filter(load -> load.laptops < fewest + SLACK)
            .max(
                comparingInt((LoopLoad load) -> load.byServer.getOrDefault(server, 0))
                    .thenComparingInt(load -> -load.laptops))
            .orElseThrow();
    best.add(server, 1);
    return new Assignment(best, server);
  }

  final class Assignment {
    private final LoopLoad load;
    private final String server;

    private Assignment(LoopLoad load, String server) {
      this.load = load;
      this.server = server;
    }

    L loop() {
      return load.loop;
    }

    void leave() {
      synchronized (LoopBalancer.this) {
        load.add(server, -1);
      }
    }
  }

  private final class LoopLoad {
    final L loop;
    final Map<String, Integer> byServer = new HashMap<>();
    int laptops;

    LoopLoad(L loop) {
      this.loop = loop;
    }

    void add(String server, int change) {
      laptops += change;
      byServer.merge(server, change, (a, b) -> a + b == 0 ? null : a + b);
    }
  }
}
