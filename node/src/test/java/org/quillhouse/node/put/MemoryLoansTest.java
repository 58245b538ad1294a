package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.replica.HeapBudget;

class MemoryLoansTest {
  private static final long MB = 1 << 20;

  private long nowMillis;
  private final HeapBudget heap = new HeapBudget(512 * MB);
  private final MemoryLoans loans = new MemoryLoans(heap, 512 * MB, () -> nowMillis);

  @Test
  void oneUserLeavesRoomForTheOthersAndGivesAllBack() {
    try (var first = loans.open("eve");
        var second = loans.open("eve");
        var other = loans.open("ana")) {
      assertThatThrownBy(() -> first.growTo(193 * MB)).hasMessageContaining("Too large");
      first.growTo(190 * MB);
      assertThatThrownBy(() -> second.growTo(190 * MB)).hasMessageContaining("their share");
      other.growTo(90 * MB);
    }

    assertThat(heap.tryBorrow(384 * MB)).isTrue();
  }

  @Test
  void aUserWhoMakesLargePutsWithoutPauseIsSlowedAlone() {
    put("eve", 150 * MB);
    put("eve", 150 * MB);

    assertThatThrownBy(() -> put("eve", MB)).hasMessageContaining("too many large PUTs");
    put("ana", 150 * MB);
    nowMillis += 7000;
    put("eve", 150 * MB);
  }

  private void put(String user, long bytes) {
    try (var loan = loans.open(user)) {
      loan.growTo(bytes);
    }
  }
}
