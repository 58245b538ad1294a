package org.quillhouse.trials.simulator.actors;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.SeededRandom;

/// Stories that are on the founders' disks before a run begins, as after a restore. Few runs last
/// long enough for a typed story to fall quiet, so these are what ranges carry (R12). The oracle
/// holds them to the same promises as any other.
final class QuietStories {
  private static final int MOST = 6;

  /// Two of these do not fit in a shard's first range, since random letters pack badly.
  private static final int LONG_CHARACTERS = 20_000;

  private QuietStories() {}

  /// Most share a shard with a story that is typed in, since faults aim at those. Some are such a
  /// story's beginning.
  static Map<String, Edit> draw(RunShape shape, SeededRandom random) {
    var stories = new LinkedHashMap<String, Edit>();
    boolean areLong = random.oneIn(20);
    for (int left = random.nextInt(-MOST / 2, MOST + 1); left > 0; left--) {
      String typed = random.pick(shape.stories());
      String story =
          random.oneIn(MOST) && !areLong ? typed : neighbourOf(typed, shape.shards(), random);
      int[] letters =
          random.ints(areLong ? LONG_CHARACTERS : random.scaled(1, 600), '一', '龥').toArray();
      var text = new String(letters, 0, letters.length);
      stories.put(story, new Replica().insert(new Author("archivist", left), 0, text, 0));
    }
    return stories;
  }

  private static String neighbourOf(String story, Shards shards, SeededRandom random) {
    boolean isAnywhere = random.oneIn(4);
    return Stream.generate(() -> "q" + random.nextInt(1_000_000))
        .filter(id -> isAnywhere || shards.of(id) == shards.of(story))
        .findFirst()
        .orElseThrow();
  }
}
