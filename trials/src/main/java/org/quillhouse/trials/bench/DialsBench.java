package org.quillhouse.trials.bench;

import java.util.List;
import org.quillhouse.trials.bench.harness.BenchOptions;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.LatencyHistogram;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.text.BigStory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench dials`: the readers of whole desks come back in the same instant, as after an
/// office's network has failed. Each needs two handshakes, its token checked, and the keys that it
/// missed. The typists go on meanwhile.
@Command(
    name = "dials",
    description =
        "Every light reader hangs up at second 5, and all dial at second 15, while the others type.")
public final class DialsBench extends ClusterBenchmark {
  private static final int AWAY_AT_SECOND = 5;
  private static final int BACK_AT_SECOND = 15;
  private static final int KILL_AT_SECOND = 16;
  private static final int RESTART_AT_SECOND = 26;

  @Option(names = "--desks", description = "How many desks, each with 2,050 readers (default: 10).")
  int desks = 10;

  @Option(
      names = "--characters",
      description = "The length of each big story (default: ${DEFAULT-VALUE}).")
  int characters = BigStory.CHARACTERS;

  @Option(
      names = "--kill",
      description = "Kills a home of the first big story from second 16 to 26. Not with --dir.")
  boolean kills;

  public DialsBench() {
    options.warmUpSeconds = 30;
    options.seconds = 45;
    options.laptops = BenchOptions.Laptops.LIGHT;
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    LoadShape shape = LoadShape.desks(desks).withHotCharacters(characters).scaled(options.scale());
    try (var run = new LoadRun(testbed, shape)) {
      run.arrive();
      run.begin(Math.max(options.seconds(), kills ? RESTART_AT_SECOND : BACK_AT_SECOND + 1));
      run.sleepUntil(AWAY_AT_SECOND);
      run.disconnectReaders();
      run.sleepUntil(BACK_AT_SECOND);
      testbed.say("the readers dial");
      var returns = run.reconnectReaders();
      if (kills && testbed.cluster() instanceof LocalCluster cluster) {
        List<Node> victim = cluster.homes(run.hotStory(0)).subList(0, 1);
        run.sleepUntil(KILL_AT_SECOND);
        cluster.kill(victim);
        run.sleepUntil(RESTART_AT_SECOND);
        victim.forEach(cluster::start);
      }
      RunLatencies latencies = run.end();
      var waits = new LatencyHistogram();
      for (long[] ofAPart : testbed.barrier().gather(returns.join(), long[].class)) {
        for (long micros : ofAPart) {
          waits.add(micros);
        }
      }
      run.answerCheck().checkAll();

      measurements.add("readers that dialled", "", (double) waits.count());
      measurements.add("a reader is live again, p50", "ms", waits.median());
      measurements.add("a reader is live again, p99", "ms", waits.p99());
      measurements.atMost("a reader is live again, worst", "ms", waits.worst(), 5_000.0);
      var before = latencies.of(key -> key.second() < BACK_AT_SECOND).saved();
      var after = latencies.of(key -> key.second() >= BACK_AT_SECOND).saved();
      measurements.add("saved p99 before", "ms", before.p99());
      measurements.add("saved p99 from then on", "ms", after.p99());
      measurements.add("saved worst from then on", "ms", after.worst());
      measurements.atMost(
          "worst wait for a save or a warning", "ms", latencies.worstAnswerMillis(), 2_000.0);
      measurements.add("refusals", "", latencies.refusals());
      latencies.addCosts(measurements, "", null);
    }
  }
}
