package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.edit.Transactions;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.TransactionAssembler;
import org.quillhouse.text.history.Version;

/// One action is applied whole or not at all, however it is cut.
class TransactionsTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 1);

  private final Replica replica = new Replica();

  @Test
  void aKeyAfterAPasteNeedsNoStamp() {
    replica.insert(ANA, 0, "Verdict: ", 0);

    assertThat(replica.insert(ANA, 9, "g", 0).stamp()).isNull();
  }

  @Test
  void noVersionThatEndsInsideAnActionCanBeRead() {
    replica.insert(ANA, 0, "He is ", 0);
    replica.insert(ANA, 6, "not guilty", 0);
    replica.insert(ANA, 16, ".", 0);
    replica.beginTransaction(7);
    replica.delete(ANA, 6, 9, 0);
    replica.insert(ANA, 6, "very", 0);
    TextSnapshot story = TextSnapshot.of(replica.history());

    var texts = new ArrayList<String>();
    for (int count = 1; count <= 24; count++) {
      story.at(Version.of(Map.of(ANA, count))).ifPresent(it -> texts.add(it.text()));
    }

    assertThat(texts)
        .containsExactly("He is ", "He is not guilty", "He is not guilty.", "He is very guilty.");
  }

  @Test
  void theSizeOfATransactionIsPartOfItsContent() {
    var checksum = new Checksum(7);

    assertThat(checksum.of(begin(3, "ab"))).isNotEqualTo(checksum.of(begin(4, "ab")));
  }

  @Test
  void aTransactionWaitsForWhatAnyPartNeedsAndIsInvalidIfAnyPartIs() {
    Edit first = begin(4, "ab");
    var cut = new Edit.Delete(ANA, 2, null, new IdRange(ANA, 0, 1), false);

    assertThat(obstacle(first, cut, after(3, null, new Id(ANA, 1)))).isNull();
    assertThat(obstacle(first, cut, after(3, null, new Id(BEN, 5))))
        .isEqualTo(new ApplyResult.Missing(new Id(BEN, 5)));
    assertThat(obstacle(first, cut, after(3, null, new Id(ANA, 2))))
        .as("its parent is a delete")
        .isInstanceOf(ApplyResult.Invalid.class);
    assertThat(obstacle(first, cut, after(3, new CausalStamp(0, List.of(), 2), new Id(ANA, 1))))
        .as("it overlaps another")
        .isInstanceOf(ApplyResult.Invalid.class);
    assertThat(obstacle(first, cut)).as("unfinished").isInstanceOf(ApplyResult.Invalid.class);
  }

  @Test
  void aTransactionIsValidExactlyIfItsEditsWouldApplyInTurn() {
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new Random(seed);
      var before = new History();
      var after = new History();
      var parts = new ArrayList<Edit>(List.of(begin(9, "ab")));
      while (parts.getLast().end() < 9) {
        int number = parts.getLast().end();
        int from = random.nextInt(number);
        var target = new IdRange(ANA, from, Math.min(number, from + random.nextInt(1, 4)));
        parts.add(
            random.nextInt(3) == 0
                ? new Edit.Delete(ANA, number, null, target, false)
                : after(number, null, new Id(ANA, from)));
      }

      assertThat(Transactions.obstacle(parts, before) == null)
          .as("seed %d", seed)
          .isEqualTo(
              parts.stream().map(after::apply).allMatch(ApplyResult.Applied.class::isInstance));
    }
  }

  @Test
  void downloadsThatOverlapAndBreakOffNeverShowPartOfAnAction() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      var source = new Replica();
      var ends = new HashSet<Id>();
      var reader = new Replica();
      var assembler = new TransactionAssembler(reader.history());
      var downloads = new Version[] {Version.EMPTY, Version.EMPTY};
      for (int turn = 0; turn < 400; turn++) {
        if (turn < 200 && random.nextInt(4) == 0) {
          ends.add(act(source, random));
        }
        int which = random.nextInt(downloads.length);
        if (random.nextInt(10) == 0) {
          Version resumed = random.nextBoolean() ? assembler.reach() : Version.EMPTY;
          downloads[which] = reader.history().version().union(resumed);
        }
        int weight = turn == 399 ? 1 << 20 : random.nextInt(1, 150);
        List<Edit> page = source.history().lacking(downloads[which], weight);
        downloads[which] = downloads[which].with(page);
        reader.history().applyPage(Batch.pack(page), 1 << 20, assembler);
        assertEndsAt(reader, ends, seed);
      }
      assertThat(reader.text()).as("seed %d", seed).isEqualTo(source.text());
      assertThat(assembler.isEmpty()).isTrue();
    }
  }

  /// Types a key, pastes, deletes, or replaces a selection. Returns the author's next step.
  private static Id act(Replica source, Random random) {
    Author author = random.nextBoolean() ? ANA : BEN;
    int from = random.nextBoolean() ? source.length() : random.nextInt(source.length() + 1);
    int deleted = random.nextBoolean() ? 0 : random.nextInt(source.length() - from + 1);
    int inserted = random.nextInt(deleted == 0 ? 1 : 0, random.nextBoolean() ? 2 : 200);
    if (deleted > 0 && inserted > 0) {
      source.beginTransaction(deleted + inserted);
    }
    if (deleted > 0) {
      source.delete(author, from, from + deleted, 0);
    }
    if (inserted > 0) {
      source.insert(author, from, HostileHistory.text(random, inserted), 0);
    }
    return new Id(author, source.history().count(author));
  }

  private static void assertEndsAt(Replica reader, Set<Id> ends, int seed) {
    reader.history().version().stream()
        .map(steps -> new Id(steps.getKey(), steps.getValue()))
        .forEach(end -> assertThat(ends.contains(end)).as("seed %d: %s", seed, end).isTrue());
  }

  private @Nullable ApplyResult obstacle(Edit... parts) {
    return Transactions.obstacle(List.of(parts), replica.history());
  }

  private static Edit begin(int steps, String text) {
    return new Edit.Insert(ANA, 0, new CausalStamp(0, List.of(), steps), null, Side.RIGHT, text);
  }

  private static Edit after(int number, @Nullable CausalStamp stamp, Id parent) {
    return new Edit.Insert(ANA, number, stamp, parent, Side.RIGHT, "x");
  }
}
