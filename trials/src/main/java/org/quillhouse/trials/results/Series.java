package org.quillhouse.trials.results;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.quillhouse.trials.bench.harness.BenchReport.Row;
import org.quillhouse.trials.bench.harness.Measurements.Figure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The runs of one load by one commit on one set of machines: the files `NAME-1.json`,
/// `NAME-2.json` and so on in a folder, each a benchmark's `--json`.
///
/// @param setup the commit, the machines and TLS, in words
/// @param details what each run attached, such as its timeline
record Series(String name, int nodes, String setup, List<Row> rows, List<JsonNode> details) {
  /// Every series in the folder, with fewer nodes first. A missing folder has none.
  static List<Series> readAll(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      Map<String, List<JsonNode>> reports = new LinkedHashMap<>();
      for (Path file : files.sorted().toList()) {
        String name = file.getFileName().toString().replaceFirst("(-\\d+)?\\.json$", "");
        reports
            .computeIfAbsent(name, _ -> new ArrayList<>())
            .add(JsonMapper.shared().readTree(file));
      }
      return reports.entrySet().stream()
          .map(one -> of(one.getKey(), one.getValue()))
          .sorted(Comparator.comparingInt(Series::nodes))
          .toList();
    }
  }

  /// Whether this is the series called `prefix`, or a variant such as `failover-kill`.
  boolean isOf(String prefix) {
    return name.equals(prefix) || name.startsWith(prefix + "-");
  }

  /// The row for one of ours. A rival's have no label, so `seen p99` answers `tally: seen p99`.
  Optional<Row> rowFor(String ours) {
    return rows.stream()
        .filter(row -> ours.equals(row.name()) || ours.endsWith(": " + row.name()))
        .findFirst();
  }

  int runs() {
    return rows.stream().mapToInt(row -> row.runs().size()).max().orElse(0);
  }

  private static Series of(String name, List<JsonNode> reports) {
    List<String> setups = reports.stream().map(Series::setupOf).distinct().toList();
    if (setups.size() > 1) {
      throw new IllegalArgumentException("the runs of " + name + " differ: " + setups);
    }
    Map<String, List<Figure>> byName =
        reports.stream()
            .flatMap(report -> report.has("rows") ? textFigures(report) : figures(report))
            .collect(groupingBy(Figure::name, LinkedHashMap::new, toList()));
    return new Series(
        name,
        reports.getFirst().path("nodes").asInt(0),
        setups.getFirst(),
        byName.values().stream().map(Row::of).toList(),
        reports.stream().flatMap(report -> report.path("details").valueStream()).toList());
  }

  private static String setupOf(JsonNode report) {
    JsonNode setup = report.required("setup");
    double scale = report.path("scale").asDouble(1);
    return "%s%s%s, on %s"
        .formatted(
            setup.required("commit").asString(),
            !setup.has("tls") ? "" : setup.get("tls").asBoolean() ? " with TLS" : " without TLS",
            scale == 1 ? "" : ", at " + scale + " of the full load",
            setup.required("machines").asString());
  }

  private static Stream<Figure> figures(JsonNode report) {
    return report
        .required("figures")
        .valueStream()
        .flatMap(row -> JsonMapper.shared().treeToValue(row, Row.class).toFigures().stream());
  }

  /// `bench text` has one row for a case's warm median, its cold run and its best peer.
  private static Stream<Figure> textFigures(JsonNode report) {
    var figures = new ArrayList<Figure>();
    var names = new HashSet<String>();
    for (JsonNode row : report.required("rows")) {
      String name = row.required("name").asString();
      while (!names.add(name)) {
        name += ", again";
      }
      String unit = row.required("unit").asString();
      Double limit = row.hasNonNull("limit") ? row.get("limit").asDouble() : null;
      figures.add(new Figure(name, unit, row.required("median").asDouble(), false, limit));
      if (row.hasNonNull("cold")) {
        figures.add(new Figure(name + ": cold", unit, row.get("cold").asDouble(), false, null));
      }
      if (row.hasNonNull("peer")) {
        double peer = row.at("/peer/median").asDouble();
        figures.add(new Figure(name + ": the best peer", unit, peer, false, null));
      }
    }
    return figures.stream();
  }
}
