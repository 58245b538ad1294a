package org.quillhouse.node.membership;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// One table of a store gives an error at every read, on two real homes and then on one.
@SuppressWarnings("NullAway.Init")
final class UnreadableStoresTest {
  private static final String TEXT = "/api/stories/verdict/text";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void aStoreIsGivenUpOnlyWhileTheOthersCanRefillIt() throws IOException {
    try (var cluster =
        LocalCluster.brief(3).in(dir.resolve("cluster")).initOptions("--shards", "16").start()) {
      List<Node> two = cluster.nodes().subList(0, 2);
      var put = HttpRequest.BodyPublishers.ofString("not guilty");
      var request = cluster.request(two.getFirst(), TEXT).PUT(put);
      ProcessWaits.until(
          "the save", () -> cluster.send(request, cluster.adminToken()).join().status() == 200);
      awaitStatusPasses(cluster);

      cluster.kill(two);
      List<Path> tables = List.of(spoil(two.get(0)), spoil(two.get(1)));
      two.forEach(cluster::start);
      for (Node home : two) {
        ProcessWaits.until(
            "the home to decide",
            () -> isSetAside(home) || Files.readString(cluster.log(home)).contains("Cannot read"));
      }
      assertThat(two).noneMatch(UnreadableStoresTest::isSetAside);

      // The fault passes on the first, so the second's is a bad sector after all.
      Files.move(dir.resolve(two.getFirst().name()), tables.getFirst(), ATOMIC_MOVE);
      ProcessWaits.until("the second to give up its store", () -> isSetAside(two.get(1)));
      awaitStatusPasses(cluster);
      assertThat(isSetAside(two.getFirst())).isFalse();
      assertThat(cluster.get(two.get(1), TEXT).join().body()).isEqualTo("not guilty");
    }
  }

  /// Moves a table away for a link to a folder, which opens and then gives an error at every read.
  private Path spoil(Node home) throws IOException {
    try (Stream<Path> files = Files.list(home.data().resolve("store"))) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findAny().orElseThrow();
      Files.move(table, dir.resolve(home.name()));
      return Files.createSymbolicLink(table, dir);
    }
  }

  private static boolean isSetAside(Node home) {
    return Files.exists(home.data().resolve("damaged-1"));
  }

  private static void awaitStatusPasses(LocalCluster cluster) {
    ProcessWaits.until(
        "status to pass", () -> Launcher.run("status", "--dir=" + cluster.dir()).status() == 0);
  }
}
