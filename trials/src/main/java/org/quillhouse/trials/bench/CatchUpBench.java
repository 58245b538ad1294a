package org.quillhouse.trials.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BenchOptions;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench catch-up`. Three nodes stand for one triple of thirty. In each run one of them
/// is away while people type and begin new stories, and is timed from when it is back. All those
/// stories are still in use, unlike those of [RefillBench].
@Command(name = "catch-up", description = "A node returns, and has missed edits in 2,000 stories.")
public final class CatchUpBench extends ClusterBenchmark {
  private static final int TYPISTS = 420;
  private static final int STORIES_A_WRITER = 100;
  private static final int PATIENCE_SECONDS = 120;
  private static final int POLL_MILLIS = 100;
  private static final int TEXTS_POLLED = 50;

  /// How the node is away.
  enum Fault {
    PAUSE,
    RESTART,
    EMPTY,
    /// It misses nothing, but then all three reboot, with a log for each story.
    BLACKOUT
  }

  @Option(names = "--stories", description = "How many are begun meanwhile (default: 2,000).")
  int count = 2_000;

  @Option(
      names = "--faults",
      split = ",",
      description = "Some of ${COMPLETION-CANDIDATES} (default: all).")
  List<Fault> faults = List.of(Fault.values());

  public CatchUpBench() {
    options.nodes = Placement.HOMES;
    options.laptops = BenchOptions.Laptops.LIGHT;
    options.seconds = 15;
  }

  @Override
  public String checked() {
    return "The returned node's disk had every story's text, and nothing saved was lost.";
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    if (!(testbed.cluster() instanceof LocalCluster cluster)
        || options.nodes() != Placement.HOMES
        || testbed.barrier().parts() > 1) {
      throw new BenchFailure("this benchmark runs three nodes of its own, from one process");
    }
    faults.forEach(fault -> run(testbed, cluster, fault, measurements));
  }

  private void run(Testbed testbed, LocalCluster cluster, Fault fault, Measurements measurements) {
    Node away = cluster.nodes().getLast();
    try (var run = new LoadRun(testbed, LoadShape.rivalsDesk(options.scaled(TYPISTS)))) {
      List<String> ids =
          IntStream.range(0, count).mapToObj(i -> testbed.story("new-" + i)).toList();
      run.arrive();
      // The count begins anew with each start.
      double loadedBefore =
          fault == Fault.PAUSE ? cluster.metric(away, "quillhouse_stories_repaired_total") : 0;
      run.begin(options.seconds());
      takeAway(cluster, away, fault);
      write(testbed, ids);
      if (fault == Fault.PAUSE) {
        cluster.resume(away);
      } else if (fault == Fault.BLACKOUT) {
        cutAllPower(cluster);
        startAll(cluster);
      } else {
        cluster.start(away);
        cluster.awaitListening(away);
      }
      double from = run.second();
      Instant back = Instant.now();
      awaitAllInSync(cluster);
      Instant inSync = Instant.now();
      for (String id : ids.subList(Math.max(0, count - TEXTS_POLLED), count)) {
        BoundedWaits.until(
            () -> hasText(cluster, away, id), PATIENCE_SECONDS, "the node has not caught up");
      }
      double to = run.second();
      RunLatencies latencies = run.end();
      run.answerCheck().checkAll();
      Instant caughtUp =
          Stream.concat(
                  Stream.of(inSync), ids.parallelStream().map(id -> rightSince(cluster, away, id)))
              .max(Comparator.naturalOrder())
              .orElseThrow();
      String name = fault.name().toLowerCase(Locale.ROOT);
      measurements.atMost(
          name + ": caught up", "s", Duration.between(back, caughtUp).toMillis() / 1e3, 1.5);
      measurements.atMost(name + ": and has answered 50 reads", "s", to - from, 5.0);
      measurements.add(
          name + ": stories loaded to catch up",
          "stories",
          cluster.metric(away, "quillhouse_stories_repaired_total") - loadedBefore);
      measurements.add(
          name + ": saved p99 meanwhile",
          "ms",
          latencies.of(key -> from <= key.second() && key.second() < to).saved().p99());
    }
  }

  private static void takeAway(LocalCluster cluster, Node node, Fault fault) {
    if (fault == Fault.PAUSE) {
      cluster.pause(node);
    } else if (fault != Fault.BLACKOUT) {
      cluster.kill(node);
    }
    if (fault == Fault.EMPTY) {
      cluster.wipe(node);
    }
  }

  /// Kills every node, and has its next start count as one after a reboot.
  static void cutAllPower(LocalCluster cluster) {
    cluster.kill(cluster.nodes());
    for (Node node : cluster.nodes()) {
      DataFolder.prepare(NodeConfig.read(node.config()), List.of(DiskLayout.unverifiedFolder()));
    }
  }

  static void startAll(LocalCluster cluster) {
    cluster.nodes().forEach(cluster::start);
    cluster.nodes().forEach(cluster::awaitListening);
  }

  /// Each story's text is its id.
  private static void write(Testbed testbed, List<String> ids) {
    var writers = new ArrayList<Laptop>();
    var opening = new ArrayList<CompletableFuture<Story>>();
    for (String id : ids) {
      if (opening.size() % STORIES_A_WRITER == 0) {
        String user = "writer" + writers.size();
        writers.add(testbed.start(user, writers.size() % 2, new LaptopListener() {}).join());
      }
      opening.add(writers.getLast().open(id));
    }
    List<Story> stories = opening.stream().map(CompletableFuture::join).toList();
    stories.forEach(story -> story.insert(0, story.id()));
    BoundedWaits.until(
        () -> stories.stream().allMatch(story -> story.unsaved() == 0),
        PATIENCE_SECONDS,
        "the new stories are not saved");
    writers.stream().map(Laptop::stop).toList().forEach(CompletableFuture::join);
  }

  private static boolean hasText(LocalCluster cluster, Node node, String id) {
    return cluster.localText(node, id).body().equals(id);
  }

  /// By the node's own account, which is never too early. Reading every story would take longer
  /// than copying it did.
  private static Instant rightSince(LocalCluster cluster, Node node, String id) {
    ClusterDirectory.Answer copy = cluster.localText(node, id);
    if (!copy.body().equals(id)) {
      throw new BenchFailure("the node's disk lacks a story");
    }
    return Instant.parse(copy.headers().firstValue("Unchanged-Since").orElseThrow());
  }

  static void awaitAllInSync(LocalCluster cluster) {
    BoundedWaits.until(
        () -> {
          BoundedWaits.sleepMillis(POLL_MILLIS);
          return cluster.nodes().reversed().stream().allMatch(it -> isInSync(cluster, it));
        },
        PATIENCE_SECONDS,
        "a node is not in sync");
  }

  private static boolean isInSync(LocalCluster cluster, Node node) {
    String metrics = cluster.get(node, "/metrics").join().body();
    double homeOf = ClusterDirectory.sumOf(metrics, "quillhouse_shards_home");
    return homeOf > 0
        && ClusterDirectory.sumOf(metrics, "quillhouse_shards_vouched") == homeOf
        && ClusterDirectory.sumOf(metrics, "quillhouse_repairs_waiting") == 0;
  }
}
