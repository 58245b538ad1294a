package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TextDiffTest {
  private static final List<String> PIECES =
      List.of("guilty", "not", " ", " ", ". ", "\n", "😀", "😁", "判決", "。", ",");

  @Test
  void onlyTheWordsThatDifferAreTouched() {
    assertThat(
            TextDiff.between(
                "😀 The jury is out. It sat for two days.\nMore soon.",
                "😀 The jury is back. It sat for two long days.\nMore soon."))
        .containsExactly(new Splice(33, 0, " long"), new Splice(14, 3, "back"));
  }

  @Test
  void soItIsInATableAndInSeveralSentences() {
    assertThat(TextDiff.between("Lee 1200\nKim 1300\n", "Lee 1250\nKim 1390\n"))
        .containsExactly(new Splice(13, 4, "1390"), new Splice(4, 4, "1250"));
    assertThat(
            TextDiff.between(
                "The old jury is out now. It sat for two days.",
                "The new jury is back now. It met for six days."))
        .hasSize(4);
  }

  /// Or a colleague's note on Ohio would land in Utah's row.
  @Test
  void andInRowsThatAreMostlyFigures() {
    assertThat(
            TextDiff.between(
                "Ohio: Lee 120300, Kim 110400\nUtah: Lee 220300, Kim 210400\n",
                "Ohio: Lee 128077, Kim 119591\nUtah: Lee 229188, Kim 220904\n"))
        .extracting(Splice::inserted)
        .containsExactly("220904", "229188", "119591", "128077");
  }

  @Test
  void andInASentenceThatIsCorrectedAsAnotherIsAdded() {
    assertThat(
            TextDiff.between(
                "Smith was at the bank on Monday.\nEnds",
                "Smith was at the bank on Friday.\nSmith says that he stayed away.\nEnds"))
        .extracting(Splice::deleted)
        .allMatch(deleted -> deleted <= "Monday".length());
  }

  @Test
  void aStoredCarriageReturnGoesWithoutTheWordBeforeIt() {
    assertThat(TextDiff.between("Twelve died\r\nEnds", "Twelve died\nEnds"))
        .containsExactly(new Splice(11, 1, ""));
  }

  @Test
  void anEqualTextNeedsNoEdit() {
    assertThat(TextDiff.between("Guilty. ", "Guilty. ")).isEmpty();
    assertThat(TextDiff.between("", "")).isEmpty();
  }

  @Test
  void anyTextBecomesAnyOther() {
    for (int seed = 0; seed < 3000; seed++) {
      var random = new Random(seed);
      String from = prose(random, random.nextInt(30));
      String to = prose(random, random.nextInt(30));
      assertThat(spliced(from, to)).as("seed %d", seed).isEqualTo(to);
    }
  }

  @Test
  void soDoesOneTooLongToCompare() {
    var random = new Random(1);
    String to = prose(random, 400_000);
    assertThat(spliced(prose(random, 400_000), to).equals(to)).isTrue();
  }

  @Test
  void whatWouldTakeBillionsOfComparisonsIsReplacedWhole() {
    // Each line that stays has a twin, so there is no pair to cut at.
    String from =
        IntStream.range(0, 45_000).mapToObj(i -> i % 22_500 + "\n").collect(Collectors.joining());
    String to =
        IntStream.range(0, 45_000)
            .mapToObj(i -> (i % 9 == 4 ? i % 22_500 : ~i) + "\n")
            .collect(Collectors.joining());

    assertThat(TextDiff.between(from, to)).hasSize(1);
    assertThat(spliced(from, to).equals(to)).isTrue();
  }

  @Test
  void aChangeToEveryOtherWordOfALongTextTakesABoundedNumberOfSplices() {
    String from =
        IntStream.range(0, 2000)
            .mapToObj(i -> i + "\n" + "a ".repeat(30) + "\n")
            .collect(Collectors.joining());

    assertThat(TextDiff.between(from, from.replace('a', 'b')).size()).isBetween(50_000, 52_000);
  }

  private static String spliced(String from, String to) {
    var text = new StringBuilder(from);
    for (Splice splice : TextDiff.between(from, to)) {
      int start = text.offsetByCodePoints(0, splice.at());
      text.replace(start, text.offsetByCodePoints(start, splice.deleted()), splice.inserted());
    }
    return text.toString();
  }

  private static String prose(Random random, int pieces) {
    return random
        .ints(pieces, 0, PIECES.size())
        .mapToObj(PIECES::get)
        .collect(Collectors.joining());
  }
}
