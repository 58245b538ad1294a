package org.quillhouse.node.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

class LedgersTest {
  private static final String STORY = "_ledger";

  private final List<Edit.SignOff> saved = new ArrayList<>();
  private int room = Integer.MAX_VALUE;
  private final Ledgers ledgers =
      new Ledgers(
          new StatementStore() {
            @Override
            public List<Edit.SignOff> read(String story) {
              return List.copyOf(saved);
            }

            @Override
            public void enterAll(String story, List<String> statements) {
              for (String statement : statements) {
                if (saved.size() == room) {
                  throw CoreStatementStore.mayBeSaved();
                }
                var author = new Author(StatementLog.USER, saved.size());
                saved.add(new Edit.SignOff(author, 0, null, statement));
              }
            }
          });

  @Test
  void anEntryIsAddedOnlyAfterTheOneThatItNames() throws InterruptedException, CoreBusyException {
    assertThat(ledgers.appendAfter(STORY, Optional.empty(), "bob")).isTrue();
    assertThat(ledgers.appendAfter(STORY, Optional.empty(), "carol")).isFalse();
    assertThat(ledgers.appendAfter(STORY, Optional.of("bob"), "dan")).isTrue();

    assertThat(ledgers.read(STORY).entries())
        .map(Ledger.Entry::value)
        .containsExactly("bob", "dan");
  }

  @Test
  void anEntryWhoseCallerDiedAfterItsOfferIsFinishedOnce()
      throws InterruptedException, CoreBusyException {
    room = 2;
    assertThatThrownBy(() -> ledgers.appendAfter(STORY, Optional.empty(), "bob"))
        .isInstanceOf(HttpProblem.class);
    room = Integer.MAX_VALUE;
    assertThat(ledgers.read(STORY).entries()).isEmpty();

    ledgers.finish(STORY);

    assertThat(ledgers.finish(STORY).entries()).map(Ledger.Entry::value).containsExactly("bob");
  }
}
