package org.quillhouse.cli.backup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.disk.BulkLoader;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.SnapshotPages;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.protocol.PackedStory;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// Puts stories on the disks of their homes, in the order given. Working out a story's digest under
/// the new cluster's key is most of a restore's work, so all processors share that. For one thread.
final class RestoredDisks {
  private static final int BYTES_A_TASK = 256 << 10;
  private static final int STORIES_A_TASK = 512;

  /// A larger story is built alone, since that takes many times its size.
  private static final int MAX_PENDING_BYTES = 8 << 20;

  private static final int MAX_PENDING_TASKS = 64;

  private record Task(
      List<BackupEntry> stories, long bytes, CompletableFuture<List<List<Disk.Change>>> entries) {}

  private final Shards shards;
  private final List<Placement> placements;
  private final Map<String, BulkLoader> disks;
  private final long checksumKey;
  private final Predicate<String> mayRepeat;
  private final ArrayDeque<Task> pending = new ArrayDeque<>();
  private final RestoredLists lists = new RestoredLists();
  private final AtomicLong written = new AtomicLong();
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
    gatheredBytes +=
        isTailOnly(story)
            ? story.batchBytes()
            : story.batches().stream().mapToLong(Batch::bytesToBuild).sum();
    if (gatheredBytes >= BYTES_A_TASK || gathered.size() >= STORIES_A_TASK) {
      startTask();
    }
  }

  /// Any thread may ask.
  long storiesWritten() {
    return written.get();
  }

  /// Returns once every disk is complete and durable.
  void finish() {
    writeAll();
    lists.copies().toList().forEach(this::gather);
    writeAll();
    disks.values().forEach(BulkLoader::flush);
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
    while (pendingBytes > MAX_PENDING_BYTES || pending.size() > MAX_PENDING_TASKS) {
      writeOldest();
    }
  }

  private void writeOldest() {
    Task task = pending.remove();
    pendingBytes -= task.bytes();
    Iterator<List<Disk.Change>> all;
    try {
      all = task.entries().join().iterator();
    } catch (CompletionException e) {
      throw e.getCause() instanceof MalformedException cause ? cause : e;
    }
    for (BackupEntry story : task.stories()) {
      var entries = new ArrayList<>(all.next());
      if (mayRepeat.test(story.story())) {
        entries.addFirst(DiskLayout.noEditsOf(story.story()));
      }
      for (String home : placements.get(shards.of(story.story())).names()) {
        Objects.requireNonNull(disks.get(home)).add(entries);
      }
    }
    written.addAndGet(task.stories().size());
  }

  private List<Disk.Change> entriesOf(BackupEntry story) {
    Consumer<Edit> see = edit -> lists.see(story.story(), edit);
    if (!isTailOnly(story)) {
      story.edits().forEach(see);
      return Backups.entriesOf(
          shards, story.story(), new Backups.Copy(story.batches(), story.time()), checksumKey);
    }
    long digest = PackedStories.digestOf(story.batches(), new Checksum(checksumKey), see);
    return PackedStories.changes(
        shards, new PackedStory(story.story(), digest, story.time(), story.batches()));
  }

  /// Most stories are one batch, smaller than a page, and can be stored as the bytes that they are.
  private static boolean isTailOnly(BackupEntry story) {
    return story.batches().size() == 1
        && Batch.bytesToBuild(story.batches().getFirst()) <= SnapshotPages.PAGE_WEIGHT;
  }
}
