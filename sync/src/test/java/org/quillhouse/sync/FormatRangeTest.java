package org.quillhouse.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FormatRangeTest {
  private static final FormatRange TWO_TO_FOUR = new FormatRange(2, 4);

  @Test
  void twoBuildsAgreeOnTheNewestVersionThatBothUnderstand() {
    assertThat(TWO_TO_FOUR.newestSharedWith(new FormatRange(1, 2))).hasValue(2);
    assertThat(TWO_TO_FOUR.newestSharedWith(new FormatRange(3, 3))).hasValue(3);
    assertThat(TWO_TO_FOUR.newestSharedWith(new FormatRange(3, 9))).hasValue(4);
    assertThat(TWO_TO_FOUR.newestSharedWith(new FormatRange(1, 1))).isEmpty();
    assertThat(TWO_TO_FOUR.newestSharedWith(new FormatRange(5, 9))).isEmpty();
  }

  @Test
  void theOlderOfTwoIsTheOneToUpgrade() {
    assertThat(TWO_TO_FOUR.whyIncompatible("a1", "b1", new FormatRange(1, 1)))
        .isEqualTo("a1 speaks protocol 2 to 4, and b1 speaks protocol 1: upgrade b1");
    assertThat(TWO_TO_FOUR.whyIncompatible("a1", "b1", new FormatRange(5, 5)))
        .endsWith("upgrade a1");
  }
}
