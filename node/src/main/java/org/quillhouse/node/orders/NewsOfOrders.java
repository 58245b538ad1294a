package org.quillhouse.node.orders;

import java.util.function.BooleanSupplier;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.feature.ClusterView;

/// Holds back a request while this node could have missed a revocation or an archiving. It waits
/// for the same news as before it takes an edit (R9).
public final class NewsOfOrders {
  private static final int PATIENCE_MILLIS = 2_000;
  private static final int MAX_POLL_MILLIS = 40;

  private NewsOfOrders() {}

  /// Throws a 503 if no news comes.
  public static void await(CoreLoop core, ClusterView node)
      throws InterruptedException, CoreBusyException {
    await(core, node, () -> !node.mayHaveLostOrders());
  }

  /// Waits only for an answer from another rack. Its clocks then have shown `Freshness` whether
  /// this machine has missed time.
  public static void awaitClocks(CoreLoop core, ClusterView node)
      throws InterruptedException, CoreBusyException {
    await(core, node, () -> true);
  }

  private static void await(CoreLoop core, ClusterView node, BooleanSupplier isEnough)
      throws InterruptedException, CoreBusyException {
    long ticket = core.ask(() -> node.news().askWithClocks());
    long deadlineMillis = core.nowMillis() + PATIENCE_MILLIS;
    int pollMillis = 1;
    while (!core.ask(() -> node.news().isProven(ticket) && isEnough.getAsBoolean())) {
      if (core.nowMillis() >= deadlineMillis) {
        throw HttpProblem.notNow("This node has no news from another rack.");
      }
      Thread.sleep(pollMillis);
      pollMillis = Math.min(2 * pollMillis, MAX_POLL_MILLIS);
    }
  }
}
