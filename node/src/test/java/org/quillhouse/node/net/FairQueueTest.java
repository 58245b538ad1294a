package org.quillhouse.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class FairQueueTest {
  private static final long WORK_NANOS = 30_000_000;

  /// One of Mallory's connections, with one message that is a lot of work.
  private final class Window implements FairQueue.Sender {
    @Override
    public Object fairnessKey() {
      return "mallory";
    }

    @Override
    public boolean handleNext() {
      for (long start = System.nanoTime(); System.nanoTime() - start < WORK_NANOS; ) {
        Thread.onSpinWait();
      }
      handledAtNanos = System.nanoTime();
      return false;
    }
  }

  /// It opens 16 stories, and offers a key in each. A message takes a cold node 2 ms.
  private final class ReturningLaptop implements FairQueue.Sender {
    private int messages = 32;

    @Override
    public Object fairnessKey() {
      return "ana";
    }

    @Override
    public boolean handleNext() {
      nowNanos += 2_000_000;
      return --messages > 0;
    }
  }

  private long handledAtNanos;
  private long nowNanos;

  @Test
  void aLaptopWithManyStoriesDoesNotWaitASlowTurnForEachWhileItsNodeStarts() {
    assertThat(slowTurnsToServeALaptop(true)).isEqualTo(2);
  }

  @Test
  void afterThatALongQueueOfItsOwnGainsAUserNothing() {
    assertThat(slowTurnsToServeALaptop(false)).isEqualTo(32);
  }

  @Test
  void theWaitInTheSocketsDuringLongTurnsIsReportedThoughTheQueueIsEmptied() {
    var queue = new FairQueue(() -> nowNanos);
    var delays = new ArrayList<Long>();
    queue.reportDelayTo(delays::add);

    for (long turnMillis : new long[] {300, 2, 200, 2, 2}) {
      queue.onTurn(turnMillis * 1_000_000);
      queue.serve();
    }

    assertThat(delays).containsExactly(300L, 300L, 200L, 200L);
  }

  @Test
  void aPausedQueueServesNobodyAndDoesNotCountThePauseAsADelay() {
    var queue = new FairQueue(() -> nowNanos);
    var delays = new ArrayList<Long>();
    queue.reportDelayTo(delays::add);
    queue.join(new ReturningLaptop());

    queue.setPaused(true);
    queue.serve();
    assertThat(nowNanos).as("the time spent on laptops").isZero();
    assertThat(queue.isIdle()).as("whether the loop may sleep").isTrue();

    nowNanos += 500_000_000;
    queue.setPaused(false);
    queue.serve();
    assertThat(nowNanos).isGreaterThan(500_000_000);
    assertThat(delays).containsExactly(0L);
  }

  private int slowTurnsToServeALaptop(boolean isStarting) {
    var queue = new FairQueue(() -> nowNanos);
    queue.setStarting(isStarting);
    queue.join(new ReturningLaptop());
    int turns = 0;
    for (; !queue.isIdle(); turns++) {
      queue.serve();
      nowNanos += 100_000_000;
    }
    return turns;
  }

  /// The delay makes a node ask every laptop to wait, so one user must not be able to make it up.
  @Test
  void aUsersWaitForTheirOtherConnectionIsNotReportedAsDelay() {
    var queue = new FairQueue();
    queue.join(new Window());
    queue.join(new Window());
    while (handledAtNanos == 0) {
      queue.serve();
    }
    var excessMillis = new ArrayList<Long>();
    queue.reportDelayTo(
        millis -> excessMillis.add(millis - (System.nanoTime() - handledAtNanos) / 1_000_000));

    queue.serve();

    assertThat(excessMillis).singleElement().matches(millis -> millis <= 0);
  }
}
