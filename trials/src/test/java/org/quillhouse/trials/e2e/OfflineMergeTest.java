package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.bench.text.BigStory;
import org.quillhouse.trials.bench.text.TypedSplice;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;
import tools.jackson.databind.JsonNode;

/// The desk types ASCII and the reporter does not, so each one's work can be found in the merge.
final class OfflineMergeTest {
  private static final String STORY = "trial";
  private static final int BYSTANDERS_KEY = '§';

  @TempDir Path dir;

  @Test
  void fortyThousandOfflineEditsSurviveARestartAndMergeWhileOthersType() throws Exception {
    BigStory big = BigStory.generate(1);
    try (var cluster = LocalCluster.of(3).start();
        var users = new LaptopUsers(cluster, dir.resolve("desk"))) {
      users.startLaptop("ana", cluster.node("n1"), STORY);
      users.appendAndSave("ana", STORY, big.base());
      String offlineText;
      try (var train = new LaptopUsers(cluster, dir.resolve("train"))) {
        train.startLaptop("rui", cluster.node("n2"), STORY);
        train.laptops.call("rui", "offline");
        typeOffline(train.laptops, big.base().length());
        offlineText = train.text("rui", STORY);
        train.laptops.call("rui", "stop");
      }
      users.laptops.awaitSaved("ana", STORY, typeBursts(users.laptops, big.bursts()));
      users.startLaptop("ben", cluster.node("n3"), STORY);

      try (var train = new LaptopUsers(cluster, dir.resolve("train"))) {
        train.startLaptop("rui", cluster.node("n2"), STORY);
        int bystandersKeys = 0;
        do {
          users.appendAndSave("ben", STORY, Character.toString(BYSTANDERS_KEY));
          bystandersKeys++;
        } while (train.laptops.savedEdit("rui", STORY) < BigStory.OFFLINE_KEYS
            && bystandersKeys < 100_000);

        String merged = train.agreedText(STORY, List.of("rui"));
        assertThat(Sha256.of(users.agreedText(STORY, List.of("ana", "ben"))))
            .isEqualTo(Sha256.of(merged));
        assertThat(Sha256.of(only(merged, c -> c < 128)))
            .as("the desk's text")
            .isEqualTo(Sha256.of(big.typed().text()));
        assertThat(Sha256.of(only(merged, Character::isSupplementaryCodePoint)))
            .as("the reporter's text")
            .isEqualTo(Sha256.of(only(offlineText, Character::isSupplementaryCodePoint)));
        assertThat(only(merged, c -> c == BYSTANDERS_KEY)).hasSize(bystandersKeys);
      }
    }
  }

  /// Words of nine keys at scattered places, each with its last key taken back.
  private static void typeOffline(LaptopsDriver laptops, int startLength) {
    var random = new Random(3);
    var requests = new Requests(laptops, "rui");
    for (int word = 0; word < BigStory.OFFLINE_KEYS / 10; word++) {
      int at = random.nextInt(startLength + 8 * word + 1);
      for (int key = 0; key < 9; key++) {
        requests.send(
            "type", "story", STORY, "at", at + key, "text", LaptopUsers.key(9 * word + key));
      }
      requests.send("backspace", "story", STORY, "count", 1);
    }
    assertThat(requests.lastEdit()).isEqualTo(BigStory.OFFLINE_KEYS);
  }

  private static long typeBursts(LaptopsDriver laptops, List<TypedSplice> bursts) {
    var requests = new Requests(laptops, "ana");
    for (TypedSplice burst : bursts) {
      if (burst.deleted() > 0) {
        requests.send("delete", "story", STORY, "at", burst.at(), "count", burst.deleted());
      } else {
        requests.send("type", "story", STORY, "at", burst.at(), "text", burst.inserted());
      }
    }
    return requests.lastEdit();
  }

  private static String only(String text, IntPredicate wanted) {
    int[] kept = text.codePoints().filter(wanted).toArray();
    return new String(kept, 0, kept.length);
  }

  /// One laptop's edits, sent without waiting for each reply.
  private static final class Requests {
    private final LaptopsDriver laptops;
    private final String laptop;
    private final ArrayDeque<CompletableFuture<JsonNode>> replies = new ArrayDeque<>();
    private long lastEdit;

    Requests(LaptopsDriver laptops, String laptop) {
      this.laptops = laptops;
      this.laptop = laptop;
    }

    void send(String action, Object... fields) {
      replies.add(laptops.send(laptop, action, fields));
      awaitAllBut(500);
    }

    long lastEdit() {
      awaitAllBut(0);
      return lastEdit;
    }

    private void awaitAllBut(int count) {
      while (replies.size() > count) {
        JsonNode reply = replies.remove().join();
        assertThat(reply.has("edit")).as("%s", reply).isTrue();
        lastEdit = reply.get("edit").asLong();
      }
    }
  }
}
