package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.TableCrossings.Check;
import org.quillhouse.text.TableCrossings.Unsettled;
import org.quillhouse.text.TableDesk.Splice;
import org.quillhouse.text.TableDesk.Writer;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.IdRange;

class TableCrossingsTest {
  private static final Author EVE = new Author("eve", 2);

  private final List<Check> checks = new ArrayList<>();

  @Test
  void everyWrongTableIsRefusedUntilOneCheckAndAgainAfterAnotherCrossing() {
    var merges = new AtomicInteger();
    var wrong = new AtomicInteger();
    var needless = new AtomicInteger();
    Seeds.forEach(
        3_000,
        random -> {
          var desk = new TableDesk(random, "ana", "ben", "cy", "dee");
          checks.clear();
          for (int round = 0; round < 4 && desk.beginRound(); round++) {
            List<Writer> writers = new ArrayList<>(desk.writers.subList(0, 3));
            Collections.shuffle(writers, random);
            for (Writer writer : writers.subList(0, 2 + random.nextInt(2))) {
              for (int left = random.nextInt(2); left >= 0; left--) {
                writer.act();
              }
            }
            desk.merge();
            merges.incrementAndGet();
            if (desk.isWrong()) {
              wrong.incrementAndGet();
              refusesUntilChecked(desk, random);
              return;
            }
            needless.addAndGet(check(desk.writers.getFirst().replica) ? 1 : 0);
          }
        });
    System.out.printf("%s merges, %s wrong, %s right but refused%n", merges, wrong, needless);
    assertThat(wrong.get()).isPositive();
  }

  private void refusesUntilChecked(TableDesk desk, Random random) {
    Writer dee = desk.writers.getLast();
    String merged = dee.replica.text();
    assertThat(refused(dee.replica)).as(merged).isNotEmpty();
    int at = merged.indexOf('\n', random.nextInt(merged.lastIndexOf('\n')));
    dee.edit(List.of(new Splice(at, at, random.nextBoolean() ? "\n\t\t" : "\t")));
    desk.merge();
    assertThat(refused(dee.replica)).as(dee.replica.text()).isNotEmpty();
    assertThat(refused(desk.writers.getFirst().replica)).isEqualTo(refused(dee.replica));

    check(dee.replica);
    assertThat(refused(dee.replica)).isEmpty();

    int tab = dee.replica.text().indexOf('\t');
    desk.writers.subList(0, 2).forEach(it -> it.edit(List.of(new Splice(tab, tab, "7"))));
    desk.merge();
    assertThat(refused(dee.replica)).isNotEmpty();
  }

  @Test
  void writersWhoTakeTurnsAreNeverRefused() {
    Seeds.forEach(
        500,
        random -> {
          var desk = new TableDesk(random, "ana", "ben", "cy", "dee");
          for (int turn = 0; turn < 20 && desk.beginRound(); turn++) {
            desk.writers.get(random.nextInt(4)).act();
            desk.merge();
            assertThat(desk.isWrong()).isFalse();
            assertThat(refused(desk.writers.getFirst().replica)).isEmpty();
          }
        });
  }

  @Test
  void editsOfDifferentRowsOrOfProseDoNotCross() {
    Replica story =
        merged("Top\nA\tB\na\t1\nb\t2\nEnd", new int[] {0, 11, 19}, new int[] {0, 15, 19});

    assertThat(refused(story)).isEmpty();
  }

  @Test
  void aChangeOfAHeadingCrossesAFigureInAnyRow() {
    assertThat(refused(merged("A\tB\na\t1\nb\t2", new int[] {3}, new int[] {11}))).isNotEmpty();
  }

  @Test
  void oneChangeOfSeveralRowsCrossesANewRow() {
    var ana = new Replica();
    var ben = new Replica();
    ben.apply(ana.insert(EVE, 0, "Title\t\nA\tB\na\t1", 0));
    ana.beginTransaction(2);
    ana.insert(keyOf("ana").author(), 13, "7", 0);
    ana.insert(keyOf("ana").author(), 9, "C", 0);

    ana.apply(ben.insert(keyOf("ben").author(), 14, "\nb\t2", 0));

    assertThat(refused(ana)).isNotEmpty();
  }

