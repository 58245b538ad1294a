package org.quillhouse.trials.faults;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/// The stories of one run: a hot one, and many whose popularity falls off as in Zipf's law. Their
/// ids are new for each run, so that a cluster can be used again. Any thread may call it.
final class Stories {
  /// Flattens the top of the curve, or the best-liked ordinary story would outdo the hot one.
  private static final int RANK_OFFSET = 20;

  private final String prefix;
  private final int count;
  private final Map<String, Story> known = new ConcurrentHashMap<>();

  Stories(String prefix, int count) {
    this.prefix = prefix;
    this.count = count;
  }

  Story hot() {
    return named(prefix + "-hot");
  }

  Story drawOrdinary(RandomGenerator random) {
    double offset = Math.min(RANK_OFFSET, count / 100.0 + 0.1);
    double rank = offset * (Math.pow(1 + count / offset, random.nextDouble()) - 1);
    return named(prefix + "-" + (int) rank);
  }

  Story named(String id) {
    return known.computeIfAbsent(id, Story::new);
  }

  /// Those last edited after the given time, the latest first.
  List<Story> editedSince(long micros) {
    record Dated(Story story, long micros) {}
    return known.values().stream()
        .map(story -> new Dated(story, story.lastEditMicros()))
        .filter(dated -> dated.micros() > micros)
        .sorted((a, b) -> Long.compare(b.micros(), a.micros()))
        .map(Dated::story)
        .toList();
  }

  void forget(String laptop) {
    known.values().forEach(story -> story.forget(laptop));
  }
}
