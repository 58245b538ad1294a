package org.quillhouse.trials.results;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quillhouse.trials.bench.harness.Measurements.Figure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The runs of one load by one commit: the files `NAME-1.json`, `NAME-2.json` and so on in a
/// folder.
///
/// @param details what each run attached, such as its tries
record Series(String commit, List<Run> runs, List<JsonNode> details) {
  /// Every series in the folder, by its name. A missing folder has none.
  static Map<String, Series> readAll(Path folder) throws IOException {
    Map<String, List<JsonNode>> reports = new TreeMap<>();
    try (Stream<Path> files = Files.isDirectory(folder) ? Files.list(folder) : Stream.of()) {
      for (Path file : files.sorted().toList()) {
        String name = file.getFileName().toString().replaceFirst("(-\\d+)?\\.json$", "");
        reports
            .computeIfAbsent(name, _ -> new ArrayList<>())
            .add(JsonMapper.shared().readTree(file));
      }
    }
    Map<String, Series> all = new TreeMap<>();
    reports.forEach((name, its) -> all.put(name, of(name, its)));
    return all;
  }

  /// Each run's worst figure of those whose names match, if any does.
  Optional<Sample> sample(Pattern names) {
    var all = new ArrayList<Figure>();
    var valid = new ArrayList<Figure>();
    for (Run run : runs) {
      Optional<Figure> worst = run.worstOf(names);
      worst.ifPresent(all::add);
      worst.filter(figure -> !run.isVoid(figure)).ifPresent(valid::add);
    }
    return all.isEmpty()
        ? Optional.empty()
        : Optional.of(new Sample(valid.isEmpty() ? all : valid, valid.size(), all.size()));
  }

  List<String> figureNames() {
    return runs.stream()
        .flatMap(run -> run.figures().stream())
        .map(Figure::name)
        .distinct()
        .toList();
  }

  /// The entries of each attachment whose name ends so, whatever its label.
  List<JsonNode> attached(String name) {
    return details.stream()
        .flatMap(JsonNode::propertyStream)
        .filter(attachment -> attachment.getKey().endsWith(name))
        .flatMap(attachment -> attachment.getValue().valueStream())
        .toList();
  }

  private static Series of(String name, List<JsonNode> reports) {
    List<String> commits =
        reports.stream().map(it -> it.requiredAt("/setup/commit").asString()).distinct().toList();
    if (commits.size() > 1) {
      throw new IllegalArgumentException("the runs of " + name + " differ: " + commits);
    }
    return new Series(
        commits.getFirst(),
        reports.stream().flatMap(report -> Run.allIn(report).stream()).toList(),
        reports.stream().flatMap(report -> report.path("details").valueStream()).toList());
  }
}
