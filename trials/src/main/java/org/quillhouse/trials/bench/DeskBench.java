package org.quillhouse.trials.bench;

import picocli.CommandLine.Command;

/// `quillhouse bench desk`, the main job.
@Command(
    name = "desk",
    description = {
      "4,200 laptops: hot with 1,200 watchers, and 2,000 typists over 20,000 stories.",
      "The 1,350 copies of the big story need about 24 GB of heap, or several parts."
    })
public final class DeskBench extends ClusterBenchmark {
  @Override
  void run(Rig rig, Figures figures) {
    Outcome outcome = Shift.run(rig, Shape.desk().scaled(options.scale));
    outcome.addWaits(figures, "hot story: ", true, 20.0);
    outcome.addWaits(figures, "other stories: ", false, 20.0);
    figures.atMost("refusals", "", outcome.refusals(), 0.0);
    outcome.addCosts(figures, "", 512.0);
  }
}
