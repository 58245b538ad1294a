package org.quillhouse.trials.bench.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quillhouse.trials.cluster.Launcher;

/// Keeps a benchmark's nodes and its laptops on separate cores. It needs Linux and `taskset`.
public final class CoreSplit {
  /// The cores that this process was given, before it pinned itself.
  private static final List<Integer> GIVEN = given();

  private CoreSplit() {}

  /// All of them, as `taskset` takes them, or "" if they are not known.
  public static String all() {
    return spell(GIVEN);
  }

  static int count() {
    return GIVEN.isEmpty() ? Runtime.getRuntime().availableProcessors() : GIVEN.size();
  }

  /// The cores of each node, or none if that would leave the laptops without.
  static List<String> forNodes(int nodes, int coresEach) {
    return coresEach == 0 || nodes * coresEach >= GIVEN.size()
        ? List.of()
        : IntStream.range(0, nodes)
            .mapToObj(i -> spell(GIVEN.subList(i * coresEach, (i + 1) * coresEach)))
            .toList();
  }

  /// Moves this process off the nodes' cores if there are others, and returns how many it has.
  static int avoid(List<String> nodeCores) {
    var rest = new ArrayList<>(GIVEN);
    nodeCores.forEach(cores -> rest.removeAll(parse(cores)));
    if (rest.isEmpty()) {
      return count();
    }
    String pid = Long.toString(ProcessHandle.current().pid());
    Launcher.run(
        new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", spell(rest), pid));
    return rest.size();
  }

  private static List<Integer> given() {
    String field = "Cpus_allowed_list:";
    try {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith(field))
          .flatMap(line -> parse(line.substring(field.length()).strip()).stream())
          .toList();
    } catch (IOException notLinux) {
      return List.of();
    }
  }

  private static List<Integer> parse(String cores) {
    return Arrays.stream(cores.split(",", -1))
        .map(range -> range.split("-", 2))
        .flatMapToInt(ends ->
            IntStream.rangeClosed(
                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
        .boxed()
        .toList();
  }

  private static String spell(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
