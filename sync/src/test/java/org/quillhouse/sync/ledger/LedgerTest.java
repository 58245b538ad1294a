package org.quillhouse.sync.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.ledger.LedgerAppend.Step;

/// The simulator races appends under faults. These are the cases that it does not reach, most of
/// them after a loss of saved statements.
class LedgerTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> saved = new ArrayList<>();
  private long nowMillis;

  @Test
  void anOfferWhoseNodeDiedIsChosenBeforeTheNextValue() {
    LedgerAppend dead = appendOf("a");
    step(dead);
    step(dead);
    assertThat(values()).isEmpty();

    append("b");

    assertThat(values()).containsExactly("a", "b");
  }

  @Test
  void aReadThatShowsAGapIsNotActedOn() {
    append("a");
    append("b");
    var torn = new Ledger(saved.subList(3, 6));

    assertThat(appendOf("b").next(torn, 0)).isEqualTo(new Step.Pause(0));
  }

  @Test
  void aLedgerThatLostAnEntryTakesMore() {
    append("a");
    append("b");
    saved.subList(0, 3).clear();

    append("c");

    assertThat(values()).containsExactly("b", "c");
  }

  @Test
  void aReturnedDiskAddsItsEntriesAndTheLedgerTakesMore() {
    append("a");
    append("lost");
    List<String> away = takeAwayAllBut(3);
    append("b");
    saved.addAll(away);

    append("c");

    assertThat(values()).containsExactlyInAnyOrder("a", "lost", "b", "c").endsWith("c");
  }

  @Test
  void aReturnedOfferIsNotChosenAfterEntriesThatItWasNotMadeFrom() {
    append("lost");
    LedgerAppend dead = appendOf("made from lost");
    step(dead);
    step(dead);
    List<String> away = takeAwayAllBut(0);
    append("a");
    saved.addAll(away);

    append("b");

    assertThat(values()).containsExactlyInAnyOrder("lost", "a", "b");
  }

  @Test
  void otherStatementsAreKeptApartAndEntriesCanBeAddedOffline() {
    saved.add("{}");
    append("a");
    saved.addAll(new Ledger(saved).statementsToAdd("b", 7));

    assertThat(new Ledger(saved).otherStatements()).containsExactly("{}");
    assertThat(new Ledger(saved).last()).contains("b");
    assertThat(appendOf("b").next(new Ledger(saved), 0)).isEqualTo(new Step.Done());
  }

  private List<String> takeAwayAllBut(int kept) {
    var away = List.copyOf(saved.subList(kept, saved.size()));
    saved.removeAll(away);
    return away;
  }

  private LedgerAppend appendOf(String value) {
    return new LedgerAppend(
        ledger -> Optional.of(value).filter(_ -> !valuesIn(ledger).contains(value)), random);
  }

  private void append(String value) {
    LedgerAppend append = appendOf(value);
    while (step(append)) {
      assertThat(nowMillis++).isLessThan(10_000);
    }
  }

  private boolean step(LedgerAppend append) {
    Step step = append.next(new Ledger(saved), nowMillis);
    switch (step) {
      case Step.Write(String statement) -> saved.add(statement);
      case Step.Pause(int millis) -> nowMillis += millis;
      case Step.Done() -> {}
    }
    return !(step instanceof Step.Done);
  }

  private List<String> values() {
    return valuesIn(new Ledger(saved));
  }

  private static List<String> valuesIn(Ledger ledger) {
    return ledger.entries().stream().map(Ledger.Entry::value).toList();
  }
}
