package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.TableCrossings.Check;
import org.quillhouse.text.TableCrossings.Unsettled;
import org.quillhouse.text.TableDesk.Splice;
import org.quillhouse.text.TableDesk.Writer;
import org.quillhouse.text.edit.Author;

/// What happens to a table after a crossing must not free it from its check.
class MovedTablesTest {
  private static final String TABLE = "Party\tSeats\nGreen\t8\nRed\t21";
  private static final String PROSE = "\nOne\nTwo\nThree\nFour";
  private static final Author EVE = new Author("eve", 1);

  private final List<Check> checks = new ArrayList<>();
  private final Replica story = new Replica();
  private long seconds;

  @Test
  void aWrongTableIsRefusedWhereverItIsMovedAndHoweverItIsCutUp() {
    Seeds.forEach(
        4_000,
        random -> {
          var desk = new TableDesk(random, "ana", "ben", "cy", "dee");
          checks.clear();
          desk.beginRound();
          desk.writers.subList(0, 2 + random.nextInt(2)).forEach(Writer::act);
          desk.merge();
          // A table of one column is prose.
          if (!desk.isWrong() || !desk.writers.getLast().replica.text().contains("\t")) {
            return;
          }
          Writer dee = desk.writers.getLast();
          int from = 0;
          for (int left = 1 + random.nextInt(3); left > 0; left--) {
            desk.merge();
            from = random.nextBoolean() ? cutUp(dee, from, random) : move(dee, from, random);
            String text = dee.replica.text();
            assertThat(refused(dee.replica, from, text.length())).as(text).isNotEmpty();
          }
          check(dee.replica, from, dee.replica.length());
          assertThat(refused(dee.replica, from, dee.replica.length())).isEmpty();
        });
  }

  /// Puts paragraphs, and perhaps another table, between any lines.
  private static int cutUp(Writer writer, int from, Random random) {
    String text = writer.replica.text();
    List<Splice> splices = new ArrayList<>();
    for (int at = text.indexOf('\n', from); at >= 0; at = text.indexOf('\n', at + 1)) {
      if (random.nextBoolean()) {
        splices.add(new Splice(at, at, random.nextInt(4) > 0 ? "\nNote" : "\nNote\nx\ty\nNote"));
      }
    }
    writer.edit(splices);
    return from;
  }

  /// Pastes all that follows `from` at the end. The original may be cut, and may then be checked.
  private int move(Writer writer, int from, Random random) {
    Replica replica = writer.replica;
    String moved = replica.text().substring(from);
    writer.edit(List.of(new Splice(replica.length(), replica.length(), PROSE + "\n")));
    if (random.nextBoolean()) {
      writer.edit(List.of(new Splice(from, from + moved.length(), "")));
    }
    int at = replica.length();
    writer.edit(List.of(new Splice(at, at, moved)));
    if (random.nextBoolean()) {
      // Whatever still stands is mended first.
      for (int tab = 0; (tab = replica.text().indexOf('\t', tab + 1)) >= 0 && tab < at; ) {
        writer.edit(List.of(new Splice(tab, tab + 1, "\t")));
      }
      refused(replica, 0, at - 2).stream().filter(it -> it.to() < at).forEach(this::check);
    }
    return at;
  }

  @Test
  void aRowThatMissedANewColumnIsRefusedThoughAParagraphHasCutItOff() {
    Replica bens = shared("A\tB\na\t1");
    var ana = new Author("ana", 1);
    story.beginTransaction(2);
    story.insert(ana, 5, "\t", 0);
    story.insert(ana, 1, "\t", 0);
    story.apply(bens.insert(new Author("ben", 1), 7, "\nb\t2", 0));

    story.insert(new Author("cy", 1), 9, "\nNote", 20);

    assertThat(story.text()).isEqualTo("A\t\tB\na\t\t1\nNote\nb\t2");
    assertThat(refused(story, 15, 18)).isNotEmpty();
  }

  @Test
  void aStrayDigitIsFoundThoughAnotherTableHasComeBetween() {
    Replica bens = shared("Top\nA\tB\na\t1");
    story.insert(new Author("cy", 1), 4, "x\n", 0);
    story.apply(bens.insert(new Author("ben", 1), 4, "7", 0));

    story.insert(new Author("dee", 1), 6, "\nC\tD\nNote", 20);

    assertThat(story.text()).isEqualTo("Top\n7x\nC\tD\nNote\nA\tB\na\t1");
    assertThat(refused(story, 16, story.length())).isNotEmpty();
  }

