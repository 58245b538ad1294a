package org.quillhouse.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;

/// A command meets a folder that has lost its `cluster.json`, or has the agency's own certificates.
class ClusterFolderTest {
  private static final List<Member> FOUNDERS =
      List.of(
          new Member("n1", "r1", "https://127.0.0.1:7400"),
          new Member("n2", "r2", "https://127.0.0.2:7400"),
          new Member("n3", "r3", "https://127.0.0.3:7400"));
  private static final ConfigFile.Tls IN_FOLDER =
      new ConfigFile.Tls("node.pem", "node.key", "ca.pem");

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

  @Test
  void withTheAgencysAuthorityANewNodeLacksOnlyItsCertificateAndKey(@TempDir Path dir)
      throws IOException {
    found(dir);
    String agency = CertificateAuthority.found("Agency").certificate();
    Files.writeString(dir.resolve("ca.pem"), agency);

    Path config = addNode(dir, IN_FOLDER);

    assertThat(config.resolveSibling("ca.pem")).hasContent(agency);
    assertThat(ClusterFolder.tlsFilesToProvide(config))
        .containsExactly(config.resolveSibling("node.pem"), config.resolveSibling("node.key"));
  }

  @Test
  void theClustersAuthoritySignsThoughItIsListedSecond(@TempDir Path dir) throws Exception {
    found(dir);
    Path ca = dir.resolve("ca.pem");
    Files.writeString(
        ca, CertificateAuthority.found("Agency").certificate() + Files.readString(ca));

    Path config = addNode(dir, IN_FOLDER);

    Pem.certificates(config.resolveSibling("node.pem"))
        .getFirst()
        .verify(Pem.certificates(ca).getLast().getPublicKey());
    assertThat(ClusterFolder.tlsFilesToProvide(config)).isEmpty();
  }

  @Test
  void theClustersAuthorityStillNeedsItsKey(@TempDir Path dir) throws IOException {
    found(dir);
    Files.delete(dir.resolve("ca.key"));

    assertThatThrownBy(() -> addNode(dir, IN_FOLDER)).hasMessageContaining("ca.key does not exist");
    assertThat(dir.resolve("nodes/n4")).as("half a folder, with the secret").doesNotExist();
  }

  @Test
  void aKeyOutsideTheNodesFolderIsNotOverwritten(@TempDir Path dir, @TempDir Path ssl)
      throws IOException {
    found(dir);
    Path key = Files.writeString(ssl.resolve("host.key"), "The agency's key");

    Path config = addNode(dir, new ConfigFile.Tls("node.pem", key.toString(), "ca.pem"));

    assertThat(key).hasContent("The agency's key");
    assertThat(ClusterFolder.tlsFilesToProvide(config))
        .containsExactly(config.resolveSibling("node.pem"), key);
  }

  private static Path addNode(Path dir, ConfigFile.Tls tls) {
    ConfigFile n1 = ConfigFile.read(dir.resolve("nodes/n1/node.json"));
    var n4 = new Member("n4", "r1", "https://127.0.0.4:7400");
    var file =
        new ConfigFile(
            n1.cluster(),
            "n4",
            n1.shards(),
            n1.data(),
            n1.secret(),
            tls,
            n1.replaceAfterSeconds(),
            n1.restoresSnapshots(),
            n1.limits(),
            FOUNDERS,
            Stream.concat(FOUNDERS.stream(), Stream.of(n4)).toList(),
            Map.of("n1", 0, "n2", 0, "n3", 0, "n4", 1),
            FOUNDERS,
            n1.foundedAt());
    return Path.of(new ClusterFolder(dir).writeNode(n4, file).config());
  }

  private static void found(Path dir) {
    new ClusterFolder(dir)
        .found(FOUNDERS, Shards.DEFAULT, Duration.ofMinutes(1), SnapshotRestores.OFFLINE, _ -> {});
  }
}
