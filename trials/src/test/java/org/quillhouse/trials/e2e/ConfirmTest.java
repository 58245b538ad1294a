package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.delivery.ConfirmRoutes;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// An operator brings the wire back after a restore, on real processes.
@Timeout(300)
final class ConfirmTest {
  private static final Path SCRIPT = Path.of("/usr/bin/script");

  @TempDir Path dir;

  @Test
  void aLostKillIsRepeatedBeforeAnyWordsGoOutAndABuyerOfALostUpdateGetsAHold() throws IOException {
    Path backup = dir.resolve("desk.backup");
    try (var herald = PushReceiver.start();
        var old = small().start();
        var fresh = small().init()) {
      var eve = userOf(old, "eve", "editor");
      ApiUser.command(old, "customer", "set", "herald", "--desk", "world", "--push", herald.url());
      eve.json("PUT", "/stories/libel/text", "He lied.");
      eve.json("PUT", "/stories/toll/text", "Forty dead.");
      String libel = eve.sign("libel", "release", null);
      String toll = eve.sign("toll", "release", null);
      assertThat(old.confirm()).isEqualTo("Nothing waits for an admin.\n");
      ApiUser.command(old, "backup", backup.toString());
      eve.sign("libel", "kill", libel);
      old.kill(old.nodes());

      assertThat(fresh.restore(backup).orThrow()).contains("quillhouse confirm --dir");
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      eve = userOf(fresh, "eve", "editor");
      var plain = userOf(fresh, "plain", "wire");
      Process deliverer = PushReceiver.delivererOf(fresh);
      try {
        JsonNode first = plain.json("/wire");
        assertThat(first.get("items")).isEmpty();
        assertThat(first.get("delayed").asInt()).isEqualTo(2);
        byte[] owed =
            Base64.getUrlDecoder().decode(first.get("cursor").asString().split("[.~]", -1)[0]);
        assertThat(new String(owed, StandardCharsets.ISO_8859_1)).doesNotContain("libel");
        assertThat(statusOfText(plain, "libel", libel)).isEqualTo(503);
        assertThatItWaits(fresh, true);
        Launcher.Result unanswered = Launcher.run("confirm", "--dir", fresh.dir().toString());
        assertThat(unanswered.status()).isEqualTo(1);
        assertThat(unanswered.stdout()).contains("herald: desks world");
        assertThat(unanswered.stderr())
            .containsPattern("every kill, hold and correction sent after 2");

        String kill = eve.sign("libel", "kill", libel);
        String correction = eve.sign("toll", "correction", toll);
        String interim = correction + "-wait";
        eventually(() -> assertThat(herald.ids()).containsExactlyInAnyOrder(kill, interim));
        assertThat(idsIn(plain.json("/wire"))).containsExactlyInAnyOrder(kill, interim);
        assertThat(plain.json("/stories/toll/sign-offs/" + interim + "/ninjs").toString())
            .contains("withheld")
            .doesNotContain("Forty");
        assertThat(statusOfText(plain, "libel", libel)).as("it may be unbought").isEqualTo(503);
        assertThat(statusOfText(plain, "toll", correction)).isEqualTo(503);
        assertThat(fresh.confirm()).contains("Customers get words again.");

        assertThat(statusOfText(plain, "libel", libel)).isEqualTo(410);

        String hold = correction + "-hold";
        eventually(() -> assertThat(herald.ids()).containsExactlyInAnyOrder(kill, interim, hold));
        assertThat(idsIn(plain.json("/wire?cursor=" + first.get("cursor").asString())))
            .containsExactlyInAnyOrder(libel, toll, kill, correction);
        var buyer = userOf(fresh, "herald", "wire");
        assertThat(idsIn(buyer.json("/wire"))).containsExactlyInAnyOrder(kill, hold);
        assertThat(buyer.json("/stories/toll/sign-offs/" + hold + "/ninjs").toString())
            .contains("withheld")
            .doesNotContain("Forty");
        assertThat(statusOfText(buyer, "toll", correction)).isEqualTo(404);
        assertThatItWaits(fresh, false);
        assertThat(fresh.confirm()).isEqualTo("Nothing waits for an admin.\n");
      } finally {
        Launcher.kill(deliverer);
      }
    }
  }

