package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private final LoadShedder shedder = new LoadShedder();
  private long nowMillis;

  @Test
  void aPauseOfTheProcessIsNotTakenForLoad() {
    queueFor(1_000, 1);
    nowMillis += 5_000;
    shedder.onQueueingDelay(nowMillis, 5_000);
    queueFor(10, 1);

    assertThat(shedder.gapMillis()).isZero();
  }

  @Test
  void aBurstMakesTheNodeBusyAndHoldsNoKeyBack() {
    queueFor(150, 100);

    assertThat(shedder.gapMillis()).isOne();
  }

  @Test
  void aStandingQueueOpensAGapWhichStaysShortEnoughToSaveWithinTwoSeconds() {
    queueFor(1_000, 100);
    assertThat(shedder.gapMillis()).isGreaterThan(500);

    queueFor(60_000, 1_000);
    assertThat(shedder.gapMillis()).isLessThanOrEqualTo(1_500);
  }

  @Test
  void theGapClosesWithinFiveSecondsOfTheLastMessage() {
    queueFor(60_000, 1_000);

    for (int tick = 0; tick < 50; tick++) {
      nowMillis += 100;
      shedder.tick(nowMillis);
    }

    assertThat(shedder.gapMillis()).isZero();
  }

  private void queueFor(int millis, int delayMillis) {
    for (int passed = 0; passed < millis; passed += 10) {
      nowMillis += 10;
      shedder.onQueueingDelay(nowMillis, delayMillis);
    }
  }
}
