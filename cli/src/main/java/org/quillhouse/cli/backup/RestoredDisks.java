package org.quillhouse.cli.backup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.disk.BulkLoader;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;

/// Puts stories on the disks of their homes, in the order given. Working out a story's digest under
/// the new cluster's key is most of a restore's work, so all processors share that. For one thread.
final class RestoredDisks {
  private static final int BYTES_A_TASK = 256 << 10;
  private static final int STORIES_A_TASK = 512;

  private static final int MAX_PENDING_TASKS = 64;

  private record Task(
      List<BackupEntry> stories,
      long bytes,
      CompletableFuture<List<Optional<List<Disk.Change>>>> entries) {}

  private final Shards shards;
  private final List<Placement> placements;
  private final Map<String, BulkLoader> disks;
  private final long checksumKey;
  private final Predicate<String> mayRepeat;
  private final ArrayDeque<Task> pending = new ArrayDeque<>();
  private final RestoredLists lists = new RestoredLists();
  private final AtomicLong written = new AtomicLong();
  private final Set<String> damaged = new TreeSet<>();
  private List<BackupEntry> gathered = new ArrayList<>();
  private long gatheredBytes;
  private long pendingBytes;

  /// @param mayRepeat whether a story can be given twice, in which case the later counts
  RestoredDisks(
      NodeConfig anyNode,
      Map<String, BulkLoader> disks,
      long checksumKey,
      Predicate<String> mayRepeat) {
    this.shards = anyNode.shards();
    this.placements = Placement.first(shards, anyNode.founders());
    this.disks = disks;
    this.checksumKey = checksumKey;
    this.mayRepeat = mayRepeat;
    disks.values().forEach(disk -> disk.add(DiskLayout.noStories()));
  }

  void add(BackupEntry story) {
    if (!lists.takes(story)) {
      gather(story);
    }
  }

  private void gather(BackupEntry story) {
    gathered.add(story);
    gatheredBytes += StoryOnDisk.bytesToBuild(story);
    if (gatheredBytes >= BYTES_A_TASK || gathered.size() >= STORIES_A_TASK) {
      startTask();
    }
  }

  /// Any thread may ask.
  long storiesWritten() {
    return written.get();
  }

  /// Returns once every disk is complete and durable, with the ids of the damaged stories.
  Set<String> finish() {
    writeAll();
    lists.copies(damaged).toList().forEach(this::gather);
    writeAll();
    disks.values().forEach(BulkLoader::flush);
    return damaged;
  }

  private void writeAll() {
    startTask();
    while (!pending.isEmpty()) {
      writeOldest();
    }
  }

  private void startTask() {
    List<BackupEntry> stories = gathered;
    pending.add(
        new Task(
            stories,
            gatheredBytes,
            CompletableFuture.supplyAsync(() -> stories.stream().map(this::entriesOf).toList())));
    pendingBytes += gatheredBytes;
    gathered = new ArrayList<>();
    gatheredBytes = 0;
    while (pendingBytes > StoryOnDisk.LARGE_BYTES || pending.size() > MAX_PENDING_TASKS) {
      writeOldest();
    }
  }

  private void writeOldest() {
    Task task = pending.remove();
    pendingBytes -= task.bytes();
    Iterator<Optional<List<Disk.Change>>> all = task.entries().join().iterator();
    for (BackupEntry story : task.stories()) {
      Optional<List<Disk.Change>> sound = all.next();
      if (sound.isPresent()) {
        damaged.remove(story.story());
      } else {
        damaged.add(story.story());
      }
      var entries =
          new ArrayList<>(sound.orElseGet(() -> StoryOnDisk.entriesOfDamaged(story, shards)));
      if (mayRepeat.test(story.story())) {
        entries.addFirst(DiskLayout.noEditsOf(story.story()));
      }
      for (String home : placements.get(shards.of(story.story())).names()) {
        Objects.requireNonNull(disks.get(home)).add(entries);
      }
    }
    written.addAndGet(task.stories().stream().filter(it -> !Names.isInternal(it.story())).count());
  }

  /// Empty if the story is damaged, which must cost no other.
  private Optional<List<Disk.Change>> entriesOf(BackupEntry story) {
    try {
      return Optional.of(
          StoryOnDisk.entriesOf(
              story, shards, checksumKey, edit -> lists.see(story.story(), edit)));
    } catch (RuntimeException _) {
      return Optional.empty();
    }
  }
}
