package org.quillhouse.sync.node;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.wire.Reply.StoryDigest;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Edit;
import org.quillhouse.text.MalformedException;

/// A node's part in a backup, and what a restore puts on a disk.
///
/// What was acknowledged is on one of any two homes that vouch at the same placement (R10), so
/// their two [Inventory]s name every story. Where they agree on its digest, that content is on both
/// disks and so is saved: it is read off the node's thread, and no other node hears of it. Only a
/// story on which they differ is loaded and read as any reader would.
public final class Backups {
  /// A shard's stories on the disk of a home that vouched for it throughout.
  public record Inventory(long placement, List<StoryDigest> stories) {}

  private final NodeContext context;
  private final ShardTable shards;
  private final Memory memory;
  private final Reads reads;

  Backups(NodeContext context, ShardTable shards, Memory memory, Reads reads) {
    this.context = context;
    this.shards = shards;
    this.memory = memory;
    this.reads = reads;
  }

  public void list(int index, Consumer<Optional<Inventory>> asker) {
    if (!context.isReady() || !shards.get(index).vouches()) {
      asker.accept(Optional.empty());
      return;
    }
    Shard shard = shards.get(index);
    int generation = shard.generation();
    context.read(
        Layout.digestsPrefix(index),
        Digests::list,
        stories ->
            asker.accept(
                Optional.of(new Inventory(shard.fingerprint(), stories))
                    .filter(_ -> shard.generation() == generation)));
  }

  /// Gives the content that two homes agreed on or, if it has changed since, the saved story.
  public void read(StoryDigest agreed, Consumer<Reading<List<byte[]>>> asker) {
    String story = agreed.story();
    if (!context.isReady() || !shards.get(Shards.of(story)).isStored()) {
      reads.saved(story, Story::savedBatches, asker);
      return;
    }
    context.read(
        Layout.storyPrefix(story),
        entries -> batchesIf(agreed.digest(), entries),
        batches -> {
          if (batches.isEmpty()) {
            reads.saved(story, Story::savedBatches, asker);
          } else {
            asker.accept(new Reading.Found<>(batches));
          }
        });
  }

  /// What a home's disk holds of a story with these saved edits. Any thread may call it.
  ///
  /// @throws MalformedException if the edits are not a story
  public static List<Disk.Change> entriesOf(String story, List<byte[]> batches, long checksumKey) {
    var copy = new Copy(new Checksum(checksumKey));
    for (byte[] batch : batches) {
      for (Edit edit : Batch.decode(batch, Integer.MAX_VALUE)) {
        if (!copy.addSaved(edit)) {
          throw new MalformedException("an edit of " + story + " does not apply");
        }
      }
    }
    var pages = new Pages(copy);
    var entries = new ArrayList<Disk.Change>();
    while (pages.maySeal() && pages.seal()) {
      int index = pages.size() - 1;
      entries.add(
          new Disk.Put(Layout.batch(story, Layout.Section.PAGE, index), pages.get(index).batch()));
    }
    entries.add(
        new Disk.Put(Layout.batch(story, Layout.Section.TAIL, 0), Batch.encode(pages.tail())));
    entries.add(Layout.digest(story, copy.digest()));
    return entries;
  }

  private List<byte[]> batchesIf(long digest, Iterator<Disk.Entry> cursor) {
    var entries = new ArrayList<Disk.Entry>();
    cursor.forEachRemaining(entries::add);
    var footprint = new Footprint(memory);
    Optional<Stored> stored = Stored.read(entries.iterator(), context.checksum(), footprint, 0);
    footprint.release();
    return stored.isPresent() && stored.get().copy().digest() == digest
        ? Layout.batches(entries.iterator())
        : List.of();
  }
}
