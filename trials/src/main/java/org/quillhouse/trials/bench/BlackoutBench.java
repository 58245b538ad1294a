package org.quillhouse.trials.bench;

import java.util.List;
import java.util.function.ToLongFunction;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BenchOptions;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench blackout`. Every node reboots under a desk that goes on typing. All times
/// count from when the last node listens again. Unlike in [CatchUpBench], the nodes have little to
/// copy, and all the laptops to take back at once.
@Command(name = "blackout", description = "All nodes reboot, while a desk goes on typing.")
public final class BlackoutBench extends ClusterBenchmark {
  private static final int HOT_CHARACTERS = 500_000;
  private static final int CUT_AT_SECOND = 1;

  /// The typing ends about when the nodes are back.
  private static final int START_SECONDS = 3;

  @Option(names = "--one-empty", description = "A home of the big story loses its disk too.")
  boolean isOneEmpty;

  public BlackoutBench() {
    options.laptops = BenchOptions.Laptops.LIGHT;
    options.seconds = 15;
  }

  @Override
  public String checked() {
    return "Every key was saved, and every copy had the right text.";
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    if (!(testbed.cluster() instanceof LocalCluster cluster) || testbed.barrier().parts() > 1) {
      throw new BenchFailure("this benchmark runs nodes of its own, from one process");
    }
    LoadShape shape = LoadShape.desk().scaled(options.scale()).withHotCharacters(HOT_CHARACTERS);
    try (var run = new LoadRun(testbed, shape)) {
      run.arrive();
      List<Node> emptied = cluster.homes(run.hotStory(0)).subList(0, isOneEmpty ? 1 : 0);
      run.begin(options.seconds());
      run.sleepUntil(CUT_AT_SECOND);
      CatchUpBench.cutAllPower(cluster);
      emptied.forEach(cluster::wipe);
      run.sleepUntil(options.seconds() - START_SECONDS);
      CatchUpBench.startAll(cluster);
      double back = run.second();
      CatchUpBench.awaitAllInSync(cluster);
      double inSync = run.second();
      RunLatencies latencies = run.end();
      run.answerCheck().checkAll();
      measurements.add(
          "laptops' moves to another node", "", latencies.moves(_ -> true, back, Double.MAX_VALUE));
      measurements.atMost("every node is in sync", "s", inSync - back, 5.0);
      measurements.atMost(
          "the outage's keys are saved",
          "s",
          lastAfter(back, latencies, RunLatencies.Key::savedMicros),
          5.0);
      measurements.atMost(
          "and on every screen",
          "s",
          lastAfter(back, latencies, RunLatencies.Key::seenMicros),
          5.0);
    }
  }

  private static double lastAfter(
      double back, RunLatencies latencies, ToLongFunction<RunLatencies.Key> waitMicros) {
    return latencies.keys().stream()
        .filter(key -> key.second() < back)
        .mapToDouble(key -> key.second() + waitMicros.applyAsLong(key) / 1e6 - back)
        .max()
        .orElseThrow();
  }
}
