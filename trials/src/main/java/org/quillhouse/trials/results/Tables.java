package org.quillhouse.trials.results;

import static org.quillhouse.trials.bench.harness.BenchReport.number;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.quillhouse.trials.bench.CapacityBench;
import org.quillhouse.trials.bench.harness.BenchReport.Row;

/// The page's tables, in Markdown. A cell holds one figure.
final class Tables {
  static final String NOT_MEASURED = "Not measured on the current code.";

  private record Ratio(double median, double worst, String verdict) {}

  private Tables() {}

  /// How many targets each series met and missed. One that has none is left out.
  static String summary(List<Series> all, List<Series> sizes) {
    var lines = new ArrayList<String>();
    lines.add("| Benchmark | Runs | Targets met | Missed in the worst run only | Missed |");
    lines.add("| --- | --: | --: | --: | --: |");
    for (Series series : all) {
      List<String> verdicts = series.rows().stream().map(Row::verdict).toList();
      summarise("`" + series.name() + "`", series.runs(), verdicts).ifPresent(lines::add);
    }
    List<String> ofGrowth =
        CapacityBench.GROWTH.stream()
            .flatMap(growth -> ratio(growth, sizes).stream())
            .map(Ratio::verdict)
            .toList();
    summarise("Growth", sizes.stream().mapToInt(Series::runs).sum(), ofGrowth)
        .ifPresent(lines::add);
    return all.isEmpty() ? NOT_MEASURED : String.join("\n", lines);
  }

  /// Every figure that has a target, so that no miss can be left out, and those that are `wanted`.
  ///
  /// @param others the same load on other systems, by their titles
  static String figures(Series ours, Map<String, Series> others, Predicate<String> wanted) {
    var lines = new ArrayList<String>();
    lines.add("`%s`: %s.".formatted(ours.name(), caption(ours)));
    others.forEach((title, other) -> lines.add("%s: %s.".formatted(title, caption(other))));
    var heads = new ArrayList<>(List.of("Figure", "Unit", "Target", "Median run", "Worst run"));
    others.keySet().forEach(title -> heads.addAll(List.of(title + ", median", title + ", worst")));
    heads.add("Verdict");
    lines.add("");
    lines.add(line(heads));
    lines.add("| --- | --- |" + " --: |".repeat(heads.size() - 3) + " --- |");
    for (Row row : ours.rows()) {
      if (row.target() != null || wanted.test(row.name())) {
        lines.add(line(cells(row, others)));
      }
    }
    return String.join("\n", lines);
  }

  /// What larger clusters held against smaller. The worst is the large cluster's worst run against
  /// the small one's best.
  static String growth(List<Series> sizes) {
    var lines = new ArrayList<String>();
    lines.add("| Laptops held | Target, times | Median runs | Worst runs | Verdict |");
    lines.add("| --- | --: | --: | --: | --- |");
    for (CapacityBench.Growth growth : CapacityBench.GROWTH) {
      String what = "%d nodes against %d".formatted(growth.to(), growth.from());
      var cells = new ArrayList<>(List.of(what, number(growth.times())));
      cells.addAll(
          ratio(growth, sizes)
              .map(it -> List.of(number(it.median()), number(it.worst()), emphasised(it.verdict())))
              .orElse(List.of("", "", "not measured")));
      lines.add(line(cells));
    }
    return String.join("\n", lines);
  }

  /// The median run of `capacity` at each size of cluster, one size to a row.
  static String sizes(List<Series> sizes) {
    var lines = new ArrayList<String>();
    lines.add("| Nodes | Laptops held | Seen p99 there, ms | Laptops for each busy core | Runs |");
    lines.add("| --: | --: | --: | --: | --- |");
    for (Series series : sizes) {
      var cells = new ArrayList<>(List.of(number((double) series.nodes())));
      for (String figure : List.of("held", "seen p99 there", "laptops for each busy server core")) {
        Optional<Row> row = series.rowFor(series.nodes() + " nodes: " + figure);
        cells.add(row.map(it -> number(it.median())).orElse(""));
      }
      cells.add(caption(series));
      lines.add(line(cells));
    }
    return sizes.isEmpty() ? NOT_MEASURED : String.join("\n", lines);
  }

  private static Optional<String> summarise(String name, int runs, List<String> verdicts) {
    List<String> kinds = List.of(Row.MET, Row.MISSED_IN_WORST, Row.MISSED);
    var cells = new ArrayList<>(List.of(name, number((double) runs)));
    kinds.forEach(kind -> cells.add(Integer.toString(Collections.frequency(verdicts, kind))));
    return Collections.disjoint(verdicts, kinds) ? Optional.empty() : Optional.of(line(cells));
  }

  private static Optional<Ratio> ratio(CapacityBench.Growth growth, List<Series> sizes) {
    Optional<Row> small = heldBy(growth.from(), sizes);
    Optional<Row> large = heldBy(growth.to(), sizes);
    if (small.isEmpty() || large.isEmpty()) {
      return Optional.empty();
    }
    // Of two middle runs, the small cluster's better one is the worse for the ratio.
    List<Double> smallRuns = small.get().runs().stream().sorted().toList();
    double median = large.get().median() / smallRuns.get(smallRuns.size() / 2);
    double worst = large.get().worst() / smallRuns.getLast();
    String verdict =
        median < growth.times()
            ? Row.MISSED
            : worst < growth.times() ? Row.MISSED_IN_WORST : Row.MET;
    return Optional.of(new Ratio(median, worst, verdict));
  }

  private static Optional<Row> heldBy(int nodes, List<Series> sizes) {
    return sizes.stream()
        .flatMap(series -> series.rowFor(CapacityBench.heldBy(nodes)).stream())
        .filter(row -> row.median() > 0)
        .findFirst();
  }

  private static List<String> cells(Row row, Map<String, Series> others) {
    var cells = new ArrayList<>(List.of(row.name(), row.unit(), number(row.target())));
    cells.addAll(List.of(number(row.median()), number(row.worst())));
    for (Series other : others.values()) {
      Optional<Row> theirs = other.rowFor(row.name());
      cells.add(theirs.map(it -> number(it.median())).orElse(""));
      cells.add(theirs.map(it -> number(it.worst())).orElse(""));
    }
    cells.add(emphasised(row.verdict()));
    return cells;
  }

  private static String emphasised(String verdict) {
    return verdict.startsWith(Row.MISSED)
        ? "**" + verdict.toLowerCase(Locale.ROOT) + "**"
        : verdict;
  }

  private static String caption(Series series) {
    return (series.runs() == 1 ? "one run" : series.runs() + " runs") + " of " + series.setup();
  }

  private static String line(List<String> cells) {
    return "| " + String.join(" | ", cells) + " |";
  }
}
