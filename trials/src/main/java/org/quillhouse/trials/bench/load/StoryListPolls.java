package org.quillhouse.trials.bench.load;

import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.config.Json;
import org.quillhouse.trials.bench.fixture.IndexCoverage;
import org.quillhouse.trials.bench.harness.LatencyHistogram;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// Keeps search awake during a run, as a newsroom does. An indexer that nobody asks does almost
/// nothing, so a run without this would leave out its cost.
///
/// The leading part searches through every node, and then asks one node after another for the story
/// list, once a second. The relay has no search.
public final class StoryListPolls implements AutoCloseable {
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private int failures;
  private int partial;
  private final LatencyHistogram times = new LatencyHistogram();
  private int polls;

  public StoryListPolls(Testbed testbed) {
    if (testbed.barrier().isLeader() && !testbed.isRelay()) {
      ClusterDirectory cluster = testbed.cluster();
      cluster.nodes().forEach(node -> IndexCoverage.awaitWholeAnswer(cluster, node));
      timer.scheduleAtFixedRate(() -> poll(cluster), 0, 1, TimeUnit.SECONDS);
    }
  }

  /// Adds how the lists fared, those of the warm-up included. Cheap keys must not cost answers.
  public synchronized void addTo(Measurements measurements, String label) {
    measurements.add(label + "story lists that failed", "", failures);
    measurements.add(label + "story lists that were partial", "", partial);
    measurements.add(label + "story list p50", "ms", times.median());
    measurements.add(label + "story list p99", "ms", times.p99());
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void poll(ClusterDirectory cluster) {
    List<Node> nodes = cluster.nodes();
    long askedNanos = System.nanoTime();
    cluster
        .get(nodes.get(polls++ % nodes.size()), "/api/stories")
        .thenAccept(answer -> onAnswer(answer, System.nanoTime() - askedNanos));
  }

  private synchronized void onAnswer(ClusterDirectory.Answer answer, long tookNanos) {
    times.add(tookNanos / 1000);
    if (answer.status() != 200) {
      failures++;
    } else if (Json.MAPPER.readTree(answer.body()).get("partial").asBoolean()) {
      partial++;
    }
  }
}
