package org.quillhouse.node.net;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;

/// No test may slew the real clock, so the kernel is played here.
@SuppressWarnings("restricted")
class MachineClockTest {
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final long STOPPED_AT_MILLIS = -42;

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

  /// The two clocks of this machine may well agree, so the loop is given another `MachineClock`.
  @Test
  void itIsTheOneThatTheCoreReads() throws ReflectiveOperationException {
    Class<?> loop = new WithAStoppedClock().loadClass(CoreLoop.class.getName());
    Consumer<Throwable> onBroken = _ -> {};
    var core = (Clock) loop.getConstructor(Consumer.class).newInstance(onBroken);
    try {
      assertThat(core.machineMillis()).isEqualTo(STOPPED_AT_MILLIS);
    } finally {
      loop.getMethod("stop").invoke(core);
    }
  }

  /// `clock_gettime`, after two minutes in which every other clock has run a twelfth faster.
  static int afterSlewing(int clock, MemorySegment address) {
    MemorySegment time = address.reinterpret(2 * Long.BYTES);
    time.setAtIndex(JAVA_LONG, 0, clock == CLOCK_MONOTONIC_RAW ? 120 : 130);
    time.setAtIndex(JAVA_LONG, 1, 250_000_000);
    return 0;
  }

  /// Loads this package anew, with a [MachineClock] that stands still.
  private static final class WithAStoppedClock extends ClassLoader {
    WithAStoppedClock() {
      super(CoreLoop.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.startsWith(CoreLoop.class.getPackageName() + ".")) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      byte[] bytes = name.equals(MachineClock.class.getName()) ? stoppedClock() : bytesOf(name);
      return defineClass(name, bytes, 0, bytes.length);
    }

    private static byte[] stoppedClock() {
      return ClassFile.of()
          .build(
              ClassDesc.of(MachineClock.class.getName()),
              type ->
                  type.withMethodBody(
                      "nowMillis",
                      MethodTypeDesc.of(ConstantDescs.CD_long),
                      ClassFile.ACC_STATIC,
                      code -> code.loadConstant(STOPPED_AT_MILLIS).lreturn()));
    }

    private byte[] bytesOf(String name) throws ClassNotFoundException {
      try (var in = getResourceAsStream(name.replace('.', '/') + ".class")) {
        return Objects.requireNonNull(in, name).readAllBytes();
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }
  }
}
