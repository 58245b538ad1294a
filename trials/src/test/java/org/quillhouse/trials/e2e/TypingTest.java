package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// Typing on the newsroom's whole cluster, or on as much of it as this machine has cores for.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class TypingTest {
  private static final int NODES =
      3 * Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 10);

  private final LocalCluster cluster = LocalCluster.brief(NODES).start();

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aStoryOpenOnEveryNodeAtOnceEndsTheSameEverywhere(@TempDir Path dir) {
    var random = new Random(1);
    try (var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      List<String> typists = users.seatTypists(NODES, "budget");
      var expected = new TreeSet<Integer>();
      for (int key = 0; key < 60 * NODES; key++) {
        String typist = typists.get(key % NODES);
        int length = users.laptops.call(typist, "digest", "story", "budget").get("length").asInt();
        int at = random.nextInt(length + 1);
        boolean deletes = random.nextInt(5) == 0;
        // Others' deletes may shorten the story meanwhile, and then the edit is an error.
        JsonNode reply =
            (deletes
                    ? users.laptops.send(typist, "delete", "story", "budget", "at", at, "count", 1)
                    : users.laptops.send(
                        typist, "type", "story", "budget", "at", at, "text", LaptopUsers.key(key)))
                .join();
        if (reply.has("deleted")) {
          expected.remove(reply.get("deleted").asString().codePointAt(0));
        } else if (reply.has("edit")) {
          expected.add(LaptopUsers.key(key).codePointAt(0));
        }
      }

      String text = users.agreedText("budget", typists);

      assertThat(text.codePoints().sorted().boxed().toList())
          .hasSizeGreaterThan(20 * NODES)
          .isEqualTo(List.copyOf(expected));
      for (Node node : cluster.nodes()) {
        assertThat(LaptopUsers.savedText(cluster, node, "budget")).as(node.name()).isEqualTo(text);
      }
    }
  }

  @Test
  void noRunIsSplitWhen150TypistsShareOneTallyLine(@TempDir Path dir) {
    int rounds = 3;
    int keys = 8;
    var random = new Random(2);
    try (var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      List<String> typists = users.seatTypists(150, "tally");
      var turns = new ArrayList<Integer>();
      IntStream.range(0, 150).forEach(i -> turns.addAll(Collections.nCopies(rounds * keys, i)));
      Collections.shuffle(turns, random);
      int[] typed = new int[150];
      for (int i : turns) {
        String key = LaptopUsers.key(i * rounds * keys + typed[i]);
        if (typed[i]++ % keys == 0) {
          users.append(typists.get(i), "tally", key);
        } else {
          users.laptops.call(typists.get(i), "type", "story", "tally", "text", key);
        }
      }

      String text = users.agreedText("tally", typists);

      assertThat(text.codePoints().count()).isEqualTo(turns.size());
      for (int first = 0; first < turns.size(); first += keys) {
        assertThat(text)
            .contains(
                IntStream.range(first, first + keys)
                    .mapToObj(LaptopUsers::key)
                    .collect(Collectors.joining()));
      }
    }
  }
}
