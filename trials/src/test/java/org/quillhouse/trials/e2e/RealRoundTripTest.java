package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;

/// A story like that of `CrowdedStoryTest` comes back from a killed node's journal, through
/// `inspect`, and from both kinds of backup.
final class RealRoundTripTest {
  private static final String STORY = "count";

  @TempDir Path dir;
  private final Random random = new Random(1);
  private int writers;

  @Test
  void aCrowdedStoryComesBackFromEveryForm() throws InterruptedException {
    Path file = dir.resolve("backup");
    Path followed = dir.resolve("followed");
    String sha256;
    try (var site = LostSiteTest.small().start();
        var users = new LaptopUsers(site, dir.resolve("writers"))) {
      Process follower = LostSiteTest.follow(site, followed);
      try {
        sha256 = Sha256.of(write(site, users));
        Launcher.run("backup", file.toString(), "--dir=" + site.dir()).orThrow();
        LostSiteTest.awaitFollower(site);
      } finally {
        Launcher.kill(follower);
      }
      users.agreedText(STORY, List.of());
      site.kill(site.nodes());
      site.nodes()
          .forEach(node -> assertThat(site.inspect(node, STORY).map(Sha256::of)).contains(sha256));
    }

    for (Path backup : List.of(file, followed)) {
      try (var restored = LostSiteTest.small().init();
          var users = new LaptopUsers(restored, dir.resolve("readers"))) {
        restored.restore(backup).orThrow();
        restored.nodes().forEach(restored::start);
        restored.awaitReady();
        assertThat(Sha256.of(users.text(newWriter(restored, users), STORY)))
            .as("%s", backup)
            .isEqualTo(sha256);
      }
    }
  }

  private String write(LocalCluster site, LaptopUsers users) throws InterruptedException {
    for (int i = 0; i < 17; i++) {
      users.appendAndSave(newWriter(site, users), STORY, "k");
    }
    for (int length : List.of(100_000, 10_000, 150_000, 12_000)) {
      String writer = newWriter(site, users);
      users.laptops.awaitSaved(writer, STORY, type(users, writer, 17, length));
    }
    String reporter = newWriter(site, users);
    users.laptops.call(reporter, "offline");
    long last = 0;
    for (int key = 0; key < 2_000; key++) {
      last = type(users, reporter, random.nextInt(250_000), 1);
    }
    users.laptops.call(reporter, "online");
    users.laptops.awaitSaved(reporter, STORY, last);
    return users.text(reporter, STORY);
  }

  private long type(LaptopUsers users, String writer, int at, int length) {
    var text = new String(random.ints(length, 'a', 'z').toArray(), 0, length);
    return users
        .laptops
        .call(writer, "type", "story", STORY, "at", at, "text", text)
        .get("edit")
        .asLong();
  }

  private String newWriter(LocalCluster cluster, LaptopUsers users) {
    String name = "reporter" + writers++;
    users.startLaptop(name, cluster.nodes().get(writers % 3), STORY);
    return name;
  }
}
