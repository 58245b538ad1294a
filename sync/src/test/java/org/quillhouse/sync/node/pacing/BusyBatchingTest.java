package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyBatchingTest {
  private final BusyBatching batching = new BusyBatching();

  @Test
  void aBurstOfAFifthOfASecondDelaysNobody() {
    sampleFor(200, 100, 3_000);

    assertThat(batching.delayMillis()).isZero();
  }

  @Test
  void aThreadThatIsFullOfLargeUploadsIsNotBatched() {
    sampleFor(10_000, 100, 300);

    assertThat(batching.delayMillis()).isZero();
  }

  @Test
  void theSavingDoesNotEndTheBatchingButTheEndOfTheLoadDoes() {
    sampleFor(2_000, 90, 3_000);
    sampleFor(60_000, 45, 3_000);
    assertThat(batching.delayMillis()).isEqualTo(BusyBatching.MAX_MILLIS);

    sampleFor(4_000, 10, 300);
    assertThat(batching.delayMillis()).isZero();
  }

  private void sampleFor(int millis, int demandPercent, int offersASecond) {
    for (int passed = 0; passed < millis; passed += 100) {
      batching.onSample(demandPercent, offersASecond);
    }
  }
}
