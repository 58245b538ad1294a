package org.quillhouse.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.LoopTimes;

final class MetricsTest {
  private static final int TURNS = 200_000;

  private final CoreLoop core = new CoreLoop(_ -> {});
  private final Metrics metrics = new Metrics(core);

  @AfterEach
  void stop() {
    core.stop();
  }

  @Test
  void recordingInTheHistogramsMakesNoGarbage() {
    LoopTimes times = metrics.loopTimes();
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    record(times);

    long before = threads.getCurrentThreadAllocatedBytes();
    record(times);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(TURNS);
  }

  private void record(LoopTimes times) {
    for (long nanos = 0; nanos < 100L * TURNS; nanos += 100) {
      times.turn().accept(nanos);
      times.taskWait().accept(nanos);
      times.queueWait().accept(nanos);
      metrics.onDiskWrite(nanos);
      metrics.onSaved(nanos / 1_000_000);
    }
  }
}
