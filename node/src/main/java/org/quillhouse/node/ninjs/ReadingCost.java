package org.quillhouse.node.ninjs;

import com.sun.management.ThreadMXBean;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.quillhouse.node.http.HttpProblem;

/// Measures the memory and the processor time that reading one document takes. A few bytes of HTML
/// can have a parser build any amount, so nothing is estimated from the input: the JVM says what
/// this thread has allocated. It says that only of a platform thread.
final class ReadingCost {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /// The longest story takes about two seconds.
  private static final Duration MAX_TIME = Duration.ofSeconds(10);

  private static final int STEPS_A_CHECK = 32;

  private final LongConsumer reserve;
  private final long beganNanos = THREADS.getCurrentThreadCpuTime();
  private final long beganBytes = THREADS.getCurrentThreadAllocatedBytes();
  private int steps;

  /// @param reserve is told how many bytes are needed so far, and may throw
  ReadingCost(LongConsumer reserve) {
    this.reserve = reserve;
  }

  /// Every loop whose length the input decides calls this.
  ///
  /// @throws HttpProblem 413 if it has taken too long
  void step() {
    if (++steps % STEPS_A_CHECK == 0) {
      check();
    }
  }

  /// Checks the cost whenever a parser asks for more of `text`.
  Reader readerOf(String text) {
    return new FilterReader(new StringReader(text)) {
      @Override
      public int read(char[] into, int offset, int length) throws IOException {
        check();
        return super.read(into, offset, length);
      }
    };
  }

  private void check() {
    reserve.accept(THREADS.getCurrentThreadAllocatedBytes() - beganBytes);
    if (THREADS.getCurrentThreadCpuTime() - beganNanos > MAX_TIME.toNanos()) {
      throw new HttpProblem(413, "This HTML is too intricate: reading it takes over 10 seconds.");
    }
  }
}
