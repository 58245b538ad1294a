package org.quillhouse.trials.bench.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/// Who has which story open under Hocuspocus's load, as `deskSpecs` in `trials/rivals` decides it.
///
/// A story has 2.1 laptops on average: one each, and the rest by Zipf's law. The pattern repeats
/// with every 1,250 laptops, so that a laptop gets about 14 deliveries a second however many there
/// are.
public final class RivalSeating {
  private static final int REPEAT_LAPTOPS = 1_250;
  private static final double LAPTOPS_A_STORY = 2.1;

  private RivalSeating() {}

  /// How many laptops each story has.
  public static List<Integer> audiences(int laptops) {
    var audiences = new ArrayList<Integer>();
    for (int left = laptops; left > 0; left -= REPEAT_LAPTOPS) {
      int count = Math.min(left, REPEAT_LAPTOPS);
      int stories = (int) Math.max(1, Math.round(count / LAPTOPS_A_STORY));
      double allWeights = IntStream.range(0, stories).mapToDouble(Zipf::weight).sum();
      double seated = 0;
      for (int rank = 0; rank < stories; rank++) {
        long before = Math.round(seated);
        seated += Zipf.weight(rank) / allWeights * (count - stories);
        audiences.add((int) (1 + Math.round(seated) - before));
      }
    }
    return audiences;
  }

  /// The number of each laptop's story, shuffled so that a story's laptops start on any nodes.
  static List<Integer> stories(int laptops, RandomGenerator random) {
    var stories = new ArrayList<Integer>();
    List<Integer> audiences = audiences(laptops);
    for (int story = 0; story < audiences.size(); story++) {
      stories.addAll(Collections.nCopies(audiences.get(story), story));
    }
    Collections.shuffle(stories, random);
    return stories;
  }
}
