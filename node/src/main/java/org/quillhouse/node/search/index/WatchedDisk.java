package org.quillhouse.node.search.index;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;

/// Wraps the core's disk, and reports each durable write to [PendingChanges] after the core has
/// heard of it. So the core knows nothing of search.
public final class WatchedDisk implements Disk, DiskLayout.Observer {
  private final RocksDisk disk;
  private final PendingChanges changes;
  private final Set<String> copied = new HashSet<>();
  private final Set<String> withNewState = new HashSet<>();
  private final Map<String, ChangeTime> times = new HashMap<>();
  private ObjLongConsumer<String> listener = (_, _) -> {};
  private Runnable onShardDeleted = () -> {};

  public WatchedDisk(Shards shards, RocksDisk disk, Clock clock) {
    this.disk = disk;
    changes = new PendingChanges(shards, clock);
  }

  public RocksDisk disk() {
    return disk;
  }

  /// Has `listener` told of each story that is written, and its digest. Call it before the first
  /// write.
  public void listen(ObjLongConsumer<String> listener) {
    this.listener = listener;
  }

  /// Call it before the first write.
  public void listenToDeletedShards(Runnable listener) {
    onShardDeleted = listener;
  }

  public PendingChanges changes() {
    return changes;
  }

  @Override
  public void write(List<Change> written, Runnable whenDurable) {
    disk.write(
        written,
        () -> {
          whenDurable.run();
          DiskLayout.explain(written, this);
        });
  }

  @Override
  public <T> void read(Function<View, T> work, Consumer<T> then) {
    disk.read(work, then);
  }

  @Override
  public <T> void readInBulk(Function<View, T> work, Consumer<T> then) {
    disk.readInBulk(work, then);
  }

  /// The core says that the story came in bulk. There may be too many of those to remember.
  public void onCopied(String story) {
    copied.add(story);
  }

  /// The core says that the write which it has just heard of may have changed a story's state.
  public void onStateWritten(String story) {
    withNewState.add(story);
  }

  /// The core says that the write has new edits, and when they were saved.
  public void onChangeWritten(String story, ChangeTime time) {
    times.put(story, time);
  }

  @Override
  public void onStoryWritten(String story, long digest) {
    listener.accept(story, digest);
    if (copied.remove(story)) {
      changes.onCopied(story);
      return;
    }
    ChangeTime time = Objects.requireNonNullElseGet(times.remove(story), changes::anyTimeUntilNow);
    changes.onWritten(story, digest, withNewState.remove(story), time);
  }

  @Override
  public void onShardDeleted(int shard) {
    changes.onShardDeleted(shard);
    onShardDeleted.run();
  }
}
