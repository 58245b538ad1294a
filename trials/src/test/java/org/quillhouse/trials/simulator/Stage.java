package org.quillhouse.trials.simulator;

import java.util.List;

/// A world for a test that causes its own troubles.
final class Stage {
  private Stage() {}

  /// Nine nodes and one story, where nothing goes wrong by chance.
  static World calm(String story, Timeline time) {
    var mix = new Mix(9, 1, List.of(story), 0, 20, 10, List.of(), 0, 0, 500, 500, 500);
    return new World(mix, new Dice(1), time);
  }
}
