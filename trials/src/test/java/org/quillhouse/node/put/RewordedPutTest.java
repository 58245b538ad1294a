package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.trials.KnownBug;

/// The review marks the sentences that a PUT typed where a colleague's change lands.
class RewordedPutTest {
  /// The old sentence is taken to have become the one about Jones, since they share most words.
  @Test
  @KnownBug("what replaces the changed word")
  void aChangeLandsInTheSentenceThatMeansTheSame() {
    String old = "Smith was not at the bank on Monday. Ends";
    String wanted = "Jones was at the bank on Monday. Smith says that he stayed away. Ends";
    int word = old.indexOf("not");

    assertThat(TextDiff.between(old, wanted))
        .filteredOn(it -> it.at() <= word && word < it.at() + it.deleted())
        .as("what replaces the changed word")
        .anyMatch(it -> it.inserted().contains("stayed away"));
  }
}
