package org.quillhouse.trials.bench;

import java.util.List;
import java.util.Locale;
import org.quillhouse.trials.text.BigStory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench election`.
@Command(
    name = "election",
    description = {
      "Ten desks at once; apart from that, one story with 500 typists and 4,200 watchers.",
      "Each laptop in a big story needs about 18 MB of heap, so this takes many parts."
    })
public final class ElectionBench extends ClusterBenchmark {
  enum Case {
    DESKS(Shape.desks(10), 50),
    CROWD(
        new Shape(new Shape.Hot(1, BigStory.CHARACTERS, 500, 4_200, false), Shape.Ordinary.NOBODY),
        100);

    @SuppressWarnings("ImmutableEnumChecker") // It is records all the way down.
    private final Shape shape;

    private final double p99Millis;

    Case(Shape shape, double p99Millis) {
      this.shape = shape;
      this.p99Millis = p99Millis;
    }
  }

  @Option(names = "--case", split = ",", description = "desks, crowd, or both (the default).")
  List<Case> cases = List.of(Case.values());

  @Override
  void run(Rig rig, Figures figures) {
    for (Case one : cases) {
      Outcome outcome = Shift.run(rig, one.shape.scaled(options.scale));
      String label = one.name().toLowerCase(Locale.ROOT) + ": ";
      outcome.addWaits(figures, label + "hot, ", true, one.p99Millis);
      if (one.shape.ordinary().typists() > 0) {
        outcome.addWaits(figures, label + "other stories, ", false, one.p99Millis);
      }
      figures.add(label + "refusals", "", outcome.refusals());
      outcome.addCosts(figures, label, null);
    }
  }
}
