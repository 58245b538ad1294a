package org.quillhouse.text;

import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/// Runs a random test for many seeds, and on failure says how to run that one again.
///
/// `-Dseed=N` runs one seed, and `-Dseeds=N` runs that many in place of the test's usual number.
public final class Seeds {
  private Seeds() {}

  public static void forEach(int usualCount, Consumer<Random> test) {
    Long only = Long.getLong("seed");
    (only != null ? LongStream.of(only) : LongStream.range(0, Long.getLong("seeds", usualCount)))
        .forEach(seed -> run(seed, test));
  }

  private static void run(long seed, Consumer<Random> test) {
    try {
      // Small seeds give java.util.Random nearly the same first numbers.
      test.accept(new Random(seed * 0x9E3779B97F4A7C15L));
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Replay with: ./mvnw -pl text test -Dseed=" + seed, e);
    }
  }
}
