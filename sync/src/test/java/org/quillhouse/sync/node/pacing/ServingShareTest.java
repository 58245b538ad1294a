package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.protocol.ClusterReply.Load;

class ServingShareTest {
  private static final int TICK_MILLIS = 100;

  private final ServingShare share = new ServingShare();

  @Test
  void burstsWithRoomBetweenThemNeverAddUp() {
    for (int burst = 0; burst < 20; burst++) {
      shed(2);
      assertThat(share.sixteenths()).isEqualTo(16);
      haveRoom(2);
    }
  }

  @Test
  void aGapThatComesAndGoesOnAFullNodeDoes() {
    for (int burst = 0; burst < 6; burst++) {
      shed(1);
      pass(4, false, false);
    }

    assertThat(share.sixteenths()).isEqualTo(12);
  }

  @Test
  void theShareGrowsOnlyWhileTheNodeHasRoom() {
    shed(60);
    pass(60, false, false);
    assertThat(share.sixteenths()).isZero();

    haveRoom(20);

    assertThat(share.sixteenths()).isEqualTo(4);
  }

  @Test
  void aNodeThatCannotBearItsWholeShareSoonShedsForUnderATwentiethOfTheTime() {
    secondsOfSheddingIfWholeIsTooMuch(300);

    assertThat(secondsOfSheddingIfWholeIsTooMuch(3_600)).isBetween(1, 180);
  }

  @Test
  void afterHalfAnHourOfHealthEarlierRelapsesAreForgotten() {
    secondsOfSheddingIfWholeIsTooMuch(600);
    haveRoom(1_800);

    shed(3);
    haveRoom(5);

    assertThat(share.sixteenths()).isEqualTo(16);
  }

  @Test
  void eachSixteenthAddsAboutASixteenthOfTheStoriesAndTakesNoneAway() {
    for (int sixteenths = 0; sixteenths < 16; sixteenths++) {
      var less = new Load(sixteenths, true, false);
      var more = new Load(sixteenths + 1, true, false);
      var stories = IntStream.range(0, 1_600).mapToObj(i -> "story" + i).toList();

      assertThat(stories)
          .noneMatch(it -> ServingShare.includes(less, it) && !ServingShare.includes(more, it))
          .filteredOn(it -> !ServingShare.includes(less, it) && ServingShare.includes(more, it))
          .hasSizeBetween(65, 135);
    }
  }

  private int secondsOfSheddingIfWholeIsTooMuch(int seconds) {
    int shedding = 0;
    for (int second = 0; second < seconds; second++) {
      boolean isTooMuch = share.sixteenths() == 16;
      pass(1, isTooMuch, !isTooMuch);
      shedding += isTooMuch ? 1 : 0;
    }
    return shedding;
  }

  private void shed(int seconds) {
    pass(seconds, true, false);
  }

  private void haveRoom(int seconds) {
    pass(seconds, false, true);
  }

  private void pass(int seconds, boolean shedsAlone, boolean hasRoom) {
    for (int millis = 0; millis < 1_000 * seconds; millis += TICK_MILLIS) {
      share.tick(TICK_MILLIS, shedsAlone, hasRoom);
    }
  }
}
