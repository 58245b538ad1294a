package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.delivery.DeliveryProgress;
import org.quillhouse.node.delivery.DeliveryProgress.Checkpoint;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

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

  @Test
  void aRestrictedStoryThatIsGivenUpStaysRestricted() throws IOException {
    Path file = dir.resolve("desk.backup");
    List<String> stories = List.of("secret", "listless");
    try (var old = small().start();
        var desk = new SignOffFixture(old, dir)) {
      var eve = new ApiUser(old, old.node("n1"), old.token("eve", "editor"));

      for (String story : stories) {
        eve.share(story, "{'users':{'eve':'manage'}}");
        desk.write(story, "It is Vera.", Map.of());
      }
      ApiUser.command(old, "backup", file.toString());
    }
    damage(file, "secret", "listless", AccessRecord.copiesOf("listless"));

    try (var fresh = startedFrom(file)) {
      Node node = fresh.node("n2");
      var root = new ApiUser(fresh, node, fresh.token("root", "admin"));
      var eve = new ApiUser(fresh, node, fresh.token("eve", "editor"));
      var otto = new ApiUser(fresh, node, fresh.token("otto", "reporter"));
      assertThat(ApiUser.command(fresh, "cluster", "recover")).contains("Rebuilt");

      for (String story : stories) {
        root.json("PUT", "/stories/" + story + "/text", "She has fled.");
        for (String part : List.of("text", "access", "sign-offs")) {
          assertThat(otto.status("/stories/" + story + "/" + part))
              .as(story + "/" + part)
              .isEqualTo(404);
        }
      }
      assertThat(fresh.confirm()).contains("secret: eve (manage)", "listless: admins only");
      assertThat(eve.status("/stories/secret/text")).isEqualTo(200);

      try (var _ = new SignOffFixture(fresh, dir)) {
        Eventually.eventually(() ->
            assertThat(stories)
                .map(it -> root.send("GET", "/stories/" + it + "/text", "").body())
                .allMatch(it -> it.contains("It is Vera.")));
      }
      root.share("listless", "{'users':{'otto':'read'}}");
      assertThat(otto.status("/stories/listless/text")).isEqualTo(200);
      assertThat(otto.status("/stories/listless/sign-offs")).isEqualTo(200);
    }
  }

  @Test
  void customersWhoseRecordsAreGivenUpGetOnlyHoldsAndKillsUntilTheyAreSetAgain()
      throws IOException {
    Path file = dir.resolve("desk.backup");
    String toll;
    String libel;
    try (var old = small().start()) {
      var eve = new ApiUser(old, old.node("n1"), old.token("eve", "editor"));
      ApiUser.command(old, "customer", "set", "herald", "--desk", "sport");
      eve.json("PUT", "/stories/toll/text", "Forty dead.");
      eve.json("PUT", "/stories/libel/text", "He lied.");
      toll = eve.sign("toll", "release", null);
      libel = eve.sign("libel", "release", null);
      ApiUser.command(old, "backup", file.toString());
    }
    damage(file, Customers.STORED_AS);

    Path next = dir.resolve("next.backup");
    try (var fresh = startedFrom(file)) {
      Node node = fresh.node("n2");
      var herald = new ApiUser(fresh, node, fresh.token("herald", "wire"));
      var times = new ApiUser(fresh, node, fresh.token("times", "wire"));
      assertThat(ApiUser.command(fresh, "cluster", "recover")).contains("Rebuilt");
      ApiUser.command(fresh, "backup", next.toString());
      String kill =
          new ApiUser(fresh, node, fresh.token("eve", "editor")).sign("libel", "kill", libel);

      JsonNode page = times.json("/wire");
      assertThat(page.get("items").findValuesAsString("id")).containsExactly(kill);
      ApiUser.command(fresh, "customer", "set", "times");
      assertThat(herald.json("/wire").get("items").findValuesAsString("id")).containsExactly(kill);
      ApiUser.command(fresh, "customer", "set", "herald", "--desk", "sport");
      fresh.confirm();
      assertThat(
              times.json("/wire?cursor=" + page.get("cursor").asString()).findValuesAsString("id"))
          .contains(toll);
      assertThat(herald.json("/wire").get("items").findValuesAsString("id")).containsExactly(kill);
    }
    try (var again = startedFrom(next)) {
      var herald = new ApiUser(again, again.node("n1"), again.token("herald", "wire"));
      assertThat(herald.json("/wire").get("items")).isEmpty();
    }
  }

  @Test
  void theirPushesGoOnFromWhereTheyHadGot() throws IOException {
    Path file = dir.resolve("desk.backup");
    try (var herald = PushReceiver.start()) {
      String[] set = {"customer", "set", "herald", "--push", herald.url()};
      String libel;
      try (var old = small().start()) {
        var eve = new ApiUser(old, old.node("n1"), old.token("eve", "admin"));
        ApiUser.command(old, set);
        eve.json("PUT", "/stories/libel/text", "He lied.");
        libel = eve.sign("libel", "release", null);
        var place =
            new FeedPlace(eve.json("/delivery/feed").at("/place/cursor").asString(), Instant.now());
        var progress = DeliveryProgress.of(Map.of("herald", new Checkpoint(place, List.of())));
        eve.json("POST", "/delivery/progress", Json.MAPPER.writeValueAsString(progress));
        ApiUser.command(old, "backup", file.toString());
      }
      damage(file, Customers.STORED_AS);

      try (var fresh = startedFrom(file)) {
        var eve = new ApiUser(fresh, fresh.node("n2"), fresh.token("eve", "editor"));
        ApiUser.command(fresh, "cluster", "recover");
        String kill = eve.sign("libel", "kill", libel);
        eve.json("PUT", "/stories/toll/text", "Forty dead.");
        for (int i = 0; i < 100; i++) {
          eve.sign("toll", "release", null);
        }

        ApiUser.command(fresh, set);
        fresh.confirm();

        Process deliverer = PushReceiver.delivererOf(fresh);
        try {
          Eventually.eventually(() -> assertThat(herald.ids()).contains(kill));
        } finally {
          Launcher.kill(deliverer);
        }
      }
    }
  }

  /// A deliverer cannot tell a record that is lost from one that no longer has a URL.
  @Test
  void aDelivererThatStaysUpKeepsTheirPlaces() throws IOException {
    try (var receiver = PushReceiver.start();
        var cluster = small().start()) {
      var root = new ApiUser(cluster, cluster.node("n1"), cluster.token("root", "admin"));
      ApiUser.command(cluster, "customer", "set", "herald", "--push", receiver.url());
      root.json("PUT", "/stories/toll/text", "Forty dead.");
      root.sign("toll", "release", null);
      Process deliverer = PushReceiver.delivererOf(cluster);
      try {
        Eventually.eventually(
            () -> assertThat(root.json("/delivery/progress").toString()).contains("herald"));

        ApiUser.command(cluster, "customer", "set", "herald", "--drop", "push");
        ApiUser.command(cluster, "customer", "set", "tribune", "--push", receiver.url());

        Eventually.eventually(
            () -> assertThat(root.json("/delivery/progress").toString()).contains("tribune"));
        assertThat(root.json("/delivery/progress").toString()).contains("herald");
      } finally {
        Launcher.kill(deliverer);
      }
    }
  }

  /// That is also what a rebuild leaves, if it loses only the change that gave the URL.
  @Test
  void aRecordThatHasHadNoUrlMeanwhileMissesNoKill() throws IOException {
    try (var herald = PushReceiver.start();
        var cluster = small().start()) {
      var root = new ApiUser(cluster, cluster.node("n1"), cluster.token("root", "admin"));
      ApiUser.command(cluster, "customer", "set", "herald", "--push", herald.url());
      root.json("PUT", "/stories/libel/text", "He lied.");
      String libel = root.sign("libel", "release", null);
      whileDelivering(cluster, () -> awaitHeraldsPlace(root));

      ApiUser.command(cluster, "customer", "set", "herald", "--drop", "push");

      awaitPush(cluster, herald, killAndSetAgain(cluster, herald, libel));
    }
  }

  @Test
  void aPlaceThatWasLostWithItsUrlIsSavedAgainForTheNextDeliverer() throws IOException {
    try (var herald = PushReceiver.start();
        var cluster = small().start()) {
      var root = new ApiUser(cluster, cluster.node("n1"), cluster.token("root", "admin"));
      ApiUser.command(cluster, "customer", "set", "herald", "--push", herald.url());
      root.json("PUT", "/stories/libel/text", "He lied.");
      String libel = root.sign("libel", "release", null);

      whileDelivering(
          cluster,
          () -> {
            awaitHeraldsPlace(root);
            root.json("POST", "/delivery/progress", "{\"groups\":[]}");
            ApiUser.command(cluster, "customer", "set", "herald", "--drop", "push");
            awaitHeraldsPlace(root);
          });

      awaitPush(cluster, herald, killAndSetAgain(cluster, herald, libel));
    }
  }

  @Test
  void aKillIsPushedThoughNoDelivererRemembersThePlace() throws IOException {
    Path file = dir.resolve("desk.backup");
    try (var herald = PushReceiver.start()) {
      String libel;
      try (var old = small().start()) {
        var root = new ApiUser(old, old.node("n1"), old.token("root", "admin"));
        ApiUser.command(old, "customer", "set", "herald", "--push", herald.url());
        root.json("PUT", "/stories/libel/text", "He lied.");
        libel = root.sign("libel", "release", null);
        ApiUser.command(old, "backup", file.toString());
        whileDelivering(old, () -> awaitHeraldsPlace(root));
      }
      damage(file, Customers.STORED_AS);

      try (var fresh = startedFrom(file)) {
        ApiUser.command(fresh, "cluster", "recover");
        String kill = killAndSetAgain(fresh, herald, libel);
        var eve = new ApiUser(fresh, fresh.node("n2"), fresh.token("eve", "editor"));

        fresh.confirm();
        String release = eve.sign("toll", "release", null);

        whileDelivering(
            fresh,
            () -> Eventually.eventually(() -> assertThat(herald.ids()).contains(release, kill)));
      }
    }
  }

  /// Returns the kill, which is no longer a recent item when the customer gets its URL.
  private static String killAndSetAgain(LocalCluster cluster, PushReceiver herald, String libel) {
    var eve = new ApiUser(cluster, cluster.node("n2"), cluster.token("eve", "editor"));
    String kill = eve.sign("libel", "kill", libel);
    eve.json("PUT", "/stories/toll/text", "Forty dead.");
    for (int i = 0; i < 100; i++) {
      eve.sign("toll", "release", null);
    }
    ApiUser.command(cluster, "customer", "set", "herald", "--push", herald.url());
    return kill;
  }

  private static void awaitPush(LocalCluster cluster, PushReceiver herald, String id) {
    whileDelivering(
        cluster, () -> Eventually.eventually(() -> assertThat(herald.ids()).contains(id)));
  }

  /// Waits for a saved place at which nothing is owed.
  private static void awaitHeraldsPlace(ApiUser root) {
    Eventually.eventually(() ->
        assertThat(root.json("/delivery/progress").toString())
            .contains("herald")
            .doesNotContain("libel"));
  }

  private static void whileDelivering(LocalCluster cluster, Runnable steps) {
    Process deliverer = PushReceiver.delivererOf(cluster);
    try {
      steps.run();
    } finally {
      Launcher.kill(deliverer);
    }
  }

  private static LocalCluster startedFrom(Path backup) {
    LocalCluster cluster = small().init();
    cluster.restore(backup);
    cluster.nodes().forEach(cluster::start);
    cluster.awaitReady();
    return cluster;
  }

  /// Overwrites the form of each story's first batch, which follows its id and two numbers, and
  /// makes the story's checksum fit.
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
      var rest = new ByteArrayInputStream(bytes, at + 1, bytes.length);
      var _ = BackupEntry.read(new DataInputStream(rest), Formats.BACKUP.newest());
      int end = bytes.length - rest.available();
      var checksum = new CRC32();
      checksum.update(bytes, at, end - at);
      ByteBuffer.wrap(bytes).putInt(end, (int) checksum.getValue());
    }
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(bytes);
    }
  }

  private static LocalCluster.Options small() {
    return LocalCluster.brief(3).initOptions("--shards", "16");
  }
}