  @Test
  void aTableThatIsMovedWhileAColleagueCorrectsItIsRefused() {
    Replica bens = shared(TABLE + PROSE);
    story.delete(EVE, 0, TABLE.length(), 20);
    int at = append(TABLE);

    story.apply(bens.insert(new Author("ben", 1), TABLE.indexOf('8'), "1", 20));

    assertThat(refused(story, at + 1, story.length())).isNotEmpty();
  }

  @Test
  void aCopyOfACheckedTableAndATableOfOtherFiguresNeedNoCheck() {
    cross(shared(TABLE + PROSE));
    int other = append("Party\tSeats\nBlue\t40\nRed\t35" + PROSE);
    assertThat(refused(story, other, story.length())).isEmpty();

    check(story, 0, other);
    append(story.text().substring(0, TABLE.length() + 2));

    assertThat(refused(story, 0, story.length())).isEmpty();
  }

  @Test
  void aCopyThatWasMadeOfflineIsNotFreedByACheckOfAMendThatItLacks() {
    cross(shared(TABLE + PROSE));
    var cys = new Replica();
    story.history().lacking(cys.history().version(), 1 << 20).forEach(cys::apply);
    var cy = new Author("cy", 1);
    for (int key = 0; key < 9; key++) {
      story.apply(cys.insert(cy, cys.length(), "x", 200 + 20L * key));
    }
    String copy = "\n" + cys.text().substring(0, TABLE.length() + 2);
    var mender = new Replica();
    cys.history().lacking(mender.history().version(), 1 << 20).stream()
        .filter(it -> !it.author().equals(cy))
        .forEach(mender::apply);
    story.apply(mender.insert(new Author("ed", 1), TABLE.indexOf('8'), "0", 200));
    check(story, 0, TABLE.length());

    story.apply(cys.insert(cy, cys.length(), copy, 400));

    assertThat(refused(story, story.length() - 5, story.length())).isNotEmpty();
  }

  @Test
  void aCopyNeedsNoCheckForWhatCrossedInItsOriginalLater() {
    Replica bens = shared(TABLE + PROSE);
    int copy = append(TABLE);
    story.history().lacking(bens.history().version(), 1 << 20).forEach(bens::apply);

    cross(bens);

    assertThat(refused(story, copy + 2, story.length())).isEmpty();
  }

  @Test
  void peopleInTablesThatWereMadeApartDoNotCross() {
    Replica bens = shared(TABLE + "\nAnd");
    bens.apply(story.insert(new Author("cy", 1), story.length(), "\nA\tB\na\t1", 20));

    story.insert(new Author("ana", 1), 1, "x", 40);
    story.apply(bens.insert(new Author("ben", 1), bens.length(), "0", 40));

    assertThat(refused(story, 0, story.length())).isEmpty();
  }

  @Test
  void thousandsOfARobotsTablesAreToldApart() {
    Replica bens = shared("Top");
    for (int table = 0; table < 3_000; table++) {
      int at = table % 2 == 0 ? story.length() : 3;
      bens.apply(story.insert(new Author("robot", table), at, "\nSeat\n" + TABLE, table));
    }

    story.insert(new Author("ana", 1), "Top\nSeat\nP".length(), "x", 4_000);
    story.apply(bens.insert(new Author("ben", 1), bens.length(), "0", 4_000));

    assertThat(refused(story, 0, story.length())).isEmpty();
  }

  private Replica shared(String text) {
    var other = new Replica();
    other.apply(story.insert(EVE, 0, text, 0));
    return other;
  }

  private void cross(Replica bens) {
    story.insert(new Author("ana", 1), TABLE.indexOf('8'), "1", 100);
    story.apply(bens.insert(new Author("ben", 1), TABLE.indexOf('8'), "2", 100));
  }

  private int append(String text) {
    int at = story.length();
    story.insert(EVE, at, "\n" + text, seconds += 30);
    return at + 1;
  }

  private void check(Replica replica, int from, int to) {
    refused(replica, from, to).forEach(this::check);
  }

  private void check(Unsettled table) {
    checks.add(new Check(new Author("editor", 1), table.steps()));
  }

  private List<Unsettled> refused(Replica replica, int from, int to) {
    return TableCrossings.in(TextSnapshot.of(replica.history()), from, to, () -> checks);
  }
}
