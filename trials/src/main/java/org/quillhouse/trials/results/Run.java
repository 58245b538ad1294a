package org.quillhouse.trials.results;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.trials.bench.harness.BenchReport.Row;
import org.quillhouse.trials.bench.harness.Measurements.Figure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The figures of one run, read from a benchmark's `--json`.
///
/// @param isDisturbed whether the file has a `void` field, in which the operator says why
record Run(List<Figure> figures, boolean isDisturbed) {
  /// A figure that says whether the generator kept up, for all figures that have its label.
  private static final Pattern GENERATOR_CHECK =
      Pattern.compile("(.*)(generator's lateness p99|void, as the generator was the limit)");

  static List<Run> allIn(JsonNode report) {
    List<List<Figure>> runs =
        report.has("rows") ? List.of(textFigures(report)) : clusterFigures(report);
    return runs.stream().map(figures -> new Run(figures, report.has("void"))).toList();
  }

  /// The worst of the figures whose whole name matches.
  Optional<Figure> worstOf(Pattern names) {
    return figures.stream()
        .filter(figure -> names.matcher(figure.name()).matches())
        .max(Comparator.comparingDouble(it -> it.moreIsBetter() ? -it.value() : it.value()));
  }

  boolean isVoid(Figure figure) {
    return isDisturbed
        || figures.stream()
            .filter(Figure::isMissed)
            .map(missed -> GENERATOR_CHECK.matcher(missed.name()))
            .filter(Matcher::matches)
            .anyMatch(check -> figure.name().startsWith(check.group(1)));
  }

  private static List<List<Figure>> clusterFigures(JsonNode report) {
    var runs = new ArrayList<List<Figure>>();
    for (JsonNode row : report.required("figures")) {
      List<Figure> ofEachRun = JsonMapper.shared().treeToValue(row, Row.class).toFigures();
      for (int i = 0; i < ofEachRun.size(); i++) {
        if (i == runs.size()) {
          runs.add(new ArrayList<>());
        }
        runs.get(i).add(ofEachRun.get(i));
      }
    }
    return runs;
  }

  /// `bench text` has one row for a case's warm median and its best peer.
  private static List<Figure> textFigures(JsonNode report) {
    var figures = new ArrayList<Figure>();
    for (JsonNode row : report.required("rows")) {
      String name = row.required("name").asString();
      double median = row.required("median").asDouble();
      Double limit = row.hasNonNull("limit") ? row.get("limit").asDouble() : null;
      String unit = row.required("unit").asString();
      if (row.hasNonNull("peer") && unit.equals("ms")) {
        double peer = row.at("/peer/median").asDouble();
        figures.add(
            new Figure(name, "times", peer / median, true, limit == null ? null : peer / limit));
      } else {
        figures.add(new Figure(name, unit, median, false, limit));
      }
    }
    return figures;
  }
}
