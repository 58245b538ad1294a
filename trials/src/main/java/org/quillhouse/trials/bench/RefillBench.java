package org.quillhouse.trials.bench;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.trials.bench.fixture.IndexCoverage;
import org.quillhouse.trials.bench.fixture.TypedStories;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BenchOptions;
import org.quillhouse.trials.bench.harness.BoundedWaits;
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

/// `quillhouse bench refill`. Three nodes stand for one triple of thirty. In each run one of them
/// loses its disk while people type, and is timed from when it listens again.
@Command(
    name = "refill",
    description = "An empty disk gets a year's stories, while 420 people type.")
public final class RefillBench extends ClusterBenchmark {
  private static final int TYPISTS = 420;
  private static final int CALM_SECONDS = 8;
  private static final int PATIENCE_SECONDS = 3_600;
  private static final int POLL_MILLIS = 100;
  private static final int TEXTS_CHECKED = 200;
  private static final int STORIES_OF_A_DAY = 20_000;

  @Option(names = "--stories", description = "How many are on each disk (default: 700,000).")
  int count = 700_000;

  @SuppressWarnings("NullAway.Init")
  private TypedStories stories;

  private Map<String, Long> digests = Map.of();

  public RefillBench() {
    options.nodes = Placement.HOMES;
    options.laptops = BenchOptions.Laptops.LIGHT;
  }

  @Override
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    if (options.dir != null
        || options.nodes() != Placement.HOMES
        || barrier.parts() > 1
        || count < 1) {
      throw new BenchFailure(
          "this benchmark puts stories on three nodes of its own, from one process");
    }
    stories = new TypedStories(count, options.seed());
    return onCluster(
        barrier,
        options.nodes(),
        testbed -> {
          digests = stories.fill(testbed);
          return repeat(testbed);
        });
  }

  @Override
  public String checked() {
    return "The refilled disk had every story's digest, the texts that were read from it were right, and nothing saved was lost.";
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    var cluster = (LocalCluster) testbed.cluster();
    Node emptied = cluster.nodes().getLast();
    List<Node> sources = cluster.nodes().subList(0, 2);
    try (var run = new LoadRun(testbed, LoadShape.rivalsDesk(options.scaled(TYPISTS)))) {
      run.arrive();
      run.begin(CALM_SECONDS + options.seconds());
      run.sleepUntil(CALM_SECONDS);
      cluster.kill(emptied);
      cluster.wipe(emptied);
      cluster.start(emptied);
      cluster.awaitListening(emptied);
      double from = run.second();
      double sourcesCpuSeconds = -cpuSeconds(cluster, sources);
      await(() -> isInSync(cluster, emptied), "the disk is not refilled");
      double to = run.second();
      sourcesCpuSeconds += cpuSeconds(cluster, sources);
      double refillCpuSeconds = cpuSeconds(cluster, List.of(emptied));
      testbed.say("refilled");
      IndexCoverage.awaitWhole(cluster, List.of(emptied));
      double indexed = run.second();
      double indexCpuSeconds = cpuSeconds(cluster, List.of(emptied)) - refillCpuSeconds;
      RunLatencies latencies = run.end();
      run.answerCheck().checkAll();

      measurements.add("stories", "", count);
      measurements.atMost("refilled", "s", to - from, count <= STORIES_OF_A_DAY ? 2.0 : 20.0);
      measurements.atMost("refilled and indexed", "s", indexed - from, 60.0);
      measurements.add("CPU of the refilled node, with its start", "s", refillCpuSeconds);
      measurements.add("CPU of both sources, with their keys", "s", sourcesCpuSeconds);
      measurements.add("CPU of the refilled node to index", "s", indexCpuSeconds);
      // A key that is due just before the kill may be held up by it.
      double calmMillis = savedP99(latencies, 0, CALM_SECONDS - 0.5);
      measurements.add("saved p99 in calm", "ms", calmMillis);
      measurements.atMost(
          "saved p99 above calm, refilling", "ms", savedP99(latencies, from, to) - calmMillis, 5.0);
      measurements.add(
          "saved p99 above calm, until indexed",
          "ms",
          savedP99(latencies, from, indexed) - calmMillis);
      latencies.addCosts(measurements, "", null);
    }
    checkDisk(testbed, cluster, emptied);
  }

  private void checkDisk(Testbed testbed, LocalCluster cluster, Node node) {
    for (int index : testbed.random("texts").ints(TEXTS_CHECKED, 0, count).toArray()) {
      if (!cluster.localText(node, stories.id(index)).body().equals(stories.story(index).text())) {
        throw new BenchFailure("the refilled disk has another text of " + stories.id(index));
      }
    }
    cluster.kill(node);
    Map<String, Long> found =
        DataFolder.inspect(node.data(), DiskLayout.allDigestsPrefix(), DiskLayout::digests)
            .orElseThrow();
    if (!found.entrySet().containsAll(digests.entrySet())) {
      throw new BenchFailure("the refilled disk lacks stories");
    }
    cluster.start(node);
    cluster.awaitReady();
    IndexCoverage.awaitWhole(cluster, List.of(node));
  }

  private static boolean isInSync(LocalCluster cluster, Node node) {
    return cluster.metric(node, "quillhouse_shards_vouched") == Shards.DEFAULT.count();
  }

  private static void await(BooleanSupplier holds, String otherwise) {
    BoundedWaits.until(
        () -> {
          BoundedWaits.sleepMillis(POLL_MILLIS);
          return holds.getAsBoolean();
        },
        PATIENCE_SECONDS,
        otherwise);
  }

  private static double cpuSeconds(LocalCluster cluster, List<Node> nodes) {
    return nodes.stream()
            .mapToDouble(node -> cluster.metric(node, "process_cpu_time_ns_total"))
            .sum()
        / 1e9;
  }

  private static double savedP99(RunLatencies latencies, double from, double to) {
    return latencies.of(key -> from <= key.second() && key.second() < to).saved().p99();
  }
}
