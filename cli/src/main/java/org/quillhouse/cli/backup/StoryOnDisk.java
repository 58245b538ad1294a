package org.quillhouse.cli.backup;

import java.util.List;
import java.util.function.Consumer;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.SnapshotPages;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.sync.protocol.PackedStory;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// Makes a backup's story into the entries of a home's disk. `restore` writes them, and `backup`
/// makes them only to see that it can. Any thread may call it.
final class StoryOnDisk {
  /// A larger story is built alone, since that takes many times its size.
  static final int LARGE_BYTES = 8 << 20;

  private StoryOnDisk() {}

  /// Throws if the edits are not a story.
  ///
  /// @param see is shown every edit
  static List<Disk.Change> entriesOf(
      BackupEntry story, Shards shards, long checksumKey, Consumer<Edit> see) {
    if (!isTailOnly(story)) {
      story.edits().forEach(see);
      return Backups.entriesOf(
          shards, story.story(), new Backups.Copy(story.batches(), story.time()), checksumKey);
    }
    long digest = PackedStories.digestOf(story.batches(), new Checksum(checksumKey), see);
    return PackedStories.changes(
        shards, new PackedStory(story.story(), digest, story.time(), story.batches()));
  }

  /// Its bytes as they are, for which nodes answer 503.
  static List<Disk.Change> entriesOfDamaged(BackupEntry story, Shards shards) {

    return PackedStories.changes(
        shards,
        new PackedStory(
            story.story(), ShardDigests.OF_DAMAGED, story.time(), story.markedDamaged().batches()));
  }

  /// Whether a whole story can be restored.
  static boolean isSound(BackupEntry story) {
    if (bytesToBuild(story) <= LARGE_BYTES) {
      return builds(story);
    }
    synchronized (StoryOnDisk.class) {
      return builds(story);
    }
  }

  static long bytesToBuild(BackupEntry story) {
    try {
      return isTailOnly(story)
          ? story.batchBytes()
          : story.batches().stream().mapToLong(Batch::bytesToBuild).sum();
    } catch (MalformedException _) {
      return story.batchBytes();
    }
  }

  private static boolean builds(BackupEntry story) {
    try {
      entriesOf(story, Shards.DEFAULT, 1, _ -> {});
      return true;
    } catch (RuntimeException _) {
      return false;
    }
  }

  /// Most stories are one batch, smaller than a page, and can be stored as the bytes that they are.
  private static boolean isTailOnly(BackupEntry story) {
    return story.batches().size() == 1
        && Batch.bytesToBuild(story.batches().getFirst()) <= SnapshotPages.PAGE_WEIGHT;
  }
}
