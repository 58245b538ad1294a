package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EmbargoClockTest {
  private static long medianMillis() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  @Test
  void aRequestSeesTheEndOfAnEmbargoThatEndedBeforeItArrived() throws InterruptedException {
    var clock = new EmbargoClock(() -> medianMillis() - 70, () -> 70);
    long endedMillis = medianMillis();

    clock.catchUp();

    assertThat(clock.millis()).isGreaterThanOrEqualTo(endedMillis);
  }

  @Test
  void betterReadingsEndTheWait() throws InterruptedException {
    var lagMillis = new AtomicLong(Long.MAX_VALUE);
    var clock = new EmbargoClock(EmbargoClockTest::medianMillis, () -> lagMillis.getAndSet(0));

    clock.catchUp();

    assertThat(lagMillis).hasValue(0);
  }
}
