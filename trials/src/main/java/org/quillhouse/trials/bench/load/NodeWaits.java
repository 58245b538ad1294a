package org.quillhouse.trials.bench.load;

import java.util.List;
import java.util.stream.IntStream;
import org.quillhouse.trials.bench.load.RunLatencies.Latencies;

/// One node's part in a run's waits, which tells a slow machine from a slow design. Times are in
/// milliseconds.
///
/// @param keys how many its laptops typed
/// @param slowestSaves how many of those are among the slowest hundredth of the whole run's saves
/// @param seenLast how many keys, typed anywhere, had their last watcher on it
/// @param slowestSeen how many of those are among the slowest hundredth to be seen
public record NodeWaits(
    String node,
    long keys,
    double savedP50,
    double savedP99,
    long slowestSaves,
    long seenLast,
    long slowestSeen) {
  public static List<NodeWaits> of(RunLatencies run, List<String> nodes) {
    Latencies all = run.of(_ -> true);
    double savedMicros = 1000 * all.saved().p99();
    double seenMicros = 1000 * all.seen().p99();
    List<RunLatencies.Key> slow =
        run.keys().stream()
            .filter(key -> key.second() >= 0)
            .filter(key -> key.savedMicros() > savedMicros || key.seenMicros() > seenMicros)
            .toList();
    return IntStream.range(0, nodes.size())
        .mapToObj(node -> {
          var saved = run.of(key -> key.savedOn() == node).saved();
          return new NodeWaits(
              nodes.get(node),
              saved.count(),
              saved.median(),
              saved.p99(),
              slow.stream()
                  .filter(k -> k.savedOn() == node && k.savedMicros() > savedMicros)
                  .count(),
              run.of(key -> key.seenLastOn() == node).seen().count(),
              slow.stream()
                  .filter(k -> k.seenLastOn() == node && k.seenMicros() > seenMicros)
                  .count());
        })
        .toList();
  }
}
