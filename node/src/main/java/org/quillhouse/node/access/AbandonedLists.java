package org.quillhouse.node.access;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.env.LossStamp;

/// Has a list's change finished if its node fails after offering it to the ledger. Otherwise it
/// would take effect only when somebody next tries to change that list, perhaps days later.
///
/// Every node that has the ledger in memory does this, since finishing twice does no harm. No
/// answer depends on it. Any thread may call it.
final class AbandonedLists {
  /// A request that is alive has nearly always finished by then.
  static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final String LEDGER = "access-changes";
  private static final String PREFIX = Names.INTERNAL + LEDGER;

  interface Finisher {
    /// @throws HttpProblem if it is to be tried again
    void finish(String story) throws InterruptedException, CoreBusyException;
  }

  private final Set<String> due = ConcurrentHashMap.newKeySet();
  private final Executor later;
  private final Finisher finisher;

  /// @param later runs a task that blocks, after the [#PATIENCE]
  AbandonedLists(Executor later, Finisher finisher) {
    this.later = later;
    this.finisher = finisher;
  }

  /// Each loss begins a new ledger, so nothing that was chosen before it is finished (R21).
  static String ledgerOf(String story, LossStamp loss) {
    return Names.attachedTo(story, "%s.%x.%x".formatted(LEDGER, loss.restore(), loss.rebuild()));
  }

  /// Costs a keystroke one comparison.
  void onSaved(String id) {
    if (id.startsWith(PREFIX)) {
      lookLater(Names.placedWith(id));
    }
  }

  private void lookLater(String story) {
    if (due.add(story)) {
      later.execute(() -> finish(story));
    }
  }

  private void finish(String story) {
    due.remove(story);
    try {
      finisher.finish(story);
    } catch (HttpProblem | CoreBusyException _) {
      lookLater(story);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
