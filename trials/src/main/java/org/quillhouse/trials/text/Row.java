package org.quillhouse.trials.text;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/// One line of `bench text`. Lower is better in every unit.
///
/// @param cold the first run in a new JVM, for a time
/// @param limit the most that the median may be, if the target is known
/// @param met whether it is within that
record Row(
    String name,
    String unit,
    @Nullable Double cold,
    double median,
    double worst,
    Yardstick.@Nullable Peer peer,
    @Nullable Double limit,
    @Nullable Boolean met) {
  private static final String LAYOUT = "%-56s %4s %8s %8s %8s %8s  %-6s %s";

  static final String HEADING =
      LAYOUT.formatted("case", "unit", "cold", "median", "worst", "target", "", "best peer");

  static Row time(String name, Timing timing) {
    double worst = timing.warmMillis().getLast();
    return new Row(name, "ms", timing.coldMillis(), timing.medianMillis(), worst, null, null, null);
  }

  static Row size(String name, String unit, double size) {
    return new Row(name, unit, null, size, size, null, null, null);
  }

  static Row ratio(String name, Timing large, Timing small) {
    return new Row(
        name,
        "x",
        large.coldMillis() / small.coldMillis(),
        large.medianMillis() / small.medianMillis(),
        large.warmMillis().getLast() / small.medianMillis(),
        null,
        null,
        null);
  }

  Row atMost(double most) {
    return new Row(name, unit, cold, median, worst, peer, most, median <= most);
  }

  Row beside(Yardstick.@Nullable Peer other) {
    return new Row(name, unit, cold, median, worst, other, limit, met);
  }

  /// Sets a target that is relative to the peer, if there is one.
  Row timesFaster(double times) {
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
