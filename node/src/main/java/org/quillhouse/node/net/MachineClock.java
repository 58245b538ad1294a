package org.quillhouse.node.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.function.LongSupplier;

/// The time since this machine booted, at the rate of its hardware, by which nodes detect a revert
/// (R16). `System.nanoTime` will not do on Linux: chrony runs that clock up to a twelfth faster or
/// slower to correct the time of day, and the difference looks like time that a machine has missed.
/// Any thread may read it, for one native call.
final class MachineClock {
  private static final int CLOCK_MONOTONIC_RAW = 4;

  static final FunctionDescriptor CLOCK_GETTIME =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS);

  private static final LongSupplier REAL = ofThisMachine();

  private final MethodHandle clockGetTime;

  /// @param function the C library's `clock_gettime`
  @SuppressWarnings("restricted")
  MachineClock(MemorySegment function) {
    clockGetTime = Linker.nativeLinker().downcallHandle(function, CLOCK_GETTIME);
  }

  /// The first call takes about 0.2 s.
  static long nowMillis() {
    return REAL.getAsLong();
  }

  /// Other systems number their clocks differently, and get `System.nanoTime`.
  private static LongSupplier ofThisMachine() {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return () -> Math.floorDiv(System.nanoTime(), 1_000_000);
    }
    return new MachineClock(Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"))
        ::millis;
  }

  long millis() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment time = arena.allocate(JAVA_LONG, 2);
      if ((int) clockGetTime.invokeExact(CLOCK_MONOTONIC_RAW, time) != 0) {
        throw new UnsupportedOperationException("clock_gettime failed");
      }
      return time.getAtIndex(JAVA_LONG, 0) * 1_000 + time.getAtIndex(JAVA_LONG, 1) / 1_000_000;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the machine's clock", e);
    }
  }
}
