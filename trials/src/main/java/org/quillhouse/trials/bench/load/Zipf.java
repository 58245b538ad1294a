package org.quillhouse.trials.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/// Draws stories by popularity: the n-th is chosen in proportion to 1/n^0.8. The ranks begin again
/// with each desk's stories, or else more desks would have a larger audience in the first.
final class Zipf {
  private static final double EXPONENT = 0.8;

  private final double[] cumulative;

  Zipf(int count) {
    cumulative = new double[count];
    Arrays.setAll(cumulative, story -> weight(story % LoadShape.DESK_STORIES));
    Arrays.parallelPrefix(cumulative, Double::sum);
  }

  static double weight(int rank) {
    return Math.pow(rank + 1, -EXPONENT);
  }

  int draw(RandomGenerator random) {
    int found =
        Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
    return found >= 0 ? found : -found - 1;
  }
}