  @Test
  void afterARestoreOnlyABuyerGetsTheWordsOfAKill() throws IOException {
    Path backup = dir.resolve("desk.backup");
    try (var herald = PushReceiver.start();
        var times = PushReceiver.start();
        var old = small().start();
        var fresh = small().init()) {
      var eve = userOf(old, "eve", "editor");
      ApiUser.command(old, "customer", "set", "herald", "--desk", "world", "--push", herald.url());
      ApiUser.command(old, "customer", "set", "times", "--desk", "sport", "--push", times.url());
      eve.json("PUT", "/stories/match/text", "He cheated.");
      eve.setFields("match", "{'desk':'sport','slug':'CHEAT'}");
      String release = eve.sign("match", "release", null);
      ApiUser.command(old, "backup", backup.toString());
      old.kill(old.nodes());
      fresh.restore(backup).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      fresh.confirm();
      Process deliverer = PushReceiver.delivererOf(fresh);
      try {
        String kill = userOf(fresh, "eve", "editor").sign("match", "kill", release);

        eventually(() -> assertThat(times.bodies().get(kill)).contains("canceled", "CHEAT"));
        eventually(() -> assertThat(herald.bodies().get(kill)).contains("canceled"));
        assertThat(herald.bodies().get(kill)).doesNotContain("CHEAT");
        var poller = userOf(fresh, "herald", "wire");
        String item = "/stories/match/sign-offs/" + kill;
        for (String path : List.of("/wire", item + "/ninjs", item + "/newsml")) {
          assertThat(poller.send("GET", path, "").body()).contains(kill).doesNotContain("CHEAT");
        }
      } finally {
        Launcher.kill(deliverer);
      }
    }
  }

  @Test
  void aRestoreEndsAndResumesPushesAsTheOperatorLastDid() {
    Path backup = dir.resolve("desk.backup");
    try (var old = small().start();
        var fresh = small().init()) {
      for (String name : List.of("back", "gone")) {
        ApiUser.command(old, "token", "--user", name, "--role", "wire");
        ApiUser.command(old, "customer", "set", name, "--push", "http://127.0.0.1:9/");
      }
      ApiUser.command(old, "revoke", "back");
      ApiUser.command(old, "backup", backup.toString());
      ApiUser.command(old, "customer", "set", "back", "--push", "http://127.0.0.1:9/");
      ApiUser.command(old, "revoke", "gone");
      old.kill(old.nodes());

      fresh.restore(backup).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();

      assertThat(ApiUser.command(fresh, "customer", "list").lines())
          .hasSize(2)
          .filteredOn(it -> it.contains("\"revoked\":true"))
          .singleElement()
          .asString()
          .contains("gone");
    }
  }

  @Test
  void aRestoreThatKeepsTokensRepeatsTheRevocationOfACustomerThatThisFolderNeverSet() {
    Path backup = dir.resolve("desk.backup");
    try (var old = small().start();
        var fresh = small().init()) {
      String revoked = old.token("post", "wire");
      String kept = old.token("times", "wire");
      ApiUser.command(old, "backup", backup.toString());
      ApiUser.command(old, "revoke", "post");
      old.kill(old.nodes());

      fresh.restore(backup, "--keep-customers-tokens").orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();

      assertThat(new ApiUser(fresh, fresh.node("n1"), kept).status("/wire")).isEqualTo(200);
      assertThat(new ApiUser(fresh, fresh.node("n1"), revoked).status("/wire")).isEqualTo(401);

      fresh.token("times", "wire");
      ApiUser.command(fresh, "revoke", "times");
      fresh.kill(fresh.nodes());
      try (var second = small().init()) {
        assertThat(second.restore(backup, "--keep-customers-tokens").stderr())
            .contains("revoked times", "--old-dir");
      }
    }
  }

