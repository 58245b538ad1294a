package org.quillhouse.trials.bench.harness;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.harness.Measurements.Figure;

/// The runs of one benchmark, summed up. As JSON it is the benchmark's `--json`.
///
/// @param fullSize whether the load and the cluster were those that the targets speak of
/// @param details what each run attached
public record BenchReport(
    String benchmark,
    long seed,
    int nodes,
    double scale,
    boolean fullSize,
    int processors,
    double loadAverage,
    List<Row> figures,
    List<Map<String, Object>> details) {
  private static final String LAYOUT = "%-52s %7s %9s %9s %9s  %s";

  /// With an even number of runs, `median` is the worse of the middle two.
  public record Row(
      String name,
      String unit,
      double median,
      double worst,
      @Nullable Double target,
      String verdict,
      List<Double> runs) {}

  static BenchReport of(
      String benchmark, BenchOptions options, int nodes, List<Measurements> runs) {
    var byName = new LinkedHashMap<String, List<Figure>>();
    for (Measurements run : runs) {
      run.all().forEach(f -> byName.computeIfAbsent(f.name(), _ -> new ArrayList<>()).add(f));
    }
    var system = ManagementFactory.getOperatingSystemMXBean();
    return new BenchReport(
        benchmark,
        options.seed(),
        nodes,
        options.scale(),
        options.scale() == 1 && nodes == BenchOptions.FULL_NODES,
        system.getAvailableProcessors(),
        system.getSystemLoadAverage(),
        byName.values().stream().map(BenchReport::row).toList(),
        runs.stream().map(Measurements::details).toList());
  }

  String table(String checked) {
    var lines = new ArrayList<String>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%s: %d nodes, scale %s, seed %d, %d run(s); here %d processors, load average %.1f",
            benchmark,
            nodes,
            scale,
            seed,
            details.size(),
            processors,
            loadAverage));
    lines.add(checked);
    if (!fullSize) {
      lines.add("This is not the full size, for which the targets are set.");
    }
    lines.add("");
    lines.add(LAYOUT.formatted("", "unit", "median", "worst", "target", "").stripTrailing());
    for (Row row : figures) {
      lines.add(
          LAYOUT
              .formatted(
                  row.name(),
                  row.unit(),
                  number(row.median()),
                  number(row.worst()),
                  number(row.target()),
                  row.verdict())
              .stripTrailing());
    }
    return String.join("\n", lines);
  }

  private static Row row(List<Figure> runs) {
    Figure first = runs.getFirst();
    Comparator<Double> bestFirst =
        first.moreIsBetter() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    List<Double> values = runs.stream().map(Figure::value).toList();
    List<Double> sorted = values.stream().sorted(bestFirst).toList();
    double median = sorted.get(sorted.size() / 2);
    Double target = first.target();
    String verdict = "";
    if (target != null) {
      verdict =
          bestFirst.compare(median, target) > 0
              ? "MISSED"
              : bestFirst.compare(sorted.getLast(), target) > 0 ? "MISSED in the worst run" : "met";
    }
    return new Row(first.name(), first.unit(), median, sorted.getLast(), target, verdict, values);
  }

  private static String number(@Nullable Double value) {
    if (value == null) {
      return "";
    }
    boolean whole = value >= 100 || value == Math.rint(value);
    return String.format(Locale.ROOT, whole ? "%,.0f" : value < 1 ? "%.2f" : "%.1f", value);
  }
}
