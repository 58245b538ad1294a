package org.quillhouse.node.signoff.feed;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.sync.node.replica.HeapBudget;

/// Keeps what was last made of long ledgers. Everybody in a live story asks for its sign-offs after
/// each new one, and it may have thousands.
///
/// Each is a loan from the [HeapBudget], and is not kept if there is no room. Other work waits for
/// loans, so each ends by itself. For any thread.
final class SignOffsCache {
  private static final int MANY_ENTRIES = 32;

  /// Two for the statements, which may outlive their story in memory, and two for what is parsed.
  private static final int BYTES_A_WEIGHT = 4;

  private record Kept(long fingerprint, long length, SignOffs signOffs, long bytes) {}

  private final HeapBudget heapBudget;
  private final Executor later;
  private final Map<String, Kept> kept = new HashMap<>();

  /// @param later runs a task when what was just kept is to be dropped
  SignOffsCache(HeapBudget heapBudget, Executor later) {
    this.heapBudget = heapBudget;
    this.later = later;
  }

  SignOffs signOffsIn(String story, Ledger ledger) {
    return ledger.entries().size() + ledger.otherStatements().size() < MANY_ENTRIES
        ? new SignOffs(story, ledger)
        : shared(story, ledger);
  }

  private synchronized SignOffs shared(String story, Ledger ledger) {
    // A purge, or one more of an earlier release's statements, leaves the fingerprint as it was.
    long length =
        ledger.entries().stream().mapToLong(it -> it.view().length()).sum()
            + ledger.otherStatements().stream().mapToLong(String::length).sum();
    Kept found = kept.get(story);
    if (found != null && found.fingerprint == ledger.fingerprint() && found.length == length) {
      return found.signOffs;
    }
    drop(story);
    var signOffs = new SignOffs(story, ledger);
    long bytes = BYTES_A_WEIGHT * ledger.weight();
    if (heapBudget.tryBorrow(bytes)) {
      kept.put(story, new Kept(ledger.fingerprint(), length, signOffs, bytes));
      if (found == null) {
        later.execute(() -> drop(story));
      }
    }
    return signOffs;
  }

  private synchronized void drop(String story) {
    Kept dropped = kept.remove(story);
    if (dropped != null) {
      heapBudget.giveBack(dropped.bytes);
    }
  }
}
