package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BeatTest {
  private final Beat beat = new Beat();
  private long nowMillis;
  private long edits;
  private long offers;
  private long busyMillis;
  private int busyPercent;

  @Test
  void aNodeThatIsSlowingAllItsLaptopsKeepsTheLongestBeatThoughItsThreadHasRoom() {
    var shedding = new Beat();
    shedding.setShedding(true);

    shedding.tick(100, 0, 0, 0);

    assertThat(shedding.millis()).isEqualTo(40);
  }

  @Test
  void aLightlyLoadedNodeWaitsForNothing() {
    load(10_000, 700, 230);

    assertThat(beat.millis()).isZero();
    assertThat(beat.commitMillis()).isZero();
    assertThat(beat.turnNanos()).isZero();
  }

  @Test
  void theBeatFollowsTheLoadUpToALimitAndEndsWithIt() {
    load(15_000, 8_000, 2_000);
    assertThat(beat.millis()).isEqualTo(8);
    assertThat(beat.commitMillis()).isEqualTo(2);
    assertThat(beat.turnNanos()).isEqualTo(1_000_000);

    load(15_000, 90_000, 30_000);
    assertThat(beat.millis()).isEqualTo(24);

    load(15_000, 100, 30);
    assertThat(beat.millis()).isZero();
  }

  @Test
  void aBacklogBesideAFewTypistsStartsNoBeat() {
    load(5_000, 500_000, 60);

    assertThat(beat.millis()).isZero();
  }

  @Test
  void aStallAndTheBurstAfterItHardlyChangeTheBeat() {
    load(15_000, 8_000, 2_000);

    load(200, 0, 0);
    assertThat(beat.millis()).isBetween(7, 8);
    load(100, 24_000, 6_000);
    assertThat(beat.millis()).isBetween(8, 9);
  }

  @Test
  void aFullThreadLengthensTheBeatAndAnIdleOneDoesNotShortenIt() {
    busyPercent = 10;
    load(15_000, 8_000, 2_000);
    assertThat(beat.millis()).isEqualTo(8);

    busyPercent = 100;
    load(1_500, 8_000, 2_000);
    assertThat(beat.millis()).isEqualTo(40);

    busyPercent = 40;
    load(2_000, 8_000, 2_000);
    assertThat(beat.millis()).isEqualTo(8);
  }

  @Test
  void aThreadThatIsFullOfLargeUploadsGetsNoBeat() {
    busyPercent = 100;
    load(10_000, 300, 300);

    assertThat(beat.millis()).isZero();
    assertThat(beat.isBusy()).isFalse();
  }

  @Test
  void neitherTheSavingNorMergedOffersEndBeingBusy() {
    busyPercent = 30;
    load(5_000, 1_800, 600);
    assertThat(beat.isBusy()).isFalse();

    busyPercent = 70;
    load(2_000, 1_800, 600);
    busyPercent = 40;
    load(10_000, 900, 300);
    assertThat(beat.isBusy()).isTrue();

    busyPercent = 10;
    load(2_000, 900, 300);
    assertThat(beat.isBusy()).isFalse();
  }

  private void load(int millis, int editsASecond, int offersASecond) {
    for (int passed = 0; passed < millis; passed += 100) {
      nowMillis += 100;
      edits += editsASecond / 10;
      offers += offersASecond / 10;
      busyMillis += busyPercent;
      beat.tick(nowMillis, edits, offers, busyMillis);
    }
  }
}
