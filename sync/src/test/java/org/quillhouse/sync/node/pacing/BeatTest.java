package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BeatTest {
  private final Beat beat = new Beat();
  private long nowMillis;
  private long edits;
  private long offers;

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

  private void load(int millis, int editsASecond, int offersASecond) {
    for (int passed = 0; passed < millis; passed += 100) {
      nowMillis += 100;
      edits += editsASecond / 10;
      offers += offersASecond / 10;
      beat.tick(nowMillis, edits, offers);
    }
  }
}
