package org.quillhouse.node.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.env.LossStamp;

class AbandonedListsTest {
  private final Queue<Runnable> later = new ArrayDeque<>();
  private final List<String> tries = new ArrayList<>();

  @Test
  void aStatementInAListsLedgerHasThatListFinishedThoughItsHomesFailAtFirst() {
    var lists =
        new AbandonedLists(
            later::add,
            story -> {
              tries.add(story);
              if (tries.size() == 1) {
                throw HttpProblem.notNow("Too few homes.");
              }
            });
    String ledger = AbandonedLists.ledgerOf("leak", new LossStamp(-1, 2));

    List.of("rates", AccessRecord.copiesOf("rates"), ledger, ledger).forEach(lists::onSaved);
    while (!later.isEmpty()) {
      later.remove().run();
    }

    assertThat(tries).containsExactly("leak", "leak");
  }
}
