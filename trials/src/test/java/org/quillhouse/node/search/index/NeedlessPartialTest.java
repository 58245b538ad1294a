package org.quillhouse.node.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SnapshotRestores;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.KnownBug;

/// A real disk with one story, an indexer that has not got to it, and a clock that stands still.
final class NeedlessPartialTest implements Clock {
  private static final String WHOLE = "the answer is whole";
  private static final Shards SHARDS = new Shards(16);
  private static final String STORY = "transcript";

  @Test
  void aLongStoryIsListedThoughTheIndexerIsBehind(@TempDir Path dir) throws IOException {
    assertIsListedWhole(dir, 200_000, true);
  }

  @Test
  @KnownBug(WHOLE)
  void aStoryOfFiveMillionCharactersIs(@TempDir Path dir) throws IOException {
    assertIsListedWhole(dir, 700_000, true);
  }

  @Test
  void aShortOneIs(@TempDir Path dir) throws IOException {
    assertIsListedWhole(dir, 1, true);
  }

  /// For a second or two after a start, until the indexer has made up for what it had not
  /// committed.
  @Test
  @KnownBug(WHOLE)
  void aStoryIsListedBeforeTheIndexHasBeenComparedWithTheDisk(@TempDir Path dir)
      throws IOException {
    assertIsListedWhole(dir, 1, false);
  }

  private void assertIsListedWhole(Path dir, int words, boolean isCompared) throws IOException {
    NodeConfig config = found(dir);
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, _ -> {}, _ -> {});
        StoryIndex index = StoryIndex.inMemory(SHARDS)) {
      var watched = new WatchedDisk(SHARDS, disk, this);
      PendingChanges changes = watched.changes();
      int shard = SHARDS.of(STORY);
      if (isCompared) {
        changes.onCompared(shard, changes.doubtsAbout(shard));
      }
      write(
          config,
          watched,
          new Replica().insert(new Author("ana", 1), 0, "Order. ".repeat(words), 0));
      var list = new SearchQuery("", "", null, 0, 10);
      var heap = new HeapBudget(1 << 30);

      try (var lookup = new Lookup(list, _ -> true, SHARDS, changes, disk, heap, this)) {
        lookup.readWhatIsLacking(index, new BitSet(), Map.of(shard, 0L), 1);

        assertThat(lookup.covered(index, new BitSet(), Map.of(shard, 0L)).get(shard))
            .as(WHOLE)
            .isTrue();
      }
    }
  }

  private static void write(NodeConfig config, Disk disk, Edit edit) {
    long digest = new Checksum(config.secret().checksumKey()).of(edit);
    byte[] key = DiskLayout.batch(STORY, DiskLayout.Section.LOG, 0);
    var put = new Disk.Put(key, Batch.encode(List.of(edit)));
    disk.write(List.of(put, DiskLayout.digest(SHARDS, STORY, digest)), () -> {});
    // The changes hear of a write after its writer does, and before the next write's.
    var done = new Semaphore(0);
    disk.write(List.of(), done::release);
    done.acquireUninterruptibly();
  }

  private static NodeConfig found(Path dir) {
    var folder = new ClusterFolder(dir);
    List<Member> members =
        List.of(
            new Member("n1", "r1", "http://127.0.0.1:7400"),
            new Member("n2", "r2", "http://127.0.0.2:7400"),
            new Member("n3", "r3", "http://127.0.0.3:7400"));
    folder.found(members, SHARDS, Duration.ofMinutes(1), SnapshotRestores.OFFLINE, _ -> {});
    return NodeConfig.read(Path.of(folder.clusterFile().nodes().getFirst().config()));
  }

  @Override
  public long nowMillis() {
    return 0;
  }

  @Override
  public long epochMillis() {
    return 0;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException();
  }
}
