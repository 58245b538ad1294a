package org.quillhouse.trials;

import java.util.List;
import java.util.SplittableRandom;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// Reporters who return during [AotTraining], so that a node's first backlog does not run
/// uncompiled on the thread that serves keys. Each node is a home of some, and a guest of others.
final class TrainingBacklogs {
  private static final int STORIES = 12;
  private static final int EDITS = 4_000;

  private TrainingBacklogs() {}

  static void save(ClusterDirectory cluster) {
    try (var pool = new LaptopPool(cluster.ca())) {
      List<Laptop> laptops =
          cluster.nodes().stream().map(node -> start(pool, cluster, node)).toList();
      for (int number = 0; number < STORIES; number++) {
        String id = "backlog-" + number;
        List<Story> copies = laptops.stream().map(laptop -> laptop.open(id).join()).toList();
        copies.getFirst().insert(0, "The jury is out. ".repeat(500));
        copies.getFirst().saved().join();
        for (int i = 0; i < copies.size(); i++) {
          Story copy = copies.get(i);
          // In one turn of the laptop's thread, so that all of it goes as pages.
          laptops.get(i).thread().execute(() -> scatterKeys(copy));
        }
        copies.forEach(copy -> copy.saved().join());
      }
    }
  }

  private static Laptop start(LaptopPool pool, ClusterDirectory cluster, Node node) {
    String user = "reporter-at-" + node.name();
    var options = LaptopOptions.of(cluster.token(user, "reporter"), List.of(node.url()));
    return pool.start(cluster.dir().resolve(user), options.onlyThose()).join();
  }

  private static void scatterKeys(Story story) {
    var random = new SplittableRandom(story.length());
    for (int edit = 1; edit <= EDITS; edit++) {
      if (edit % 10 == 0) {
        int at = random.nextInt(story.length());
        story.delete(at, at + 1);
      } else {
        story.insert(random.nextInt(story.length() + 1), "x");
      }
    }
  }
}
