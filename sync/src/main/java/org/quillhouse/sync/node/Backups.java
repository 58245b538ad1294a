package org.quillhouse.sync.node;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.cluster.ShardTable;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapReservation;
import org.quillhouse.sync.node.replica.LoadedReplica;
import org.quillhouse.sync.node.replica.SnapshotPages;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.replica.UnreadableStoryException;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;
import org.quillhouse.sync.protocol.DatedReplica;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Lists and reads a node's stories for a backup, and builds the disk entries for a restore.
///
/// Every saved edit is on at least one of any two homes that are in sync at the same placement
/// (R10), so their two [Inventory]s name every story. If their digests of a story agree, that
/// content is on both disks and so is saved. It is then read straight from disk, off the node's
/// thread. Only a story on which they differ is loaded, and read through the read quorum.
public final class Backups {
  /// A shard's stories on the disk of a home that was in sync throughout the listing.
  public record Inventory(long placement, List<StoryDigest> stories) {}

  /// A story's saved edits, and when they last changed if the node knows that.
  public record Copy(List<byte[]> batches, Optional<ChangeTime> time) {}

  private final NodeContext context;
  private final ShardTable shards;
  private final HeapBudget heapBudget;
  private final OneOffReads reads;

  Backups(NodeContext context, ShardTable shards, HeapBudget heapBudget, OneOffReads reads) {
    this.context = context;
    this.shards = shards;
    this.heapBudget = heapBudget;
    this.reads = reads;
  }

  public void list(int index, Consumer<Optional<Inventory>> asker) {
    if (!context.isReady() || !shards.get(index).isInSync()) {
      asker.accept(Optional.empty());
      return;
    }
    Shard shard = shards.get(index);
    int generation = shard.generation();
    context.read(
        DiskLayout.digestsPrefix(index),
        ShardDigests::list,
        stories ->
            asker.accept(
                Optional.of(new Inventory(shard.fingerprint(), stories))
                    .filter(_ -> shard.generation() == generation)));
  }

  /// Gives the content that two homes agreed on or, if it has changed since, the saved story.
  public void read(StoryDigest agreed, Consumer<ReadResult<Copy>> asker) {
    String story = agreed.story();
    if (!context.isReady() || !shards.get(context.shards().of(story)).isStored()) {
      readSaved(story, asker);
      return;
    }
    context.read(
        DiskLayout.storyPrefix(story),
        entries -> copyIf(agreed.digest(), entries),
        copy ->
            copy.ifPresentOrElse(
                it -> asker.accept(new ReadResult.Found<>(it)), () -> readSaved(story, asker)));
  }

  public void readSaved(String story, Consumer<ReadResult<Copy>> asker) {
    reads.saved(
        story, it -> new Copy(it.savedBatches(), it.dated().map(DatedReplica::time)), asker);
  }

  /// The disk entries of a story whose time only its authors' stamps tell.
  public static List<Disk.Change> entriesOf(
      Shards shards, String story, List<byte[]> batches, long checksumKey) {
    return entriesOf(shards, story, new Copy(batches, Optional.empty()), checksumKey);
  }

  /// What a home's disk holds of a story with these saved edits. Any thread may call it.
  ///
  /// @throws MalformedException if the edits are not a story
  public static List<Disk.Change> entriesOf(
      Shards shards, String story, Copy copy, long checksumKey) {
    var replica = new StoryReplica(new Checksum(checksumKey));
    for (byte[] batch : copy.batches()) {
      for (Edit edit : Batch.decode(batch, Integer.MAX_VALUE)) {
        if (!replica.addSaved(edit)) {
          throw new MalformedException("an edit of " + story + " does not apply");
        }
      }
    }
    var pages = new SnapshotPages(replica);
    var entries = new ArrayList<Disk.Change>();
    while (pages.maySeal() && pages.seal()) {
      int index = pages.size() - 1;
      entries.add(
          new Disk.Put(
              DiskLayout.batch(story, DiskLayout.Section.PAGE, index), pages.get(index).batch()));
    }
    entries.add(
        new Disk.Put(
            DiskLayout.batch(story, DiskLayout.Section.TAIL, 0), Batch.pack(pages.tail())));
    copy.time().ifPresent(time -> entries.add(DiskLayout.changeTime(story, time)));
    entries.add(DiskLayout.digest(shards, story, replica.digest()));
    return entries;
  }

  /// The sign-offs that nodes have made, among a story's saved edits. Any thread may call it.
  public static List<Edit.SignOff> signOffsIn(List<byte[]> batches) {
    return batches.stream()
        .flatMap(batch -> Batch.decode(batch, Integer.MAX_VALUE).stream())
        .filter(edit -> edit.author().user().equals(StatementLog.USER))
        .map(Edit.SignOff.class::cast)
        .toList();
  }

  /// What to add to a story's saved edits so that it has these statements too, as if a node had
  /// entered them. Any thread may call it.
  ///
  /// @param nonce of an author that the story does not have
  public static List<byte[]> batchesOf(List<String> statements, long nonce) {
    var author = new Author(StatementLog.USER, nonce);
    return IntStream.range(0, statements.size())
        .mapToObj(i -> Batch.encode(List.of(new Edit.SignOff(author, i, null, statements.get(i)))))
        .toList();
  }

  private Optional<Copy> copyIf(long digest, Iterator<Disk.Entry> cursor) {
    var entries = new ArrayList<Disk.Entry>();
    long borrowedBytes = 0;
    try {
      while (cursor.hasNext()) {
        Disk.Entry entry = cursor.next();
        if (!heapBudget.tryBorrow(entry.value().length)) {
          return Optional.empty();
        }
        borrowedBytes += entry.value().length;
        entries.add(entry);
      }
      return copyIf(digest, entries);
    } finally {
      heapBudget.giveBack(borrowedBytes);
    }
  }

  private Optional<Copy> copyIf(long digest, List<Disk.Entry> entries) {
    var reservation = new HeapReservation(heapBudget);
    Optional<LoadedReplica> loaded;
    try {
      loaded = LoadedReplica.read(entries.iterator(), context.checksum(), reservation, 0);
    } catch (UnreadableStoryException _) {
      // The read that follows has the story copied again.
      return Optional.empty();
    } finally {
      reservation.release();
    }
    return loaded
        .filter(it -> it.replica().digest() == digest)
        .map(it -> new Copy(DiskLayout.batches(entries.iterator()), it.changeTime()))
        .filter(it -> !it.batches().isEmpty());
  }
}
