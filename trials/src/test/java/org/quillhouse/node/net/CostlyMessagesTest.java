package org.quillhouse.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.pacing.LoadShedder;
import org.quillhouse.trials.KnownBug;

/// One user sends twenty messages that each take the core 100 ms, which is within their burst.
class CostlyMessagesTest implements FairQueue.Sender {
  private long nowNanos;
  private int messages = 20;

  @Test
  @KnownBug("the gap that everybody is told of")
  void oneUsersCostlyMessagesDoNotMakeTheNodeBusyForOthers() {
    var queue = new FairQueue(() -> nowNanos);
    var shedder = new LoadShedder();
    queue.reportDelayTo(millis -> shedder.onQueueingDelay(nowNanos / 1_000_000, millis));

    for (queue.join(this); messages > 0; nowNanos += 1_000_000) {
      long beganNanos = nowNanos;
      queue.serve();
      queue.onTurn(nowNanos - beganNanos);
    }

    assertThat(shedder.gapMillis(1)).as("the gap that everybody is told of").isZero();
  }

  @Override
  public Object fairnessKey() {
    return "mallory";
  }

  @Override
  public boolean handleNext() {
    nowNanos += 100_000_000;
    return --messages > 0;
  }
}
