package org.quillhouse.trials.results;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.harness.BenchReport;
import org.quillhouse.trials.bench.harness.BenchReport.Row;
import org.quillhouse.trials.bench.harness.Measurements.Figure;

/// One figure over the runs of a [Series].
///
/// @param figures those of the valid runs, or of all if every run is void
record Sample(List<Figure> figures, int validRuns, int allRuns) {
  double median() {
    return Row.of(figures).median();
  }

  boolean isVoid() {
    return validRuns == 0;
  }

  Sample heldTo(@Nullable Double target) {
    return new Sample(
        figures.stream()
            .map(it -> new Figure(it.name(), it.unit(), it.value(), it.moreIsBetter(), target))
            .toList(),
        validRuns,
        allRuns);
  }

  /// Each run as a multiple of the largest of `other`.
  Sample over(Sample other) {
    double largest = other.figures.stream().mapToDouble(Figure::value).max().orElseThrow();
    return new Sample(
        figures.stream()
            .map(it -> new Figure(it.name(), "times", it.value() / largest, true, null))
            .toList(),
        other.isVoid() ? 0 : validRuns,
        allRuns);
  }

  /// Void runs never meet a target.
  String verdict() {
    String verdict = Row.of(figures).verdict();
    if (isVoid()) {
      return verdict.equals(Row.MISSED) ? "**missed**, void" : "void";
    }
    return verdict.startsWith(Row.MISSED)
        ? "**" + verdict.toLowerCase(Locale.ROOT) + "**"
        : verdict;
  }

  /// One of this sample's values, in brackets if it is void.
  String spell(double value) {
    return isVoid() ? "(" + BenchReport.number(value) + ")" : BenchReport.number(value);
  }

  String spellRuns() {
    return validRuns == allRuns ? "" + allRuns : validRuns + " of " + allRuns;
  }
}
