package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.NodeContext;

class FanOutDelayTest {
  private static final int CROWD = 45;

  private final SaveLatency saveLatency = new SaveLatency();
  private final FanOutDelay fanOutDelay = new FanOutDelay(10, saveLatency);
  private final long quickDelay = fanOutDelay.delayMillis(CROWD, CROWD, false);

  @Test
  void spreadingACrowdOverMoreNodesMakesItsBatchesNoSmaller() {
    assertThat(fanOutDelay.delayMillis(CROWD, 30 * CROWD, false))
        .isEqualTo(15)
        .isEqualTo(fanOutDelay.delayMillis(10 * CROWD, 30 * CROWD, false));
  }

  @Test
  void aCrowdIsServedLessOftenWhileSavesAreSlow() {
    saveEachMillisecond(20);
    assertThat(fanOutDelay.delayMillis(CROWD, CROWD, false)).isEqualTo(30);

    saveEachMillisecond(1);
    assertThat(fanOutDelay.delayMillis(CROWD, CROWD, false)).isEqualTo(quickDelay);
  }

  @Test
  void crowdsAreSentToEveryFiftyMillisecondsOnlyWhileTheNodeHasSeveralThatAreBusy() {
    fanOutDelay.count(CROWD, true, 0);
    fanOutDelay.count(CROWD, true, 0);
    fanOutDelay.tick();
    assertThat(fanOutDelay.delayMillis(CROWD, 30 * CROWD, true)).isEqualTo(50);
    assertThat(fanOutDelay.delayMillis(CROWD, CROWD, false)).isEqualTo(4);

    fanOutDelay.count(CROWD, true, fanOutDelay.count(CROWD, true, 0));
    fanOutDelay.count(CROWD, false, 0);
    fanOutDelay.tick();
    assertThat(fanOutDelay.delayMillis(CROWD, 30 * CROWD, true)).isEqualTo(15);
  }

  @Test
  void aFewReadersNeverWait() {
    saveEachMillisecond(20);
    assertThat(fanOutDelay.delayMillis(3, 3, false)).isZero();
  }

  @Test
  void oneReportersBacklogDoesNotSlowTheCrowd() {
    for (int edit = 0; edit < 40_000; edit++) {
      saveLatency.onSaved(1_000, 130);
    }
    assertThat(fanOutDelay.delayMillis(CROWD, CROWD, false)).isEqualTo(quickDelay);
  }

  @Test
  void aSlowSpellIsForgottenOnANodeWhereNobodyTypesAnyMore() {
    saveEachMillisecond(20);
    for (int tick = 0; tick < 30_000 / NodeContext.TICK_MILLIS; tick++) {
      saveLatency.tick();
    }
    assertThat(fanOutDelay.delayMillis(CROWD, CROWD, false)).isEqualTo(quickDelay);
  }

  private void saveEachMillisecond(int waitedMillis) {
    for (int now = 1; now <= 1_000; now++) {
      saveLatency.onSaved(now, waitedMillis);
    }
  }
}
