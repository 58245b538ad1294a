package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// `backup --follow` is killed once, and a node dies. Then the site is lost with all its laptops.
class LostSiteTest {
  @TempDir Path dir;

  @Test
  @Tag("timed")
  void theFollowedFolderHasTheLastCorrectionAndTheKill() {
    Path offSite = dir.resolve("off-site");
    List<String> feed;
    var followers = new ArrayList<Process>();
    try (var site = small().start();
        var desk = new SignOffFixture(site, dir.resolve("burned"))) {
      Node node = site.node("n1");
      Story crash = desk.write("crash", "Forty dead.", Map.of("headline", "Crash"));
      followers.add(follow(site, offSite));
      String release = desk.sign(node, "crash", SignOffFixture.release(crash));
      awaitFollower(site);
      Launcher.kill(followers.getFirst());

      desk.write("budget", "Taxes rise.", Map.of());
      followers.add(follow(site, offSite));
      awaitFollower(site);
      crash.delete(0, 5);
      SignOffFixture.awaitSaved(crash);
      awaitFollower(site);
      site.kill(site.node("n3"));
      crash.insert(0, "Four");
      SignOffFixture.awaitSaved(crash);
      desk.sign(node, "crash", SignOffFixture.request("kill").put("follows", release));
      feed = SignOffFixture.ids(desk.poll(node));
      awaitFollower(site);
      assertThat(Launcher.run("status", "--dir=" + site.dir()).stdout())
          .contains("The lag of backup --follow is");
    } finally {
      followers.forEach(Launcher::kill);
    }

    try (var restored = small().init()) {
      assertThat(restored.restore(offSite).orThrow()).contains("all that was saved before");
      restored.nodes().forEach(restored::start);
      restored.awaitReady();
      restored.confirm();
      Node node = restored.node("n2");
      assertThat(LaptopUsers.savedText(restored, node, "crash")).isEqualTo("Four dead.");
      assertThat(LaptopUsers.savedText(restored, node, "budget")).isEqualTo("Taxes rise.");
      try (var desk = new SignOffFixture(restored, dir.resolve("new"))) {
        assertThat(SignOffFixture.ids(desk.poll(node))).isNotEmpty().isEqualTo(feed);
        assertThat(desk.signOffs(node, "crash")).hasSize(2);
      }
    }
  }

  @Test
  @Tag("timed")
  void itHasAKillThatWasMadeWhileAnotherTripleHung() {
    Path offSite = dir.resolve("off-site");
    String story;
    String kill;
    try (var site = LocalCluster.brief(6).initOptions("--shards", "16").start()) {
      List<Node> hung =
          site.homes(
              IntStream.iterate(0, i -> i + 1)
                  .mapToObj(i -> "s" + i)
                  .filter(id -> Shards.positionOf(id) == Shards.positionOf("_wire.0"))
                  .findFirst()
                  .orElseThrow());
      story =
          IntStream.iterate(0, i -> i + 1)
              .mapToObj(i -> "crash" + i)
              .filter(id -> Collections.disjoint(site.homes(id), hung))
              .findFirst()
              .orElseThrow();
      var eve = new ApiUser(site, site.homes(story).getFirst(), site.token("eve", "editor"));
      eve.json("PUT", "/stories/" + story + "/text", "Forty dead.");
      String release = eve.sign(story, "release", null);
      Process follower = follow(site, offSite);
      try {
        awaitFollower(site);
        site.pause(hung.subList(0, 2));
        kill = eve.sign(story, "kill", release);
        // The second is in a round that began after the kill, and the third shows that it has
        // ended.
        for (String slug : List.of("first-mark", "second-mark", "third-mark")) {
          eve.setFields(story, "{'slug':'" + slug + "'}");
          Eventually.eventually(() ->
              assertThat(offSite.resolve("stories"))
                  .content(StandardCharsets.ISO_8859_1)
                  .contains(slug));
        }
      } finally {
        Launcher.kill(follower);
      }
    }

    try (var restored = small().init()) {
      assertThat(restored.restore(offSite).orThrow()).contains("Some shards then stopped");
      restored.nodes().forEach(restored::start);
      restored.awaitReady();
      restored.confirm();
      try (var desk = new SignOffFixture(restored, dir.resolve("new"))) {
        assertThat(SignOffFixture.ids(desk.poll(restored.node("n2")))).endsWith(kill);
        assertThat(desk.signOffs(restored.node("n2"), story)).hasSize(2);
      }
    }
  }

  @Test
  void aDeadFollowerIsMissedAfterEveryNodeHasRestartedUntilTheOperatorGivesItUp() {
    try (var site = small().start()) {
      Process follower = follow(site, dir.resolve("off-site"));
      try {
        awaitFollower(site);
      } finally {
        Launcher.kill(follower);
      }
      long diedMillis = System.currentTimeMillis();

      site.nodes().forEach(site::restart);
      site.awaitReady();

      Eventually.eventually(() -> {
        var deadMillis = (double) (System.currentTimeMillis() - diedMillis);
        assertThat(site.metric(site.node("n1"), "quillhouse_backup_lag_millis"))
            .isGreaterThanOrEqualTo(deadMillis);
      });
      assertThat(Launcher.run("status", "--dir=" + site.dir()).stdout())
          .contains("The lag of backup");
      ApiUser.command(site, "backup", "--unfollow");
      Eventually.eventually(
          () -> assertThat(site.metric(site.node("n2"), "quillhouse_backup_lag_millis")).isZero());
    }
  }

  static Process follow(LocalCluster site, Path folder) {
    return Launcher.start(
        Launcher.quillhouse(
                List.of(Launcher.QUICK_START),
                List.of("backup", folder.toString(), "--follow", "--dir=" + site.dir()))
            .redirectError(ProcessBuilder.Redirect.INHERIT));
  }

  /// Waits until the lag that a node shows says that the folder has all that was saved before now.
  static void awaitFollower(LocalCluster site) {
    long fromMillis = System.currentTimeMillis();
    Eventually.eventually(() -> {
      long waitedMillis = System.currentTimeMillis() - fromMillis;
      assertThat(site.metric(site.node("n1"), "quillhouse_backup_lag_millis"))
          .isPositive()
          .isLessThan((double) waitedMillis);
    });
  }

  static LocalCluster.Options small() {
    return LocalCluster.brief(3).initOptions("--shards", "16");
  }
}
