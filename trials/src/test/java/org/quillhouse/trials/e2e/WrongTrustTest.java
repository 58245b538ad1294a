package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;
import static org.quillhouse.trials.e2e.SignOffFixture.ids;
import static org.quillhouse.trials.e2e.SignOffFixture.release;
import static org.quillhouse.trials.e2e.SignOffFixture.request;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// An operator vouches for an old disk while the only home that knows better is down.
final class WrongTrustTest {
  private static final int MORE_THAN_TWO_HEAVY_VOLUMES = 66;

  @Test
  @Tag("timed")
  void aKillThatTheTrustedDiskLackedReachesCustomersWhenItComesBack(@TempDir Path dir) {
    try (var cluster = LocalCluster.brief(3).start();
        var desk = new SignOffFixture(cluster, dir)) {
      Node old = cluster.node("n1");
      Node behind = cluster.node("n2");
      Node witness = cluster.node("n3");
      String folder = cluster.dir().toString();
      String release = desk.sign(old, "libel", release(desk.write("libel", "Libel", Map.of())));
      cluster.kill(List.of(old, behind));
      cluster.copyData(old, dir.resolve("disk"));
      cluster.start(old);
      String kill = desk.sign(witness, "libel", request("kill").put("follows", release));
      cluster.kill(List.of(old, witness));
      cluster.restoreData(old, dir.resolve("disk"));
      List.of(old, behind).forEach(cluster::start);
      List.of(old, behind).forEach(cluster::awaitReady);
      eventually(() ->
          assertThat(
                  Launcher.run("cluster", "recover", "--dir", folder, "--trust-copy", "n1")
                      .status())
              .isZero());
      Story result = desk.write("result", "Result", Map.of("byline", "x".repeat(9_000)));
      for (int i = 0; i < MORE_THAN_TWO_HEAVY_VOLUMES; i++) {
        desk.sign(old, "result", release(result).put("reason", "take " + i));
      }
      assertThat(ids(desk.poll(old))).doesNotContain(kill);

      cluster.start(witness);

      eventually(() -> assertThat(ids(desk.signOffs(old, "libel"))).contains(kill));
      eventually(() -> assertThat(ids(desk.poll(old))).as("what the customer got").contains(kill));
    }
  }
}
