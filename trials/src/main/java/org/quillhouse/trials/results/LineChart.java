package org.quillhouse.trials.results;

import static org.quillhouse.trials.bench.harness.BenchReport.number;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/// A line chart in SVG, with both axes starting at zero.
///
/// Chart libraries measure text with the machine's fonts. This gives the same bytes everywhere, so
/// a test can tell whether a committed plot is out of date.
final class LineChart {
  record Point(double x, double y) {}

  private record Line(String name, List<Point> points) {}

  /// An axis from 0 to `steps` times `step`, where `step` is 1, 2 or 5 times a power of ten.
  private record Axis(double step, int steps) {
    static Axis upTo(double most) {
      double power = StrictMath.pow(10, Math.floor(StrictMath.log10(most / 6)));
      double step =
          power * (most <= 6 * power ? 1 : most <= 12 * power ? 2 : most <= 30 * power ? 5 : 10);
      return new Axis(step, (int) Math.ceil(most / step));
    }

    double share(double value) {
      return value / (step * steps);
    }
  }

  private static final int LEFT = 70;
  private static final int TOP = 34;
  private static final int WIDTH = 500;
  private static final int HEIGHT = 220;

  /// Okabe and Ito's, which the colour-blind can tell apart.
  private static final List<String> COLOURS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000");

  private final String xTitle;
  private final String yTitle;
  private final List<Line> lines = new ArrayList<>();
  private final StringBuilder svg = new StringBuilder();

  LineChart(String xTitle, String yTitle) {
    this.xTitle = xTitle;
    this.yTitle = yTitle;
  }

  void add(String name, List<Point> points) {
    if (!points.isEmpty()) {
      lines.add(
          new Line(name, points.stream().sorted(Comparator.comparingDouble(Point::x)).toList()));
    }
  }

  String toSvg() {
    Axis x = axis(Point::x);
    Axis y = axis(Point::y);
    svg.setLength(0);
    write(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 800 300' font-family='sans-serif' font-size='12'>");
    write("<rect width='800' height='300' fill='white'/>");
    text(10, 18, "start", "black", yTitle);
    text(LEFT + WIDTH / 2.0, TOP + HEIGHT + 38, "middle", "black", xTitle);
    for (int i = 0; i <= x.steps(); i++) {
      double value = i * x.step();
      text(LEFT + WIDTH * x.share(value), TOP + HEIGHT + 18, "middle", "black", number(value));
    }
    for (int i = 0; i <= y.steps(); i++) {
      double at = TOP + HEIGHT * (1 - y.share(i * y.step()));
      write("<path d='M%d %.1fh%d' stroke='#ddd'/>", LEFT, at, WIDTH);
      text(LEFT - 8, at + 4, "end", "black", number(i * y.step()));
    }
    for (int i = 0; i < lines.size(); i++) {
      String colour = COLOURS.get(i % COLOURS.size());
      String points =
          lines.get(i).points().stream()
              .map(point ->
                  String.format(
                      Locale.ROOT,
                      "%.1f,%.1f",
                      LEFT + WIDTH * x.share(point.x()),
                      TOP + HEIGHT * (1 - y.share(point.y()))))
              .collect(Collectors.joining(" "));
      write("<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5'/>", points, colour);
      text(LEFT + WIDTH + 20, TOP + 4 + 18 * i, "start", colour, lines.get(i).name());
    }
    write("</svg>");
    return svg.toString();
  }

  private Axis axis(ToDoubleFunction<Point> coordinate) {
    return Axis.upTo(
        lines.stream()
            .flatMap(line -> line.points().stream())
            .mapToDouble(coordinate)
            .reduce(1, Math::max));
  }

  private void text(double x, double y, String anchor, String colour, String words) {
    write(
        "<text x='%.1f' y='%.1f' text-anchor='%s' fill='%s'>%s</text>",
        x, y, anchor, colour, words);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on this module's path.
  private void write(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
