package org.quillhouse.node.net;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import org.junit.jupiter.api.Test;

/// No test may slew the real clock, so the kernel is played here.
@SuppressWarnings("restricted")
class MachineClockTest {
  private static final int CLOCK_MONOTONIC_RAW = 4;

  @Test
  void itDoesNotCountWhatChronyHasSlewed() throws ReflectiveOperationException {
    MethodHandle kernel =
        MethodHandles.lookup()
            .findStatic(
                MachineClockTest.class, "afterSlewing", MachineClock.CLOCK_GETTIME.toMethodType());
    try (var arena = Arena.ofConfined()) {
      MemorySegment function =
          Linker.nativeLinker().upcallStub(kernel, MachineClock.CLOCK_GETTIME, arena);

      assertThat(new MachineClock(function).millis()).isEqualTo(120_250);
    }
  }

  @Test
  void theRealOneRunsAboutAsFastAsTheJvms() throws InterruptedException {
    long beforeNanos = System.nanoTime();
    long first = MachineClock.nowMillis();
    Thread.sleep(100);
    long passedMillis = MachineClock.nowMillis() - first;

    assertThat(passedMillis).isBetween(80L, (System.nanoTime() - beforeNanos) / 800_000);
  }

  /// `clock_gettime`, after two minutes in which every other clock has run a twelfth faster.
  static int afterSlewing(int clock, MemorySegment address) {
    MemorySegment time = address.reinterpret(2 * Long.BYTES);
    time.setAtIndex(JAVA_LONG, 0, clock == CLOCK_MONOTONIC_RAW ? 120 : 130);
    time.setAtIndex(JAVA_LONG, 1, 250_000_000);
    return 0;
  }
}
