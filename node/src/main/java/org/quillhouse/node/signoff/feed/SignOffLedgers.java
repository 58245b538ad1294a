package org.quillhouse.node.signoff.feed;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.ledger.Ledgers;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireEntry;

/// Reads stories' ledgers as [SignOffs], and adds entries to them. For any thread.
final class SignOffLedgers {
  private static final int KEPT_SECONDS = 2;

  private final Ledgers ledgers;
  private final SignOffsCache cache;

  SignOffLedgers(SignOffStore store) {
    ledgers = new Ledgers(store);
    cache =
        new SignOffsCache(
            store.heapBudget(), CompletableFuture.delayedExecutor(KEPT_SECONDS, TimeUnit.SECONDS));
  }

  SignOffs read(String story) throws InterruptedException, CoreBusyException {
    return cache.signOffsIn(story, ledgers.read(SignOffs.storedAs(story)));
  }

  /// Adds the entries that `rule` gives, until it gives none.
  ///
  /// @param known the ledger as it was last read. If that needs nothing, it is the answer.
  SignOffs append(SignOffs known, Function<SignOffs, Optional<WireEntry>> rule)
      throws InterruptedException, CoreBusyException {
    if (rule.apply(known).isEmpty()) {
      return known;
    }
    String story = known.story();
    return cache.signOffsIn(
        story,
        ledgers.append(
            SignOffs.storedAs(story),
            ledger -> rule.apply(cache.signOffsIn(story, ledger)).map(WireEntry::encode)));
  }

  /// See [Ledgers#inTurn].
  SignOffs inTurn(String story, ConcurrencyLimit.Work<SignOffs> work)
      throws InterruptedException, CoreBusyException {
    return ledgers.inTurn(SignOffs.storedAs(story), work);
  }
}
