package org.quillhouse.trials.faults;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.check.Promise;

/// Overloads a node until it refuses, and kills it while it does.
///
/// A laptop has only a little unsaved on each story's link, so it takes hundreds of stories, and
/// two frozen racks so that nothing is saved. The desk's own laptops on that node may be refused
/// too.
final class Flood {
  private static final int FEEDS = 10;
  private static final int STORIES_A_FEED = 32;
  private static final int PASTES = 18;
  private static final int PASTE_CHARACTERS = 15_000;
  private static final String NODE_IS_FULL = "too many edits are waiting to be saved";

  private final Scene scene;
  private final Machines machines;
  private final Map<String, String> feedOf = new LinkedHashMap<>();

  Flood(Scene scene, Machines machines) {
    this.scene = scene;
    this.machines = machines;
  }

  /// @param racks the victim's first
  void run(Node victim, List<List<Node>> racks) {
    try (Annex annex = scene.desk().annex()) {
      openStories(annex, List.of(victim, scene.any(racks.get(1))));
      List<Node> frozen = machines.allBut(racks.getFirst());
      machines.pause(frozen);
      try {
        for (int i = 0; i < PASTES; i++) {
          for (var story : feedOf.entrySet()) {
            annex.type(story.getValue(), story.getKey(), -1, paste(story.getKey(), i));
          }
          annex.awaitReplies();
        }
        annex.await(
            Promise.NO_SILENT_LOSS,
            "a refusal from a full node, without which the round shows nothing",
            () -> annex.refusals().containsKey(NODE_IS_FULL));
        scene.letRun(0.5);
      } finally {
        machines.resume(frozen);
      }
      scene.recorder().sleep(0.5 * scene.random().nextDouble());
      machines.kill(List.of(victim));
      scene.letRun(0.5);
      machines.startAndAwait(List.of(victim));
      annex.awaitSaved();
      scene.recorder().note("the flood is saved, after these refusals: " + annex.refusals());
      annex.check(feedOf.keySet().stream().collect(Collectors.toMap(it -> it, Flood::flawIn)));
    }
  }

  private void openStories(Annex annex, List<Node> nodes) {
    for (int i = 0; i < FEEDS; i++) {
      String feed = scene.desk().stories().newId("feed");
      annex.start(feed, nodes);
      for (int j = 0; j < STORIES_A_FEED; j++) {
        String story = scene.desk().stories().newId("results");
        annex.open(feed, story);
        feedOf.put(story, feed);
      }
    }
  }

  private static String paste(String story, int number) {
    String line = story + " " + number + "\n";
    return line.repeat(PASTE_CHARACTERS / line.length());
  }

  private static Function<String, Optional<String>> flawIn(String story) {
    return text -> {
      String typed =
          IntStream.range(0, PASTES).mapToObj(i -> paste(story, i)).collect(Collectors.joining());
      return text.equals(typed)
          ? Optional.empty()
          : Optional.of(
              "its %,d characters are not the %,d typed".formatted(text.length(), typed.length()));
    };
  }
}
