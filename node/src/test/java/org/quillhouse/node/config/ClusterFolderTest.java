package org.quillhouse.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;

/// `init` or `up` meets the folder of a cluster that has lost its `cluster.json`.
class ClusterFolderTest {
  private static final List<Member> FOUNDERS =
      List.of(
          new Member("n1", "r1", "https://127.0.0.1:7400"),
          new Member("n2", "r2", "https://127.0.0.2:7400"),
          new Member("n3", "r3", "https://127.0.0.3:7400"));

  @Test
  void theKeysOfAFolderThatLooksUnfinishedAreKept(@TempDir Path dir) throws IOException {
    found(dir);
    String secret = Files.readString(dir.resolve("cluster.key"));
    String authority = Files.readString(dir.resolve("ca.key"));
    Files.move(dir.resolve("cluster.json"), dir.resolve("unfinished"));

    found(dir);

    try (Stream<Path> files = Files.list(dir)) {
      Path kept = files.filter(it -> it.toString().contains("abandoned-")).findAny().orElseThrow();
      assertThat(kept.resolve("cluster.key")).hasContent(secret);
      assertThat(kept.resolve("ca.key")).hasContent(authority);
    }
    assertThat(dir.resolve("unfinished")).doesNotExist();
    assertThat(new ClusterFolder(dir).clusterFile().nodes()).hasSize(3);
  }

  @Test
  void aClusterThatHasRunIsNotTakenForUnfinished(@TempDir Path dir) throws IOException {
    found(dir);
    Files.createFile(dir.resolve("has-run"));
    Files.move(dir.resolve("cluster.json"), dir.resolve("unfinished"));

    assertThatThrownBy(() -> found(dir)).hasMessageContaining("already holds a cluster");
  }

  @Test
  void keysAreNotOverwrittenOnceTheNodesHaveMovedToTheirMachines(@TempDir Path scratch)
      throws IOException {
    Path dir = scratch.resolve("desk");
    found(dir);
    Files.move(dir.resolve("nodes"), scratch.resolve("machines"));
    Files.delete(dir.resolve("cluster.json"));

    assertThatThrownBy(() -> found(dir)).hasMessageContaining("already holds a cluster");
  }

  private static void found(Path dir) {
    new ClusterFolder(dir)
        .found(FOUNDERS, Shards.DEFAULT, Duration.ofMinutes(1), SnapshotRestores.OFFLINE, _ -> {});
  }
}
