package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchDelayTest {
  private final BatchDelay batching = new BatchDelay();

  @Test
  void aBurstOfAFifthOfASecondAddsOnlyAFewMilliseconds() {
    sampleFor(5_000, 40, 1_000);
    assertThat(batching.millis()).isEqualTo(2);

    sampleFor(200, 100, 1_000);
    assertThat(batching.millis()).isLessThan(5);
  }

  @Test
  void aThreadThatIsFullOfLargeUploadsIsNotBatched() {
    sampleFor(10_000, 100, 300);

    assertThat(batching.millis()).isZero();
  }

  @Test
  void itSettlesOnTheShortestDelayThatLeavesTimeToSpareAndEndsWithTheLoad() {
    for (int sample = 0; sample < 300; sample++) {
      batching.onSample(95 - batching.millis(), 3_000);
    }
    assertThat(batching.millis()).isEqualTo(20);

    sampleFor(2_000, 100, 3_000);
    assertThat(batching.millis()).isEqualTo(BatchDelay.MAX_MILLIS);

    sampleFor(4_000, 10, 300);
    assertThat(batching.millis()).isZero();
  }

  @Test
  void neitherTheSavingNorMergedOffersEndBeingBusy() {
    sampleFor(2_000, 30, 600);
    assertThat(batching.isBusy()).isFalse();

    sampleFor(2_000, 70, 600);
    sampleFor(10_000, 40, 300);
    assertThat(batching.isBusy()).isTrue();

    sampleFor(2_000, 10, 300);
    assertThat(batching.isBusy()).isFalse();
  }

  private void sampleFor(int millis, int demandPercent, int offersASecond) {
    for (int passed = 0; passed < millis; passed += 100) {
      batching.onSample(demandPercent, offersASecond);
    }
  }
}
