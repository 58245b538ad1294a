package org.quillhouse.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EmbargoClockTest {
  private static long medianMillis() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  @Test
  void aRequestSeesTheEndOfAnEmbargoThatEndedBeforeItArrived() throws InterruptedException {
    var clock = new EmbargoClock(() -> medianMillis() - 70, () -> 70, () -> {});
    long endedMillis = medianMillis();

    clock.catchUp(System.nanoTime());

    assertThat(clock.millis()).isGreaterThanOrEqualTo(endedMillis);
  }

  @Test
  void aRequestAfterASuspensionWaitsForNewReadings() throws InterruptedException {
    var missedMillis = new AtomicLong(2_500);
    var clock =
        new EmbargoClock(
            () -> medianMillis() - missedMillis.get(), () -> 0, () -> missedMillis.set(0));
    long endedMillis = medianMillis();

    clock.catchUp(System.nanoTime());

    assertThat(clock.millis()).isGreaterThanOrEqualTo(endedMillis);
  }

  @Test
  @Timeout(60)
  void theTimeThatARequestHasTakenCountsTowardsItsWait() throws InterruptedException {
    long lagMillis = 3_600_000;
    var clock = new EmbargoClock(() -> medianMillis() - lagMillis, () -> lagMillis, () -> {});
    long arrivedMillis = medianMillis() - lagMillis;

    clock.catchUp(arrivedMillis * 1_000_000);

    assertThat(clock.millis()).isGreaterThanOrEqualTo(arrivedMillis);
  }

  @Test
  void betterReadingsEndTheWait() throws InterruptedException {
    var lagMillis = new AtomicLong(Long.MAX_VALUE);
    var clock =
        new EmbargoClock(EmbargoClockTest::medianMillis, () -> lagMillis.getAndSet(0), () -> {});

    clock.catchUp(System.nanoTime());

    assertThat(lagMillis).hasValue(0);
  }
}
