package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.Version;

class ReplicaTest {
  private final ReplicaGroup group = ReplicaGroup.withText("Verdict: ");
  private final ReplicaGroup.Person ana = group.person("ana");
  private final ReplicaGroup.Person ben = group.person("ben");

  @Test
  void runsTypedIntoTheSameGapStayWhole() {
    ana.typeKeys(9, "guilty");
    ben.typeKeys(9, "pending");

    assertThat(group.agreedText()).isEqualTo("Verdict: guiltypending");
  }

  @Test
  void aWordStaysWholeWhenSomebodyTypesAfterItsFirstHalf() {
    ben.typeKeys(9, "gui");
    ana.receive(ben).typeKeys(12, "?");
    ben.typeKeys(12, "lty");

    assertThat(group.agreedText()).isEqualTo("Verdict: guilty?");
  }

  @Test
  void typingOnAtTheSamePositionNoticesThatTheTextHasMoved() {
    ana.type(9, "ab");
    ben.type(0, ">");
    ana.receive(ben).type(11, "c");
    ana.replica.insert(new Author("ana", 2), 12, "d", 0);

    assertThat(group.agreedText()).isEqualTo(">Verdict: acdb");
  }

  /// A replica remembers where it last found a position, and must forget that if anything moves it.
  @Test
  void aKeyLandsAtItsPositionWhateverWasDeletedElsewhereSinceTheLast() {
    var random = new Random(1);
    var mine = new Replica();
    var theirs = new Replica();
    var typist = new Author("ana", 1);
    var cutter = new Author("ben", 1);
    var expected = new StringBuilder();
    for (int key = 0; key < 20_000; key++) {
      int at = random.nextInt(expected.length() + 1);
      String letter = Character.toString('a' + random.nextInt(26));
      theirs.apply(mine.insert(typist, at, letter, 0));
      expected.insert(at, letter);
      if (expected.length() > 200) {
        int cut = random.nextInt(expected.length());
        theirs.delete(cutter, cut, cut + 1, 0).forEach(mine::apply);
        expected.deleteCharAt(cut);
        int next = Math.min(at, expected.length() - 1);
        assertThat(mine.idAt(next)).as("after key %d", key).isEqualTo(theirs.idAt(next));
      }
    }

    assertThat(mine.text()).isEqualTo(expected.toString());
  }

  @Test
  void aDeleteSparesWhatWasTypedInsideItMeanwhile() {
    ana.delete(0, 7);
    ben.type(3, "!");

    assertThat(group.agreedText()).isEqualTo("!: ");
  }

  @Test
  void aCaretStaysWithItsCharacterEvenOnceThatIsDeleted() {
    Caret caret = ana.replica.caretAt(7);
    ben.type(7, "s");
    ben.type(0, "The ");
    assertThat(ana.receive(ben).replica.positionOf(caret)).isEqualTo(11);

    ben.delete(4, 11);
    assertThat(ana.receive(ben).replica.positionOf(caret)).isEqualTo(4);
    assertThat(ana.replica.positionOf(Caret.START)).isZero();
  }

  @Test
  void aCaretOnTextThatHasNotArrivedIsNotGuessedAt() {
    ben.type(0, "x");
    Caret caret = ben.replica.caretAt(1);

    assertThat(ana.replica.knows(caret)).isFalse();
    assertThatIllegalArgumentException().isThrownBy(() -> ana.replica.positionOf(caret));
  }

  @Test
  void everyCharacterSaysWhoWroteItAndAboutWhen() {
    ben.clock += 60;
    ben.type(9, "guilty");
    ana.receive(ben).type(9, "not ");

    assertThat(ana.replica.idsBetween(9, 19))
        .containsExactly(new IdRange(ana.author, 0, 4), new IdRange(ben.author, 0, 6));
    assertThat(ana.replica.history().editsOf(ben.author, 0, 1).getFirst().stamp())
        .returns(ben.clock, CausalStamp::epochSeconds);
  }

