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

  /// With the next, over ten times what real pages take.
  private static final Duration LEAST_TIME = Duration.ofSeconds(3);

  private static final int NANOS_A_CHARACTER = 2_000;

  private static final int STEPS_A_CHECK = 32;
  private static final int LONG_CHARACTERS = 1_000;

  private final LongConsumer reserve;
  private final long beganNanos = THREADS.getCurrentThreadCpuTime();
  private final long beganBytes = THREADS.getCurrentThreadAllocatedBytes();
  private long allowedNanos = LEAST_TIME.toNanos();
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

  /// Asks beforehand for what one call may make of a long text.
  void before(String text, int bytesACharacter) {
    if (text.length() > LONG_CHARACTERS) {
      reserve.accept(allocatedBytes() + (long) bytesACharacter * text.length());
    }
  }

  /// A longer text may take longer.
  void allowFor(String text) {
    allowedNanos += (long) NANOS_A_CHARACTER * text.length();
  }

  /// Checks the cost whenever a parser asks for more of `text`.
  Reader readerOf(String text) {
    allowFor(text);
    return new FilterReader(new StringReader(text)) {
      @Override
      public int read(char[] into, int offset, int length) throws IOException {
        check();
        return super.read(into, offset, length);
      }
    };
  }

  private long allocatedBytes() {
    return THREADS.getCurrentThreadAllocatedBytes() - beganBytes;
  }

  private void check() {
    reserve.accept(allocatedBytes());
    if (THREADS.getCurrentThreadCpuTime() - beganNanos > allowedNanos) {
      throw new HttpProblem(413, "This HTML is too intricate: reading it takes too long.");
    }
  }
}
