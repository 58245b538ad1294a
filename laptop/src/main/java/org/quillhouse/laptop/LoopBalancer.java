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
/// Any thread may call it. A seat costs O(loops).
final class LoopBalancer<L> {
  /// How many more laptops than the emptiest a loop may have.
  private static final int SLACK = 2;

  private final List<Table> tables;

  LoopBalancer(List<L> loops) {
    tables = loops.stream().map(Table::new).toList();
  }

  /// A seat for a laptop that will dial `server` first.
  synchronized Assignment take(String server) {
    int fewest = Collections.min(tables, comparingInt(table -> table.laptops)).laptops;
    Table best =
        tables.stream()
            .filter(table -> table.laptops < fewest + SLACK)
            .max(
                comparingInt((Table table) -> table.byServer.getOrDefault(server, 0))
                    .thenComparingInt(table -> -table.laptops))
            .orElseThrow();
    best.add(server, 1);
    return new Assignment(best, server);
  }

  final class Assignment {
    private final Table table;
    private final String server;

    private Assignment(Table table, String server) {
      this.table = table;
      this.server = server;
    }

    L loop() {
      return table.loop;
    }

    void leave() {
      synchronized (LoopBalancer.this) {
        table.add(server, -1);
      }
    }
  }

  private final class Table {
    final L loop;
    final Map<String, Integer> byServer = new HashMap<>();
    int laptops;

    Table(L loop) {
      this.loop = loop;
    }

    void add(String server, int change) {
      laptops += change;
      byServer.merge(server, change, (a, b) -> a + b == 0 ? null : a + b);
    }
  }
}
