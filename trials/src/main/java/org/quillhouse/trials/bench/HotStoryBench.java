package org.quillhouse.trials.bench;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.load.RunLatencies.Targets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench hot`: save and delivery latency with 150 typists in one story.
@Command(name = "hot", description = "150 typists at 6 keys a second in the big story.")
public final class HotStoryBench extends ClusterBenchmark {
  enum Where {
    SCATTERED,
    TALLY
  }

  @Option(
      names = "--where",
      split = ",",
      description = "scattered, tally (all on one line), or both (the default).")
  List<Where> cases = List.of(Where.values());

  @Option(
      names = "--rival",
      paramLabel = "MS",
      description = "Hocuspocus's seen p99 on this machine. The target is half of it.")
  @Nullable Double rivalMillis;

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    for (Where where : cases) {
      RunLatencies latencies =
          LoadRun.run(testbed, LoadShape.rivalsHot(where == Where.TALLY).scaled(options.scale()));
      String label = where.name().toLowerCase(Locale.ROOT) + ": ";
      latencies.addAgainst(
          measurements,
          label,
          true,
          new Targets(null, null, rivalMillis == null ? null : rivalMillis / 2));
      measurements.add(label + "refusals", "", latencies.refusals());
      latencies.addCosts(measurements, label, null);
    }
  }
}
