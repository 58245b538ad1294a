package org.quillhouse.node.signoff.feed;

import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.ledger.Ledgers;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireEntry;
import org.quillhouse.sync.ledger.Ledger;

/// Reads stories' ledgers as [SignOffs], and adds entries to them. Everybody in a live story asks
/// for its sign-offs after each new one, and it may have thousands, so requests share what was last
/// made of a few long ledgers. For any thread.
final class SignOffLedgers {
  private static final int MANY_ENTRIES = 32;
  private static final int MAX_KEPT = 8;

  private record Kept(long fingerprint, int earlierStatements, SignOffs signOffs) {}

  private final Ledgers ledgers;
  private final SequencedMap<String, SoftReference<Kept>> kept = new LinkedHashMap<>();

  SignOffLedgers(StatementStore store) {
    ledgers = new Ledgers(store);
  }

  SignOffs read(String story) throws InterruptedException, CoreBusyException {
    return signOffsIn(story, ledgers.read(SignOffs.storedAs(story)));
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
    return signOffsIn(
        story,
        ledgers.append(
            SignOffs.storedAs(story),
            ledger -> rule.apply(signOffsIn(story, ledger)).map(WireEntry::encode)));
  }

  /// See [Ledgers#inTurn].
  SignOffs inTurn(String story, ConcurrencyLimit.Work<SignOffs> work)
      throws InterruptedException, CoreBusyException {
    return ledgers.inTurn(SignOffs.storedAs(story), work);
  }

  private SignOffs signOffsIn(String story, Ledger ledger) {
    int earlier = ledger.otherStatements().size();
    return ledger.entries().size() + earlier < MANY_ENTRIES
        ? new SignOffs(story, ledger)
        : shared(story, ledger, earlier);
  }

  private synchronized SignOffs shared(String story, Ledger ledger, int earlier) {
    Kept found =
        Optional.ofNullable(kept.remove(story))
            .map(SoftReference::get)
            .filter(it -> it.fingerprint == ledger.fingerprint() && it.earlierStatements == earlier)
            .orElseGet(() -> new Kept(ledger.fingerprint(), earlier, new SignOffs(story, ledger)));
    kept.putLast(story, new SoftReference<>(found));
    if (kept.size() > MAX_KEPT) {
      kept.pollFirstEntry();
    }
    return found.signOffs;
  }
}
