package org.quillhouse.trials.results;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quillhouse.trials.results.LineChart.Point;
import tools.jackson.databind.JsonNode;

/// The page's plots, drawn from what the runs attached. Each shows the worst of the runs.
final class Plots {
  private Plots() {}

  /// The longest wait to be seen in each second, with a line for each series.
  static LineChart timeline(List<Series> all) {
    var chart = new LineChart("Seconds", "The longest wait of any key to be seen, ms");
    for (Series series : all) {
      var worst = new TreeMap<Double, Double>();
      attached(series, "timeline")
          .filter(second -> value(second, "second") >= 0)
          .forEach(second ->
              worst.merge(value(second, "second"), value(second, "seenWorst"), Math::max));
      chart.add(series.name(), points(worst));
    }
    return chart;
  }

  /// Latency against load. Tries far beyond the target are drawn at its triple.
  static LineChart capacity(List<Series> all) {
    var chart = new LineChart("Laptops", "Seen p99, ms (300 stands for any more)");
    for (Series series : all) {
      var worst = new TreeMap<Double, Double>();
      attached(series, "attempts")
          .forEach(one ->
              worst.merge(value(one, "laptops"), Math.min(300, value(one, "seenP99")), Math::max));
      chart.add(series.name(), points(worst));
    }
    return chart;
  }

  /// Keys saved against keys offered, beside a cluster that would save them all.
  static LineChart saturation(List<Series> all) {
    var chart = new LineChart("Keys offered a second", "Keys saved a second");
    double most = 0;
    for (Series series : all) {
      var worst = new TreeMap<Double, Point>();
      attached(series, "steps")
          .forEach(step ->
              worst.merge(
                  value(step, "laptops"),
                  new Point(value(step, "offered"), value(step, "saved")),
                  (a, b) -> a.y() / a.x() <= b.y() / b.x() ? a : b));
      chart.add(series.name(), List.copyOf(worst.values()));
      most = worst.values().stream().mapToDouble(Point::x).reduce(most, Math::max);
    }
    chart.add("all that is offered", List.of(new Point(0, 0), new Point(most, most)));
    return chart;
  }

  /// The entries of each attachment whose name ends so, whatever its label.
  private static Stream<JsonNode> attached(Series series, String name) {
    return series.details().stream()
        .flatMap(JsonNode::propertyStream)
        .filter(attachment -> attachment.getKey().endsWith(name))
        .flatMap(attachment -> attachment.getValue().valueStream());
  }

  private static double value(JsonNode entry, String name) {
    return entry.required(name).asDouble();
  }

  private static List<Point> points(Map<Double, Double> yByX) {
    return yByX.entrySet().stream().map(it -> new Point(it.getKey(), it.getValue())).toList();
  }
}
