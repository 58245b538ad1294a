package org.quillhouse.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SnapshotRestores;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.rocksdb.RocksDBException;

/// Shared storage fails the reads of one file on each of two homes for a while, and then recovers.
/// Only the data folders are real: no node runs, and no port is opened. `UnreadableStoresTest` has
/// real nodes.
class PassingReadErrorTest {
  private static final String KEPT = "homes that still have their store";
  private static final String EIO = "While pread: store/000009.sst: Input/output error";
  private static final byte[] KEY = {'s', '1'};

  @Test
  void twoHomesDoNotBothSetTheirStoresAside(@TempDir Path dir) {
    List<NodeConfig> homes = found(dir);
    homes.forEach(home -> DataFolder.prepare(home, List.of(new Disk.Put(KEY, new byte[100]))));

    for (NodeConfig home : homes.subList(0, 2)) {
      stopOnAReadError(home);
      assertThat(startsWithItsStore(home)).isTrue();
      stopOnAReadError(home);
    }

    assertThat(homes.stream().filter(PassingReadErrorTest::startsWithItsStore).count())
        .as(KEPT)
        .isGreaterThanOrEqualTo(2);
  }

  private static void stopOnAReadError(NodeConfig home) {
    try (DataFolder folder = DataFolder.claim(home)) {
      folder.noteFailure(new StoreException(new RocksDBException(EIO)));
    }
  }

  /// No other home is running, so none can refill this one.
  private static boolean startsWithItsStore(NodeConfig home) {
    try (DataFolder folder = DataFolder.claim(home, () -> false);
        RocksStore store = folder.openStore()) {
      return store.read(KEY, Iterator::hasNext);
    }
  }

  private static List<NodeConfig> found(Path dir) {
    List<Member> members =
        IntStream.rangeClosed(1, 3)
            .mapToObj(i -> new Member("n" + i, "r" + i, "http://127.0.0." + i + ":7400"))
            .toList();
    var folder = new ClusterFolder(dir);
    folder.found(members, Shards.DEFAULT, Duration.ofMinutes(1), SnapshotRestores.OFFLINE, _ -> {});
    return folder.clusterFile().nodes().stream()
        .map(node -> NodeConfig.read(Path.of(node.config())))
        .toList();
  }
}