  @Test
  void textIsKeptExactlyAsTyped() {
    String awkward = "\uFEFFe\u0301é\r\n\u0000\uFFFD“字”😀";
    ana.typeKeys(0, awkward);

    assertThat(Replica.load(List.of(ana.replica.snapshot())).text())
        .isEqualTo(awkward + "Verdict: ");
  }

  @Test
  void aBadKeystrokeIsRefusedAndChangesNothing() {
    ana.type(0, "😀");
    Version before = ana.replica.history().version();
    List<Runnable> mistakes =
        List.of(
            () -> ana.type(11, "x"),
            () -> ana.type(-1, "x"),
            () -> ana.type(0, ""),
            () -> ana.type(0, "a\uD83D"),
            () -> ana.type(0, "\uDE00\uD83D"),
            () -> ana.delete(3, 3),
            () -> ana.delete(4, 3),
            () -> ana.delete(9, 11),
            () -> ana.replica.text(0, Integer.MAX_VALUE),
            () -> ana.replica.idAt(Integer.MAX_VALUE),
            () -> ana.setField("", "x"));

    mistakes.forEach(mistake -> assertThatIllegalArgumentException().isThrownBy(mistake::run));
    assertThat(ana.replica.history().version()).isEqualTo(before);
    assertThat(group.agreedText()).isEqualTo("😀Verdict: ");
  }

  @Test
  void deletingALongPassageIsOneChangeForTheEditor() {
    ana.type(9, "x".repeat(5000));
    ben.receive(ana);
    var changes = new ArrayList<String>();

    for (Edit edit : ana.delete(10, 5009)) {
      ben.replica.apply(edit, (at, deleted, _) -> changes.add(at + "-" + deleted));
    }

    assertThat(changes).containsExactly("10-4999");
  }

  @Test
  void aHundredThousandAuthorsFitInOneGap() {
    var replica = new Replica();
    int authors = 100_000;
    for (int i = 0; i < authors; i++) {
      int nonce = (int) (i * 7919L % authors);
      String digit = Integer.toString(nonce % 10);
      var insert = new Edit.Insert(new Author("crowd", nonce), 0, null, null, Side.RIGHT, digit);
      replica.apply(insert, (_, _, _) -> {});
    }

    assertThat(replica.text()).isEqualTo("0123456789".repeat(authors / 10));
    assertThat(Replica.load(List.of(replica.snapshot())).text()).isEqualTo(replica.text());
  }

  @Test
  void authorsWhoChooseTheSameNonceStayApart() {
    var replica = new Replica();
    int authors = 50_000;
    for (int i = 0; i < 2 * authors; i++) {
      replica.insert(new Author("user-" + i % authors, 7), i, Integer.toString(i % 10), 0);
    }

    Replica loaded = Replica.load(List.of(replica.snapshot()));
    assertThat(loaded.history().version().counts().values()).hasSize(authors).containsOnly(2);
    assertThat(loaded.text()).isEqualTo("0123456789".repeat(authors / 5));
  }

  @Test
  void aTreeAsDeepAsTheStoryIsLongOverflowsNoStack() {
    int depth = 200_000;
    for (int i = depth - 1; i >= 0; i--) {
      ana.type(0, Integer.toString(i % 10));
    }

    String digits =
        IntStream.range(0, depth).mapToObj(i -> "" + i % 10).collect(Collectors.joining());
    assertThat(group.agreedText()).isEqualTo(digits + "Verdict: ");
  }

  @Test
  void aHugePasteSurvivesBeingCutAHundredThousandTimes() {
    var random = new Random(1);
    ana.type(9, "x".repeat(2_000_000));
    ben.receive(ana);
    for (int cut = 0; cut < 100_000; cut++) {
      ben.type(9 + random.nextInt(2_000_000), "y");
    }
    ana.delete(9, 2_000_009);

    assertThat(group.agreedText()).isEqualTo("Verdict: " + "y".repeat(100_000));
  }
}
