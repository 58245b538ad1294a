package org.quillhouse.trials.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.trials.bench.fixture.IndexCoverage;
import org.quillhouse.trials.bench.fixture.TypedStories;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench backup`. Three nodes stand for one triple of thirty. Each run backs them up
/// with the real command, and restores the file into a new cluster.
@Command(name = "backup", description = "A year's stories are backed up, and restored.")
public final class BackupBench extends ClusterBenchmark {
  private static final int TEXTS_CHECKED = 200;

  @Option(names = "--stories", description = "How many there are (default: 700,000).")
  int count = 700_000;

  @SuppressWarnings("NullAway.Init")
  private TypedStories stories;

  public BackupBench() {
    options.nodes = Placement.HOMES;
  }

  @Override
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    if (options.dir != null
        || options.nodes() != Placement.HOMES
        || barrier.parts() > 1
        || count < 1) {
      throw new BenchFailure("this benchmark backs up three nodes of its own, from one process");
    }
    stories = new TypedStories(count, options.seed());
    return onCluster(
        barrier,
        options.nodes(),
        testbed -> {
          stories.fill(testbed);
          return repeat(testbed);
        });
  }

  @Override
  public String checked() {
    return "A restored disk had every story, and the texts that were read were right.";
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    Path dir = testbed.cluster().dir();
    Path file = dir.resolve("desk.backup");
    long beganNanos = System.nanoTime();
    command("backup", file.toString(), "--dir=" + dir);
    measurements.add("stories", "", count);
    measurements.atMost("backed up", "s", secondsSince(beganNanos), 20.0);
    measurements.add("file", "MB", file.toFile().length() / 1e6);
    try (LocalCluster nodes = LocalCluster.of(Placement.HOMES).tls().init()) {
      beganNanos = System.nanoTime();
      command("restore", file.toString(), "--dir=" + nodes.dir());
      measurements.add("restored", "s", secondsSince(beganNanos));
      nodes.nodes().forEach(nodes::start);
      // The restore has drawn a new secret.
      try (var restored = new ClusterDirectory(nodes.dir())) {
        restored.awaitReady();
        measurements.add("restored and ready", "s", secondsSince(beganNanos));
        IndexCoverage.awaitWholeAnswer(restored);
        measurements.atMost("restored, with a whole search", "s", secondsSince(beganNanos), 60.0);
        IndexCoverage.awaitWhole(restored, restored.nodes());
        measurements.atMost("restored, with every index", "s", secondsSince(beganNanos), 60.0);
        Node node = nodes.nodes().getLast();
        for (int index : testbed.random("texts").ints(TEXTS_CHECKED, 0, count).toArray()) {
          if (!restored.text(node, stories.id(index)).body().equals(stories.story(index).text())) {
            throw new BenchFailure("the restored cluster has another text of " + stories.id(index));
          }
        }
        nodes.kill(node);
        Map<String, Long> found =
            DataFolder.inspect(node.data(), DiskLayout.allDigestsPrefix(), DiskLayout::digests)
                .orElseThrow();
        if (!IntStream.range(0, count).mapToObj(stories::id).allMatch(found::containsKey)) {
          throw new BenchFailure("the restored disk lacks stories");
        }
      }
    }
  }

  /// With the JVM options that an operator gets.
  private static void command(String... arguments) {
    Launcher.run(Launcher.quillhouse(List.of(), List.of(arguments))).orThrow();
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
