package org.quillhouse.sync.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TempoTest {
  private static final int CROWD = 45;

  private final SaveTime saveTime = new SaveTime();
  private final Tempo tempo = new Tempo(1, saveTime);
  private final long quickRest = tempo.restMillis(CROWD);

  @Test
  void aCrowdIsServedLessOftenWhileSavesAreSlow() {
    saveEachMillisecond(20);
    assertThat(tempo.restMillis(CROWD)).isEqualTo(20);

    saveEachMillisecond(1);
    assertThat(tempo.restMillis(CROWD)).isEqualTo(quickRest);
  }

  @Test
  void aFewReadersNeverWait() {
    saveEachMillisecond(20);
    assertThat(tempo.restMillis(3)).isZero();
  }

  @Test
  void oneReportersBacklogDoesNotSlowTheCrowd() {
    for (int edit = 0; edit < 40_000; edit++) {
      saveTime.onSaved(1_000, 130);
    }
    assertThat(tempo.restMillis(CROWD)).isEqualTo(quickRest);
  }

  @Test
  void aSlowSpellIsForgottenOnANodeWhereNobodyTypesAnyMore() {
    saveEachMillisecond(20);
    for (int tick = 0; tick < 30_000 / NodeContext.TICK_MILLIS; tick++) {
      saveTime.tick();
    }
    assertThat(tempo.restMillis(CROWD)).isEqualTo(quickRest);
  }

  private void saveEachMillisecond(int waitedMillis) {
    for (int now = 1; now <= 1_000; now++) {
      saveTime.onSaved(now, waitedMillis);
    }
  }
}
