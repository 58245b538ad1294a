package org.quillhouse.node.signoff.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.signoff.FakeWire;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.edit.Edit;

class SignOffsCacheTest {
  private final HeapBudget budget = new HeapBudget(512 << 20);
  private final List<Runnable> later = new ArrayList<>();
  private final SignOffsCache cache = new SignOffsCache(budget, later::add);
  private final Ledger ledger = longLedger();

  @Test
  void aLongLedgerIsSharedAndCountedUntilItIsDropped() {
    assertThat(cache.signOffsIn("live", ledger)).isSameAs(cache.signOffsIn("live", ledger));
    assertThat(budget.countedBytes()).isGreaterThan(HeapBudget.BASE_BYTES + 2 * ledger.weight());

    later.forEach(Runnable::run);

    assertThat(budget.countedBytes()).isEqualTo(HeapBudget.BASE_BYTES);
  }

  @Test
  void nothingIsKeptInAFullHeap() {
    budget.addTransit(budget.heapBytes());

    assertThat(cache.signOffsIn("live", ledger)).isNotSameAs(cache.signOffsIn("live", ledger));
  }

  private static Ledger longLedger() {
    var wire = new FakeWire();
    IntStream.range(0, 40).forEach(_ -> wire.sign(wire.release("live")));
    return new Ledger(
        wire.node().read(SignOffs.storedAs("live")).stream().map(Edit.SignOff::statement).toList());
  }
}
