package org.quillhouse.trials.results;

import java.util.Map;
import java.util.TreeMap;
import org.quillhouse.trials.results.LineChart.Point;
import tools.jackson.databind.JsonNode;

/// Latency against load, from the tries of `bench capacity`. Each size shows its worst try.
final class CapacityPlot {
  private static final int MOST_MILLIS = 300;

  private CapacityPlot() {}

  static String toSvg(Map<String, Series> byTitle) {
    var chart = new LineChart("Laptops", "Seen p99, ms (" + MOST_MILLIS + " stands for any more)");
    byTitle.forEach((title, series) -> {
      var worst = new TreeMap<Double, Double>();
      for (JsonNode attempt : series.attached("attempts")) {
        worst.merge(
            attempt.required("laptops").asDouble(),
            Math.min(MOST_MILLIS, attempt.required("seenP99").asDouble()),
            Math::max);
      }
      chart.add(
          title,
          worst.entrySet().stream().map(it -> new Point(it.getKey(), it.getValue())).toList());
    });
    return chart.toSvg();
  }
}
