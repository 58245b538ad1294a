package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// One node has a small disk, in a mount namespace of its own.
@Timeout(300)
final class PurgeOnAFullDiskTest {
  private static final int LEFT_BYTES = 2 << 20;

  @Test
  void aPurgeWaitsForRoomAndTheNodeGoesOnSaving() throws IOException, InterruptedException {
    assumeTrue(canMount(), "this needs unshare, and the right to mount");
    try (var site = LostSiteTest.small().wrapper(PurgeOnAFullDiskTest::onASmallDisk).start()) {
      Node n1 = site.node("n1");
      var eve = new ApiUser(site, n1, site.token("eve", "editor"));
      for (int story = 0; story < 8; story++) {
        eve.json("PUT", "/stories/old-" + story + "/text", noise(story));
      }
      eve.json("PUT", "/stories/ban/text", "A child gave evidence.");
      ApiUser.command(site, "archive", "ban");
      Path disk = Path.of("/proc/" + site.process(n1).pid() + "/root" + n1.data());
      Path filler = disk.resolve("filler");
      Files.write(filler, new byte[Math.toIntExact(disk.toFile().getUsableSpace() - LEFT_BYTES)]);

      Launcher.Result waiting = purge(site);

      assertThat(site.process(n1).isAlive()).isTrue();
      assertThat(waiting.stderr()).containsPattern("n1: it cannot erase: its disk has . MB free");
      assertThat(eve.send("PUT", "/stories/flash/text", "A flash.").status()).isEqualTo(200);
      Files.delete(filler);
      assertThat(purge(site).orThrow()).contains("ban is purged on every node");
    }
  }

  private static List<String> onASmallDisk(Node node) {
    String script =
        "mount -t tmpfs -o size=100m,mode=0700 disk '%s' && exec \"$@\"".formatted(node.data());
    return node.name().equals("n1")
        ? List.of("unshare", "--mount", "sh", "-c", script, "sh")
        : List.of();
  }

  private static boolean canMount() throws InterruptedException {
    try {
      return new ProcessBuilder("unshare", "--mount", "true").start().waitFor() == 0;
    } catch (IOException _) {
      return false;
    }
  }

  /// It has no words for the index, and packs badly.
  private static String noise(int seed) {
    String signs = "!$%&()+-/=>?[]|~ ";
    return new Random(seed)
        .ints(900_000, 0, signs.length())
        .mapToObj(it -> signs.substring(it, it + 1))
        .collect(Collectors.joining());
  }

  private static Launcher.Result purge(LocalCluster site) {
    return Launcher.run("purge", "ban", "--yes", "--dir=" + site.dir());
  }
}
