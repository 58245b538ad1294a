package org.quillhouse.trials.bench.load;

import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.quillhouse.trials.bench.fixture.IndexCoverage;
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
  private final AtomicInteger failures = new AtomicInteger();
  private int polls;

  public StoryListPolls(Testbed testbed) {
    if (testbed.barrier().isLeader() && !testbed.isRelay()) {
      ClusterDirectory cluster = testbed.cluster();
      cluster.nodes().forEach(node -> IndexCoverage.awaitWholeAnswer(cluster, node));
      timer.scheduleAtFixedRate(() -> poll(cluster), 0, 1, TimeUnit.SECONDS);
    }
  }

  /// How many lists were refused, or never came.
  public int failures() {
    return failures.get();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void poll(ClusterDirectory cluster) {
    List<Node> nodes = cluster.nodes();
    cluster
        .get(nodes.get(polls++ % nodes.size()), "/api/stories")
        .thenAccept(answer -> failures.addAndGet(answer.status() == 200 ? 0 : 1));
  }
}
