package org.quillhouse.node.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.sync.ledger.Ledger;

class SettingEntriesTest {
  private long nonce;

  @Test
  void whatADiskBringsBackComesBeforeAllThatWasSetSinceItsLoss() {
    var lost = new ArrayList<String>();
    add(lost, Rebuilds.NONE, "provider");
    add(lost, Rebuilds.NONE, "the old URL");
    var rebuilt = new ArrayList<String>();
    add(rebuilt, 1_900_000_000, "the new URL");

    rebuilt.addAll(lost);
    add(rebuilt, Rebuilds.NONE, "after a restore");

    assertThat(SettingEntries.valuesIn(new Ledger(rebuilt)))
        .containsExactly("provider", "the old URL", "the new URL", "after a restore");
  }

  private void add(List<String> statements, long rebuild, String value) {
    var ledger = new Ledger(statements);
    statements.addAll(ledger.statementsToAdd(SettingEntries.next(ledger, rebuild, value), ++nonce));
  }
}
