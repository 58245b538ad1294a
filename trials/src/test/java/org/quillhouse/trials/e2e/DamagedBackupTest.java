package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// A backup whose checksum is right has stories that do not decode, as a bug in a node would leave
/// it.
@Timeout(400)
final class DamagedBackupTest {
  @TempDir Path dir;

  @Test
  void aDamagedStoryCostsNoOtherAndIsNeverTakenForNone() throws IOException {
    Path file = dir.resolve("desk.backup");
    String release;
    try (var old = small().start()) {
      var eve = new ApiUser(old, old.node("n1"), old.token("eve", "editor"));
      for (String story : List.of("ruined", "secret", "listless", "sound")) {
        eve.json("PUT", "/stories/" + story + "/text", "Forty dead.");
      }
      eve.share("secret", "{'users':{'eve':'manage'}}");
      eve.share("listless", "{'users':{'eve':'manage'}}");
      release = eve.sign("ruined", "release", null);
      ApiUser.command(old, "backup", file.toString());
    }
    damage(
        file,
        "ruined",
        "secret",
        AccessRecord.copiesOf("secret"),
        AccessRecord.copiesOf("listless"));

    try (var fresh = small().init()) {
      Launcher.Result restored = fresh.restore(file);
      assertThat(restored.status()).isOne();
      assertThat(restored.stderr()).contains("ruined, secret").doesNotContain("listless");
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      Node node = fresh.node("n2");
      var eve = new ApiUser(fresh, node, fresh.token("eve", "editor"));
      var otto = new ApiUser(fresh, node, fresh.token("otto", "reporter"));

      assertThat(LaptopUsers.savedText(fresh, node, "sound")).isEqualTo("Forty dead.");
      assertThat(otto.status("/stories/listless/sign-offs")).isEqualTo(404);
      for (String path : List.of("ruined/text", "secret/text", "secret/sign-offs")) {
        assertThat(
                fresh
                    .send(fresh.request(node, "/api/stories/" + path), otto.token())
                    .join()
                    .status())
            .as(path)
            .isEqualTo(503);
      }
      eve.sign("ruined", "kill", release);

      Path next = dir.resolve("next.backup");
      Launcher.Result partial =
          Launcher.run("backup", next.toString(), "--timeout=10s", "--dir=" + fresh.dir());
      assertThat(partial.status()).isOne();
      assertThat(partial.stderr()).contains("ruined, secret", "next.backup.partial");
      assertThat(next).doesNotExist();

      ApiUser.command(fresh, "cluster", "recover");
      assertThat(eve.status("/stories/ruined/text")).isEqualTo(404);
      assertThat(ApiUser.command(fresh, "backup", next.toString()))
          .contains("with all that was saved");
    }
  }

  @Test
  void damagedSignOffsAndCustomersAreNamedThoughTheRestoreWouldHaveAddedToThem()
      throws IOException {
    Path file = dir.resolve("desk.backup");
    try (var old = small().in(dir.resolve("old")).start()) {
      var eve = new ApiUser(old, old.node("n1"), old.token("eve", "editor"));
      eve.json("PUT", "/stories/toll/text", "Forty dead.");
      eve.sign("toll", "release", null);
      ApiUser.command(old, "customer", "set", "herald", "--desk", "sport");
      ApiUser.command(old, "backup", file.toString());
      ApiUser.command(old, "customer", "set", "times", "--desk", "sport");
    }
    damage(file, "_signoffs@toll", Customers.STORED_AS);

    try (var fresh = small().init()) {
      Launcher.Result restored = fresh.restore(file);

      assertThat(restored.status()).isOne();
      assertThat(restored.stderr())
          .contains("damaged in the backup: " + Customers.STORED_AS + ", _signoffs@toll.");
    }
  }

  /// Overwrites the form of each story's first batch, which follows its id and two numbers.
  private static void damage(Path file, String... stories) throws IOException {
    byte[] bytes;
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      bytes = in.readAllBytes();
    }
    for (String story : stories) {
      String start = "\1\0" + (char) story.length() + story;
      int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(start);
      assertThat(at).as(story).isPositive();
      bytes[at + start.length() + 2 * Integer.BYTES] = 99;
    }
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(bytes);
    }
  }

  private static LocalCluster.Options small() {
    return LocalCluster.brief(3).initOptions("--shards", "16");
  }
}
