package org.quillhouse.node.orders;

import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.feature.ClusterView;

/// Holds back a request while this node could have missed a revocation or an archiving. It waits
/// for the same news as before it takes an edit (R9).
public final class NewsOfOrders {
  private static final int PATIENCE_MILLIS = 2_000;
  private static final int POLL_MILLIS = 40;

  private NewsOfOrders() {}

  /// Throws a 503 if no news comes.
  public static void await(CoreLoop core, ClusterView node)
      throws InterruptedException, CoreBusyException {
    long sinceMillis = node.freshness().since(Authenticator.MAX_NEWS_AGE_MILLIS);
    long deadlineMillis = core.nowMillis() + PATIENCE_MILLIS;
    while (!core.ask(() -> node.hasNewsAsOf(sinceMillis))) {
      if (core.nowMillis() >= deadlineMillis) {
        throw HttpProblem.notNow("This node has no news from another rack.");
      }
      Thread.sleep(POLL_MILLIS);
    }
  }
}
