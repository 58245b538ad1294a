package org.quillhouse.node.put;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A colleague's note after the name of a row stays there, whatever figures a robot puts.
/// [MisplacedWordsTest] has the tables in which it does not.
class TableDiffTest {
  private final Random random = new Random(1);

  @Test
  void inATallyOfEveryCounty() {
    expectNamesToStay(3_143, row -> name(row) + ": Lee " + votes() + ", Kim " + votes());
  }

  @Test
  void inOneWhoseRowsAreTooManyToCompare() {
    expectNamesToStay(20_000, row -> name(row) + ": Lee " + votes() + ", Kim " + votes());
  }

  @Test
  void inRowsOfSmallScores() {
    expectNamesToStay(200, row -> name(row) + ": " + scores(" "));
  }

  @Test
  void inRowsThatAreNumbered() {
    expectNamesToStay(200, row -> "Precinct " + row + ": " + scores(" "));
  }

  @Test
  void inRowsWhoseWordsChangeToo() {
    expectNamesToStay(
        2_000, row -> name(row) + ": " + (random.nextBoolean() ? "Lee " : "Kim ") + scores(" "));
  }

  @Test
  void inNumberedRowsThatTakeOnTheWordsOfANeighbour() {
    expectNamesToStay(
        "Ward 1: Lee leads by 291\nWard 2: Ito leads by 412\n",
        "Ward 1: Wu leads by 491\nWard 2: Lee leads by 16\n");
    expectNamesToStay(
        "Ward 1: Lee 196, Kim 85\nWard 2: Lee 673, Kim 313 final\n",
        "Ward 1: Lee 867, Kim 680 final\nWard 2: Lee 344, Kim 853\n");
  }

  @Test
  void inNamedRowsThatTakeOnEachOthersPhrases() {
    List<String> calls = List.of("called for Lee", "too close to call", "still counting");
    for (int round = 0; round < 2_000; round++) {
      expectNamesToStay(20, row -> name(row) + ": " + votes() + " " + calls.get(random.nextInt(3)));
    }
  }

  @Test
  void inALongTableOfNumberedRows() {
    expectNamesToStay(
        table(2_000, row -> "Ward " + row + (row == 500 ? ": Kim 1" : ": Lee 1")),
        table(2_000, row -> "Ward " + row + (row == 501 ? ": Kim 2" : ": Lee 2")));
  }

  @Test
  void inOneWithOverFiftyThousandNewFigures() {
    expectNamesToStay(
        table(1_500, row -> "Ward " + row + ":" + " 1".repeat(40)),
        table(1_500, row -> "Ward " + row + ":" + " 2".repeat(40)));
  }

  @Test
  void inColumnsThatAreSetOffByTabs() {
    assertThat(TextDiff.between("Ohio\t1\t2\nUtah\t3\t4\n", "Ohio\t5\t2\nUtah\t3\t6\n"))
        .containsExactly(new Splice(16, 1, "6"), new Splice(5, 1, "5"));
  }

  @Test
  void twoFiguresAtTheEndsOfAVeryLongStoryAreTwoChanges() {
    String lines = table(100_000, row -> name(row) + " has counted 0 boxes.");

    assertThat(TextDiff.between("At 1\n" + lines + "At 1\n", "At 2\n" + lines + "At 2\n"))
        .extracting(it -> it.inserted().length() + it.deleted())
        .containsExactly(2, 2);
  }

  @Test
  void aSentenceThatIsMovedWithANewFigureDoesNotDisplaceLongerOnes() {
    String old = "The jury is out now. It sat for two days. ";
    String wanted = "The jury is back now. It sat for six days. ";

    assertThat(TextDiff.between("Day 1. " + old + "Ends", wanted + "Day 2. Ends"))
        .extracting(Splice::inserted)
        .contains("back", "six");
  }

  @Test
  void theSplicesOfAHugeTableAreBounded() {
    IntFunction<String> rows = row -> name(row) + " " + (row % 2 == 0 ? votes() : 0);
    String from = table(150_000, rows);
    String to = table(150_000, rows);

    assertThat(expectExact(from, to, "huge")).hasSize(60_000);
  }

  /// `-Dseeds=N` runs more.
  @Test
  void anyTableBecomesAnyOther() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 3_000); seed++) {
      random.setSeed(seed);
      var rows = new ArrayList<String>();
      int names = 1 + random.nextInt(seed % 500 == 0 ? 30_000 : 30);
      for (int row = random.nextInt(names + 5); row > 0; row--) {
        rows.add(anyRow(random.nextInt(names)));
      }
      String from = String.join("", rows);
      rows.replaceAll(it -> random.nextInt(4) == 0 ? it : it.replace('1', '2'));
      for (int changes = random.nextInt(6); changes > 0 && !rows.isEmpty(); changes--) {
        int at = random.nextInt(rows.size());
        switch (random.nextInt(3)) {
          case 0 -> rows.remove(at);
          case 1 -> rows.add(at, anyRow(random.nextInt(names)));
          default -> Collections.swap(rows, at, random.nextInt(rows.size()));
        }
      }
      expectExact(from, String.join("", rows), "seed " + seed);
    }
  }

  private String anyRow(int row) {
    List<String> starts = List.of(name(row), "😀" + name(row), "Ward " + row, "", "判決");
    List<String> ends = List.of("\n", "\n", "\n\n", ". ", "。", "😁", "\r\n");
    return starts.get(random.nextInt(starts.size()))
        + scores(random.nextBoolean() ? " " : "\t").substring(random.nextInt(18))
        + ends.get(random.nextInt(ends.size()));
  }

  private void expectNamesToStay(int rows, IntFunction<String> row) {
    expectNamesToStay(table(rows, row), table(rows, row));
  }

  private static void expectNamesToStay(String from, String to) {
    assertThat(expectExact(from, to, "table").stream().filter(it -> touchesAName(from, it)).count())
        .as("changes that touch a name")
        .isZero();
  }

  /// A row's name is all before its colon.
  private static boolean touchesAName(String from, Splice splice) {
    String words = from.substring(splice.at(), splice.at() + splice.deleted()) + splice.inserted();
    return words.contains(":")
        || words.contains("\n")
        || from.lastIndexOf(':', splice.at() - 1) <= from.lastIndexOf('\n', splice.at() - 1);
  }

  private static List<Splice> expectExact(String from, String to, String what) {
    List<Splice> splices = TextDiff.between(from, to);
    int[] old = from.codePoints().toArray();
    var text = new StringBuilder();
    int passed = 0;
    for (Splice splice : splices.reversed()) {
      assertThat(splice.deleted() + splice.inserted().length()).as(what).isPositive();
      text.append(new String(old, passed, splice.at() - passed)).append(splice.inserted());
      passed = splice.at() + splice.deleted();
    }
    text.append(new String(old, passed, old.length - passed));
    assertThat(to.contentEquals(text)).as(what).isTrue();
    return splices;
  }

  private static String table(int rows, IntFunction<String> row) {
    return IntStream.range(0, rows).mapToObj(row).collect(joining("\n", "", "\n"));
  }

  private static String name(int row) {
    var name = new StringBuilder("County");
    Integer.toString(row).chars().forEach(digit -> name.append((char) (digit - '0' + 'a')));
    return name.toString();
  }

  private int votes() {
    return random.nextInt(100_000, 200_000);
  }

  private String scores(String gap) {
    return random.ints(9, 0, 4).mapToObj(Integer::toString).collect(joining(gap));
  }
}
