package org.quillhouse.trials.bench.text;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/// One line of `bench text`. Lower is better in every unit.
///
/// @param cold the first run in a new JVM, for a time
/// @param limit the most that the median may be, if the target is known
/// @param met whether it is within that
record ResultRow(
    String name,
    String unit,
    @Nullable Double cold,
    double median,
    double worst,
    RivalResults.@Nullable Rival peer,
    @Nullable Double limit,
    @Nullable Boolean met) {
  private static final String LAYOUT = "%-56s %4s %8s %8s %8s %8s  %-6s %s";

  static final String HEADING =
      LAYOUT.formatted("case", "unit", "cold", "median", "worst", "target", "", "best peer");

  static ResultRow time(String name, CaseTiming timing) {
    double worst = timing.warmMillis().getLast();
    return new ResultRow(
        name, "ms", timing.coldMillis(), timing.medianMillis(), worst, null, null, null);
  }

  static ResultRow size(String name, String unit, double size) {
    return new ResultRow(name, unit, null, size, size, null, null, null);
  }

  static ResultRow ratio(String name, CaseTiming large, CaseTiming small) {
    return new ResultRow(
        name,
        "x",
        large.coldMillis() / small.coldMillis(),
        large.medianMillis() / small.medianMillis(),
        large.warmMillis().getLast() / small.medianMillis(),
        null,
        null,
        null);
  }

  ResultRow atMost(double most) {
    return new ResultRow(name, unit, cold, median, worst, peer, most, median <= most);
  }

  ResultRow beside(RivalResults.@Nullable Rival other) {
    return new ResultRow(name, unit, cold, median, worst, other, limit, met);
  }

  /// Sets a target that is relative to the best rival, if there is one.
  ResultRow timesFaster(double times) {
    return peer == null ? this : atMost(peer.median() / times);
  }

  String line() {
    String verdict = met == null ? "" : met ? "met" : "MISSED";
    String against =
        peer == null
            ? ""
            : "%s %s (%sx)"
                .formatted(peer.name(), number(peer.median()), number(peer.median() / median));
    return LAYOUT
        .formatted(
            name,
            unit,
            number(cold),
            number(median),
            number(worst),
            number(limit),
            verdict,
            against)
        .stripTrailing();
  }

  private static String number(@Nullable Double value) {
    return value == null ? "" : String.format(Locale.ROOT, value < 100 ? "%.1f" : "%,.0f", value);
  }
}
