package org.quillhouse.trials.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapacitySearchTest {
  @Test
  void oneHiccupDoesNotEndTheSearch() {
    assertThat(heldWhenTheFirstTriesTake(500.0)).isEqualTo(2_000);
  }

  @Test
  void oneLuckyTryDoesNotOutweighTwoMisses() {
    assertThat(heldWhenTheFirstTriesTake(500.0, 50.0, 500.0)).isEqualTo(750);
  }

  /// After those, the server holds exactly 2,000 laptops within 100 ms.
  private static int heldWhenTheFirstTriesTake(Double... millis) {
    var first = new ArrayDeque<>(List.of(millis));
    return new CapacitySearch(250, 8_000, 3)
        .run(
            1_000,
            100,
            laptops ->
                new CapacitySearch.Attempt(
                    laptops, 0, first.isEmpty() ? laptops / 20.0 : first.remove(), 0, 1, true))
        .best()
        .laptops();
  }
}
