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

  private long handledAtNanos;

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
