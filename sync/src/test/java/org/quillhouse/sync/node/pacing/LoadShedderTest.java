package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private static final int OFFERS_A_SECOND = 3_000;
  private static final int SMALL_STORY = 5;
  private static final int CROWD = 500;

  private final LoadShedder shedder = new LoadShedder();
  private long nowMillis;
  private int largestStory = SMALL_STORY;

  @BeforeEach
  void beLoaded() {
    shedder.tick(nowMillis, OFFERS_A_SECOND);
  }

  @Test
  void aPauseOfTheProcessIsNotTakenForLoad() {
    queueFor(1_000, 1);
    nowMillis += 5_000;
    shedder.onQueueingDelay(nowMillis, 5_000);
    queueFor(10, 1);

    assertThat(shedder.longestGapMillis()).isZero();
  }

  @Test
  void theQueueThatAPauseLeavesHoldsNoKeyBackWhileItIsWorkedOff() {
    nowMillis += 200;
    for (int waitMillis = 200; waitMillis > 0; waitMillis -= 5) {
      queueFor(10, waitMillis);

      assertThat(shedder.longestGapMillis()).isLessThanOrEqualTo(1);
      assertThat(shedder.batchMillis(SMALL_STORY)).isZero();
    }
  }

  @Test
  void aBurstMakesTheNodeBusyAndHoldsNoKeyBack() {
    queueFor(150, 100);

    assertThat(shedder.longestGapMillis()).isOne();
  }

  @Test
  void aStandingQueueOpensAGapWhichStaysShortEnoughToSaveWithinTwoSeconds() {
    queueFor(1_200, 100);
    assertThat(shedder.gapMillis(SMALL_STORY)).isGreaterThan(500);

    queueFor(60_000, 1_000);
    assertThat(shedder.gapMillis(CROWD)).isLessThanOrEqualTo(1_500);
  }

  @Test
  void anOverwhelmedStoryIsSlowedAllTheWayBeforeAnyOtherIs() {
    largestStory = CROWD;

    queueFor(1_500, 100);

    assertThat(shedder.gapMillis(CROWD)).isEqualTo(1_500);
    assertThat(shedder.batchMillis(CROWD)).isEqualTo(500);
    assertThat(shedder.gapMillis(SMALL_STORY)).isEqualTo(2);
    assertThat(shedder.batchMillis(SMALL_STORY)).isOne();

    queueFor(1_500, 100);

    assertThat(shedder.gapMillis(SMALL_STORY)).isGreaterThan(500);
  }

  @Test
  void everyLaptopIsToldOfAnOverloadUntilItHasBeenOverForSeconds() {
    queueFor(1_500, 100);
    assertThat(shedder.gapMillis(0)).as("of one that has not typed here").isEqualTo(2);

    queueFor(3_000, 1);

    assertThat(shedder.gapMillis(SMALL_STORY)).isEqualTo(2);
  }

  @Test
  void aNodeWhoseTurnsTakeASecondOpensTheWholeGapInThree() {
    for (int turn = 0; turn < 3; turn++) {
      nowMillis += 1_000;
      shedder.onQueueingDelay(nowMillis, 1_000);
    }

    assertThat(shedder.gapMillis(1)).isEqualTo(1_500);
  }

  @Test
  void theGapClosesWithinFiveSecondsOfTheLastMessage() {
    largestStory = CROWD;
    queueFor(60_000, 1_000);

    for (int tick = 0; tick < 50; tick++) {
      nowMillis += 100;
      shedder.tick(nowMillis, 0);
    }

    assertThat(shedder.longestGapMillis()).isZero();
  }

  @Test
  void aWaitThatIsOnlyALittleTooLongOpensOnlyASmallGap() {
    queueFor(2_000, 30);

    assertThat(shedder.gapMillis(SMALL_STORY)).isBetween(100, 200);
  }

  @Test
  void aSuddenOverloadIsShedBeforeTheAverageOfOffersHasRisen() {
    shedder.tick(nowMillis, 0);

    for (int passed = 0; passed < 1_000; passed += 2) {
      nowMillis += 2;
      shedder.onOffer(SMALL_STORY);
      shedder.onQueueingDelay(nowMillis, 200);
    }

    assertThat(shedder.gapMillis(SMALL_STORY)).isGreaterThan(500);
  }

  @Test
  void aWaitThatOtherNodesWorkCausesCostsAKeyAtMostFourTimesThatWait() {
    shedder.setMostWorkBeyondReach(true);

    queueFor(10_000, 50);
    assertThat(shedder.gapMillis(SMALL_STORY)).isBetween(100, 200);

    queueFor(10_000, 1_000);
    assertThat(shedder.gapMillis(SMALL_STORY)).isEqualTo(1_500);
  }

  private void queueFor(int millis, int delayMillis) {
    for (int passed = 0; passed < millis; passed += 10) {
      nowMillis += 10;
      shedder.onOffer(largestStory);
      shedder.onQueueingDelay(nowMillis, delayMillis);
    }
  }
}
