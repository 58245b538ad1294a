package org.quillhouse.trials.simulator.world;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/// A seeded random generator. Each part of a run forks its own, so that a change to one part leaves
/// the others' draws alone.
public final class SeededRandom implements RandomGenerator {
  private final SplittableRandom source;

  public SeededRandom(long seed) {
    source = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return source.nextLong();
  }

  public SeededRandom fork() {
    return new SeededRandom(nextLong());
  }

  public boolean oneIn(int times) {
    return nextInt(times) == 0;
  }

  /// From `least` to `most`, with every order of magnitude as likely as any other.
  public int scaled(int least, int most) {
    return (int) (least * StrictMath.pow((most + 1.0) / least, nextDouble()));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }
}
