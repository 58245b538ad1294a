package org.quillhouse.trials.bench;

import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench hot`.
@Command(name = "hot", description = "150 typists at 4.5 keys a second in the big story.")
public final class HotBench extends ClusterBenchmark {
  enum Where {
    SCATTERED,
    TALLY
  }

  @Option(
      names = "--where",
      split = ",",
      description = "scattered, tally (all on one line), or both (the default).")
  List<Where> cases = List.of(Where.values());

  @Override
  void run(Rig rig, Figures figures) {
    for (Where where : cases) {
      Outcome outcome = Shift.run(rig, Shape.hot(where == Where.TALLY).scaled(options.scale));
      String label = where.name().toLowerCase(Locale.ROOT) + ": ";
      outcome.addWaits(figures, label, true, 20.0);
      figures.add(label + "refusals", "", outcome.refusals());
      outcome.addCosts(figures, label, null);
    }
  }
}
