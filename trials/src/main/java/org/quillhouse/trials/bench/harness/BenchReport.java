package org.quillhouse.trials.bench.harness;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.harness.Measurements.Figure;

/// The runs of one benchmark, summed up. As JSON it is the benchmark's `--json`.
///
/// @param fullSize whether the load and the cluster were those that the targets speak of
/// @param details what each run attached
public record BenchReport(
    String benchmark,
    Setup setup,
    long seed,
    int nodes,
    double scale,
    boolean fullSize,
    int processors,
    double loadAverage,
    List<Row> figures,
    List<Map<String, Object>> details) {
  private static final String LAYOUT = "%-52s %7s %9s %9s %9s  %s";

  /// One figure over all the runs. With an even number of them, `median` is the worse of the middle
  /// two.
  ///
  /// @param target the median of `targets`
  /// @param targets each run's own, since some follow that run's floor; empty if there is none
  public record Row(
      String name,
      String unit,
      boolean moreIsBetter,
      double median,
      double worst,
      @Nullable Double target,
      String verdict,
      List<Double> runs,
      List<Double> targets) {
    public static final String MET = "met";
    public static final String MISSED = "MISSED";
    public static final String MISSED_IN_WORST = "MISSED in the worst run";

    public static Row of(List<Figure> runs) {
      Figure first = runs.getFirst();
      Comparator<Double> bestFirst =
          first.moreIsBetter() ? Comparator.reverseOrder() : Comparator.naturalOrder();
      List<Double> values = runs.stream().map(Figure::value).toList();
      List<Double> sorted = values.stream().sorted(bestFirst).toList();
      List<Double> targets = runs.stream().flatMap(run -> Stream.ofNullable(run.target())).toList();
      long misses = runs.stream().filter(Figure::isMissed).count();
      String verdict = 2 * misses >= runs.size() ? MISSED : misses > 0 ? MISSED_IN_WORST : MET;
      return new Row(
          first.name(),
          first.unit(),
          first.moreIsBetter(),
          sorted.get(sorted.size() / 2),
          sorted.getLast(),
          targets.stream().sorted().skip(targets.size() / 2).findFirst().orElse(null),
          targets.isEmpty() ? "" : verdict,
          values,
          targets.size() == runs.size() ? targets : List.of());
    }

    /// The runs again, so that the rows of several reports can be joined.
    public List<Figure> toFigures() {
      return IntStream.range(0, runs.size())
          .mapToObj(i ->
              new Figure(
                  name,
                  unit,
                  runs.get(i),
                  moreIsBetter,
                  targets.isEmpty() ? target : targets.get(i)))
          .toList();
    }
  }

  static BenchReport of(
      String benchmark, Setup setup, BenchOptions options, int nodes, List<Measurements> runs) {
    var byName = new LinkedHashMap<String, List<Figure>>();
    for (Measurements run : runs) {
      run.all().forEach(f -> byName.computeIfAbsent(f.name(), _ -> new ArrayList<>()).add(f));
    }
    var system = ManagementFactory.getOperatingSystemMXBean();
    return new BenchReport(
        benchmark,
        setup,
        options.seed(),
        nodes,
        options.scale(),
        options.scale() == 1 && (options.oneRealIn() > 1 || nodes == BenchOptions.FULL_NODES),
        system.getAvailableProcessors(),
        system.getSystemLoadAverage(),
        byName.values().stream().map(Row::of).toList(),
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
    lines.add(
        "Commit %s, TLS %s; machines: %s."
            .formatted(setup.commit(), setup.tls() ? "on" : "off", setup.machines()));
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

  /// A figure to as many digits as its runs agree on, or nothing for null.
  public static String number(@Nullable Double value) {
    if (value == null) {
      return "";
    }
    boolean whole = value >= 100 || value == Math.rint(value);
    return String.format(Locale.ROOT, whole ? "%,.0f" : value < 1 ? "%.2f" : "%.1f", value);
  }
}
