package org.quillhouse.node.search;

import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.feature.ClusterView;

/// Holds back a search until another node's clock has shown whether this machine was suspended. An
/// index answers without any other node, on proofs that are only as good as their age.
final class ClockCheck {
  private static final int PATIENCE_MILLIS = 2_000;
  private static final int MAX_POLL_MILLIS = 32;

  private ClockCheck() {}

  /// Throws a 503 if no node answers.
  static void await(CoreLoop core, ClusterView node) throws InterruptedException {
    // The present millisecond may have begun before the suspension.
    long fromMillis = core.nowMillis() + 1;
    int pollMillis = 1;
    while (!node.freshness().isCheckedUntil(fromMillis)) {
      if (core.nowMillis() >= fromMillis + PATIENCE_MILLIS) {
        throw HttpProblem.notNow("This node cannot reach another.");
      }
      core.execute(node::checkClocks);
      pollMillis = Math.min(2 * pollMillis, MAX_POLL_MILLIS);
      Thread.sleep(pollMillis);
    }
  }
}
