package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.trials.KnownBug;

/// The review marks the sentences that a PUT typed where a colleague's change lands.
class RewordedPutTest {
  /// The old sentence shares most words with the one about Jones.
  @Test
  void aChangeLandsInTheSentenceThatMeansTheSame() {
    expectStayedAwayInPlaceOfNot(
        "Jones was at the bank on Monday. Smith says that he stayed away. Ends");
  }

  @Test
  void soItDoesIfThatComesFirst() {
    expectStayedAwayInPlaceOfNot(
        "Later Smith said that he stayed away. Jones was at the bank on Monday. Ends");
  }

  /// This looks exactly like a corrected name and a sentence that was added.
  @Test
  @KnownBug("what replaces the changed word")
  void andIfThatHasNoneOfTheWordsThatWereTakenOut() {
    expectStayedAwayInPlaceOfNot(
        "Jones was at the bank on Monday. The accused says that he stayed away. Ends");
  }

  /// "Police" goes to the new sentence, so both are replaced, and a colleague's "15" ends up after
  /// them.
  @Test
  @KnownBug("what replaces the figure")
  void aFigureThatStaysKeepsItsPlace() {
    String old = "Police said 12 people died in the fire on Monday in Leeds.\nEnds";
    String wanted =
        "Officials said 12 people died in the fire on Monday."
            + " Police in Leeds have opened an inquiry into its cause.\nEnds";
    int figure = old.indexOf("12");

    assertThat(TextDiff.between(old, wanted))
        .as("what replaces the figure")
        .noneMatch(it -> it.at() <= figure && figure < it.at() + it.deleted());
  }

  private static void expectStayedAwayInPlaceOfNot(String wanted) {
    String old = "Smith was not at the bank on Monday. Ends";
    int word = old.indexOf("not");

    assertThat(TextDiff.between(old, wanted))
        .filteredOn(it -> it.at() <= word && word < it.at() + it.deleted())
        .as("what replaces the changed word")
        .anyMatch(it -> it.inserted().contains("stayed away"));
  }
}
