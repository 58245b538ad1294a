package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.bench.fixture.SlowLinkProxy;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;
import tools.jackson.databind.JsonNode;

/// A laptop on a slow connection dies in the middle of sending one large edit, and later comes
/// back.
final class AtomicEditTest {
  @SuppressWarnings("NullAway.Init")
  private static LocalCluster cluster;

  @TempDir Path dir;

  private final Random random = new Random(1);
  private final List<JsonNode> changes = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.brief(3).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void aPasteIsWholeOrNotThereAndItsUploadGoesOnWhereItStopped() throws Exception {
    int[] letters = random.ints(250_000, 0x4E00, 0x9000).toArray();
    String paste = new String(letters, 0, letters.length);
    try (LaptopsDriver desk = desk("paste")) {
      desk.awaitSaved(
          "ben", "paste", edit(desk.call("ben", "type", "story", "paste", "text", "!")));

      // It packs to about 560 kB.
      long resent = dieInUpload(desk, "paste", 300_000, paste + "!", "type", "text", paste);

      assertThat(resent).isLessThan(400_000);
    }
  }

  @Test
  void aDeleteOfScatteredPiecesIsWholeOrNotThere() throws Exception {
    int pieces = 25_000;
    try (LaptopsDriver desk = desk("cut")) {
      for (int i = 1; i < pieces; i++) {
        var _ = desk.send("ben", "type", "story", "cut", "at", random.nextInt(i), "text", "x");
      }
      desk.awaitSaved("ben", "cut", edit(desk.call("ben", "type", "story", "cut", "text", "x")));

      dieInUpload(desk, "cut", 15_000, "", "delete", "count", pieces);
    }
  }

  /// Ana makes one edit at the start, and dies when `bytes` of it have reached her node.
  ///
  /// @return how many bytes she sends after her restart
  private long dieInUpload(
      LaptopsDriver desk,
      String story,
      int bytes,
      String after,
      String action,
      String field,
      Object value)
      throws Exception {
    Node node = cluster.node("n1");
    String before = LaptopUsers.savedText(cluster, node, story);
    try (LaptopsDriver train = laptops("train")) {
      start(train, "ana", node.url());
      train.call("ana", "open", "story", story);
      train.call("ana", "offline");
      train.call("ana", action, "story", story, "at", 0, field, value);
      train.call("ana", "stop");
    }
    try (var line = new SlowLinkProxy(node.url(), random)) {
      // The line stops the upload itself, since this thread may be too late to.
      line.blockUpAt(bytes);
      try (LaptopsDriver train = laptops("train")) {
        start(train, "ana", line.url());
        while (line.payloadUp() < bytes) {
          assertThat(train.process().isAlive()).isTrue();
          Thread.sleep(1);
        }
        line.drop();
        train.kill();
      }

      // Ben's key is saved behind all that came, and is not held up by it.
      desk.awaitSaved(
          "ben", story, edit(desk.call("ben", "type", "story", story, "at", -1, "text", ".")));
      assertEveryCopyIs(desk, story, before + ".");
      assertThat(changes).isEmpty();

      line.unblockUp();
      long sentBefore = line.payloadUp();
      try (LaptopsDriver train = laptops("train")) {
        start(train, "ana", line.url());
        train.awaitSaved("ana", story, 1);
      }
      assertEveryCopyIs(desk, story, after + ".");
      eventually(() -> assertThat(changes.size()).as("changes told to a watcher").isOne());
      return line.payloadUp() - sentBefore;
    }
  }

  private static void assertEveryCopyIs(LaptopsDriver desk, String story, String text) {
    String sha256 = Sha256.of(text);
    for (Node node : cluster.nodes()) {
      String saved = LaptopUsers.savedText(cluster, node, story);
      assertThat(saved.length()).isEqualTo(text.length());
      assertThat(Sha256.of(saved)).isEqualTo(sha256);
      assertThat(Sha256.of(cluster.localText(node, story).body())).isEqualTo(sha256);
    }
    eventually(() ->
        assertThat(desk.call("ben", "digest", "story", story).get("sha256").asString())
            .isEqualTo(sha256));
  }

  /// Ben, who watches the story.
  private LaptopsDriver desk(String story) {
    var desk =
        new LaptopsDriver(
            dir.resolve("desk"),
            cluster.ca(),
            List.of(Launcher.QUICK_START),
            event -> {
              if (event.path("event").asString().equals("changed")) {
                changes.add(event);
              }
            });
    start(desk, "ben", cluster.node("n2").url());
    desk.call("ben", "open", "story", story, "watch", true);
    return desk;
  }

  private LaptopsDriver laptops(String folder) {
    return new LaptopsDriver(
        dir.resolve(folder), cluster.ca(), List.of(Launcher.QUICK_START), _ -> {});
  }

  private static void start(LaptopsDriver laptops, String user, String url) {
    String token = cluster.token(user, "reporter");
    laptops.call(user, "start", "token", token, "servers", List.of(url), "only", true);
  }

  private static long edit(JsonNode reply) {
    return reply.get("edit").asLong();
  }
}