  @Test
  void aDigitThatLandsBeyondSeveralNewParagraphsIsFound() {
    for (int edge : new int[] {4, 11}) {
      var ana = new Replica();
      var ben = new Replica();
      ben.apply(ana.insert(EVE, 0, "Top\nA\tB\na\t1\nEnd", 0));
      // The names decide the tie, so that the digit lands on the far side.
      var writer = new Author(edge == 4 ? "cy" : "ana", 1);
      ana.insert(writer, edge, edge == 4 ? "x\ny\nz\n" : "\nx\ny\nz", 0);

      ana.apply(ben.insert(keyOf("ben").author(), edge, "7", 0));

      assertThat(ana.text()).containsAnyOf("7x", "z7");
      assertThat(refused(ana)).isNotEmpty();
      int now = edge == 4 ? ana.text().indexOf('A') : edge;
      ana.insert(new Author("dee", 1), now, edge == 4 ? "Later\n" : "\nLater", 20);
      assertThat(refused(ana)).isNotEmpty();
    }
  }

  @Test
  void aNewTableDoesNotCrossTypingBeyondAnOlderLineBreak() {
    var ana = new Replica();
    var ben = new Replica();
    ben.apply(ana.insert(EVE, 0, "Top\nMiddle\nEnd", 0));
    ana.insert(keyOf("ana").author(), 3, "\nA\tB\na\t1\nNote", 0);

    ana.apply(ben.insert(keyOf("ben").author(), 6, "7", 0));

    assertThat(refused(ana)).isEmpty();
  }

  @Test
  void onlyARangeThatTouchesTheTableIsRefused() {
    Replica story = merged("😀\na\t1\nb\t2\nEnd", new int[] {5}, new int[] {5});
    TextSnapshot text = TextSnapshot.of(story.history());

    assertThat(TableCrossings.in(text, 0, 2, List::of)).isEmpty();
    assertThat(TableCrossings.in(text, 11, 15, List::of)).isEmpty();
    assertThat(TableCrossings.in(text, 10, 15, List::of))
        .containsExactly(
            new Unsettled(2, 11, List.of(keyOf("ana"), keyOf("ben"), new IdRange(EVE, 1, 9))));
  }

  @Test
  void aCheckCountsOnlyIfOneAuthorNamesBothStepsAndNothingThatTheVersionLacks() {
    Replica story = merged("a\t1", new int[] {3}, new int[] {3});
    checks.add(new Check(EVE, List.of(keyOf("ana"))));
    checks.add(new Check(new Author("ed", 1), List.of(keyOf("ben"))));
    checks.add(new Check(EVE, List.of(keyOf("ben"), keyOf("cy"))));
    assertThat(refused(story)).isNotEmpty();

    checks.add(new Check(EVE, List.of(keyOf("ben"))));
    assertThat(refused(story)).isEmpty();
  }

  @Test
  void aTableThatTakesTooLongIsRefusedAndOneCheckEndsTheSearch() {
    TextSnapshot story = TextSnapshot.of(merged("a\t1", new int[] {3}, new int[0]).history());

    List<Unsettled> refused = TableCrossings.in(story, 0, 4, List::of, -1_000);

    var check = new Check(EVE, refused.getFirst().steps());
    assertThat(TableCrossings.in(story, 0, 4, () -> List.of(check), -1_000)).isEmpty();
  }

  @Test
  void aRobotsNightOfWritesIsJudgedWithLittleWork() {
    var story = new Replica();
    story.insert(EVE, 0, "w\t0\n".repeat(200), 0);
    var random = new Random(1);
    for (int write = 0; write < 25_000; write++) {
      var robot = new Author("robot", random.nextLong());
      int at = 4 * random.nextInt(200) + 2;
      story.beginTransaction(2);
      story.delete(robot, at, at + 1, write);
      story.insert(robot, at, "7", write);
    }

    assertThat(TableCrossings.in(TextSnapshot.of(story.history()), 0, 800, List::of, 0)).isEmpty();
  }

  /// Ana and Ben each type a key at their own positions, unaware of the other.
  private static Replica merged(String text, int[] anas, int[] bens) {
    var ana = new Replica();
    var ben = new Replica();
    ben.apply(ana.insert(EVE, 0, text, 0));
    for (int index = anas.length - 1; index >= 0; index--) {
      ana.insert(keyOf("ana").author(), anas[index], "7", 0);
    }
    for (int index = bens.length - 1; index >= 0; index--) {
      ana.apply(ben.insert(keyOf("ben").author(), bens[index], "8", 0));
    }
    return ana;
  }

  private static IdRange keyOf(String user) {
    return new IdRange(new Author(user, 1), 0, 1);
  }

  private boolean check(Replica story) {
    return checks.addAll(refused(story).stream().map(it -> new Check(EVE, it.steps())).toList());
  }

  private List<Unsettled> refused(Replica story) {
    return TableCrossings.in(TextSnapshot.of(story.history()), 0, story.length(), () -> checks);
  }
}