  @Test
  void onlyWhatWasShownIsPutInForceAndDroppingAllFiltersNeedsAll() {
    Path backup = dir.resolve("desk.backup");
    try (var fresh = small().init()) {
      try (var old = small().start()) {
        ApiUser.command(old, "backup", backup.toString());
        fresh.restore(backup).orThrow();
      }
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      assertThat(Launcher.run("confirm", "--dir", fresh.dir().toString()).stderr())
          .contains("still ran when this one was restored");
      var root = userOf(fresh, "root", "admin");
      String shown =
          root.json("POST", "/delivery/proposal", bodyWith("")).at("/proposal/tag").asString();
      String record = ApiUser.command(fresh, "customer", "set", "times", "--desk", "sport");

      assertThat(root.send("POST", "/delivery/confirmation", bodyWith(shown)).status())
          .isEqualTo(412);
      assertThat(
              root.send(
                      "POST",
                      "/delivery/confirmation",
                      "{\"noted\":[null],\"revocations\":{},\"tag\":\"\"}")
                  .status())
          .isEqualTo(400);
      assertThatItWaits(fresh, true);

      String folder = "--dir=" + fresh.dir();
      Launcher.Result widened =
          Launcher.run("customer", "set", "times", folder, "--push", "http://127.0.0.1:1");
      assertThat(widened.status()).isEqualTo(1);
      assertThat(widened.stderr()).contains("--all");
      assertThat(
              Launcher.run("customer", "set", "times", folder, "--all", "--desk", "arts").status())
          .isEqualTo(2);
      assertThat(ApiUser.command(fresh, "customer", "list")).isEqualTo(record);
      assertThat(ApiUser.command(fresh, "customer", "set", "times", "--all"))
          .contains("\"desks\":[]");
    }
  }

  @Test
  void aRestoreWithoutTheOldFolderAsksAPersonAndLeavesAScriptsQuestionToConfirm()
      throws IOException {
    assumeTrue(Files.isExecutable(SCRIPT), "util-linux's script gives a command a terminal");
    Path backup = dir.resolve("desk.backup");
    try (var old = small().start()) {
      ApiUser.command(old, "backup", backup.toString());
    }
    try (var fresh = small().init()) {
      String restore =
          "'%s' restore '%s' --dir '%s'".formatted(Launcher.checkout(), backup, fresh.dir());
      Launcher.Result declined =
          Launcher.run(
              new ProcessBuilder(SCRIPT.toString(), "-qec", restore, "/dev/null")
                  .redirectInput(Files.writeString(dir.resolve("typed"), "n\n").toFile()));
      assertThat(declined.stdout())
          .contains("Restore without that folder?", "nothing was restored");
      assertThat(declined.status()).isEqualTo(1);

      fresh.restore(backup).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();

      assertThat(Launcher.run("confirm", "--dir", fresh.dir().toString()).stderr())
          .contains("Have you repeated every `archive`");
    }
  }

  @Test
  void aSecondRestoreAsksWhatTheFirstOneLeftUnconfirmed() {
    Path first = dir.resolve("first.backup");
    Path second = dir.resolve("second.backup");
    try (var old = small().start()) {
      ApiUser.command(old, "backup", first.toString());
    }
    try (var between = small().init();
        var last = small().init()) {
      between.restore(first).orThrow();
      between.nodes().forEach(between::start);
      between.awaitReady();
      String questions = Launcher.run("confirm", "--dir", between.dir().toString()).stderr();
      assertThat(questions).contains("Have you repeated every `archive`", "sent after 2");
      ApiUser.command(between, "backup", second.toString());
      between.kill(between.nodes());

      last.restore(second).orThrow();
      last.nodes().forEach(last::start);
      last.awaitReady();

      assertThat(Launcher.run("confirm", "--dir", last.dir().toString()).stderr())
          .isEqualTo(questions.replace(between.dir().toString(), last.dir().toString()));
    }
  }

  private static void assertThatItWaits(LocalCluster cluster, boolean waits) {
    String status = Launcher.run("status", "--dir", cluster.dir().toString()).stdout();
    assertThat(status.contains("quillhouse confirm")).as(status).isEqualTo(waits);
    assertThat(cluster.metric(cluster.node("n1"), "quillhouse_awaits_confirm"))
        .isEqualTo(waits ? 1 : 0);
  }

  private static String bodyWith(String tag) {
    return Json.MAPPER.writeValueAsString(new ConfirmRoutes.Request(List.of(), Map.of(), tag));
  }

  private static int statusOfText(ApiUser customer, String story, String id) {
    String path = "/api/stories/" + story + "/sign-offs/" + id + "/text";
    LocalCluster cluster = customer.cluster();
    return cluster.send(cluster.request(customer.node(), path), customer.token()).join().status();
  }

  private static List<String> idsIn(JsonNode page) {
    return page.get("items").valueStream().map(it -> it.get("id").asString()).toList();
  }

  private static ApiUser userOf(LocalCluster cluster, String name, String role) {
    return new ApiUser(cluster, cluster.node("n1"), cluster.token(name, role));
  }

  private static LocalCluster.Options small() {
    return LocalCluster.brief(3).initOptions("--shards", "16");
  }
}
