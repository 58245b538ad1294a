package org.quillhouse.node.http;

import java.util.function.BooleanSupplier;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.feature.ClusterView;

/// Holds back a request until other nodes' clocks have been read, since this machine may have been
/// suspended. Each wait throws a 503 if no node answers. For requests' threads.
public final class ClockCheck {
  private static final int PATIENCE_MILLIS = 2_000;
  private static final int MAX_POLL_MILLIS = 32;

  private ClockCheck() {}

  /// Waits until any suspension up to now is known. An index answers without any other node, on
  /// proofs that are only as good as their age.
  public static void await(CoreLoop core, ClusterView node) throws InterruptedException {
    // The present millisecond may have begun before the suspension.
    long fromMillis = core.nowMillis() + 1;
    checkUntil(() -> node.freshness().isCheckedUntil(fromMillis), core, node);
  }

  /// Waits until the cluster's time rests on more than this node's clock, and allows for every
  /// suspension of which there is a sign. That is usually no wait at all.
  public static void awaitClusterTime(CoreLoop core, ClusterView node) throws InterruptedException {
    long fromMillis = node.freshness().awakeSinceMillis();
    checkUntil(() -> node.clusterTime().isReadSince(fromMillis), core, node);
  }

  private static void checkUntil(BooleanSupplier isDone, CoreLoop core, ClusterView node)
      throws InterruptedException {
    long deadlineMillis = core.nowMillis() + PATIENCE_MILLIS;
    int pollMillis = 1;
    while (!isDone.getAsBoolean()) {
      if (core.nowMillis() > deadlineMillis) {
        throw HttpProblem.notNow("This node cannot reach another.");
      }
      core.execute(node::checkClocks);
      pollMillis = Math.min(2 * pollMillis, MAX_POLL_MILLIS);
      Thread.sleep(pollMillis);
    }
  }
}
