package org.quillhouse.trials.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/// One part's own stream of chance, so that a change to one part leaves the others' draws alone.
final class Dice implements RandomGenerator {
  private final SplittableRandom source;

  Dice(long seed) {
    source = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return source.nextLong();
  }

  Dice fork() {
    return new Dice(nextLong());
  }

  boolean oneIn(int times) {
    return nextInt(times) == 0;
  }

  /// From `least` to `most`, with every order of magnitude as likely as any other.
  int scaled(int least, int most) {
    return (int) (least * StrictMath.pow((most + 1.0) / least, nextDouble()));
  }

  <T> T pick(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }
}
