package org.quillhouse.trials.bench;

import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.HardwareBaseline;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.load.RunLatencies.Targets;
import picocli.CommandLine.Command;

/// `quillhouse bench desk`: save and delivery latency under the agency's usual full load.
@Command(
    name = "desk",
    description = {
      "4,200 laptops: hot with 1,200 watchers, and 2,000 typists over 20,000 stories.",
      "The 1,350 copies of the big story need about 24 GB of heap, or several parts."
    })
public final class DeskBench extends ClusterBenchmark {
  @Override
  public void run(Testbed testbed, Measurements measurements) {
    RunLatencies latencies = LoadRun.run(testbed, LoadShape.desk().scaled(options.scale()));
    HardwareBaseline floor = latencies.baseline();
    double savedP99 = Math.max(10, 2 * floor.save().p99());
    double seenP99 = floor.seenP99Target(20, 8);
    latencies.addAgainst(
        measurements,
        "hot story: ",
        true,
        new Targets(savedP99, 5 * floor.save().median(), seenP99));
    latencies.addAgainst(
        measurements, "other stories: ", false, new Targets(savedP99, null, seenP99));
    measurements.atMost("refusals", "", latencies.refusals(), 0.0);
    latencies.addCosts(measurements, "", 512.0);
  }
}
