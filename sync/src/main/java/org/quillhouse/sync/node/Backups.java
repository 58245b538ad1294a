package org.quillhouse.sync.node;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.cluster.ShardTable;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.sync.node.replica.HeldEdits;
import org.quillhouse.sync.node.replica.SnapshotPages;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.sync.node.story.HostedStory;
import org.quillhouse.sync.node.story.StoryCache;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;
import org.quillhouse.sync.protocol.DatedReplica;
import org.quillhouse.sync.protocol.PackedStory;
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
  ///
  /// @param digest that of a disk with just these edits, or 0 if it is not known
  /// @param continues whether it leaves out what the [Wish] has
  public record Copy(
      List<byte[]> batches, Optional<ChangeTime> time, long digest, boolean continues) {
    public Copy(List<byte[]> batches, Optional<ChangeTime> time) {
      this(batches, time, 0, false);
    }

    long bytes() {
      return batches.stream().mapToLong(it -> it.length).sum();
    }
  }

  /// A story that a backup asks for.
  ///
  /// @param digest the one that two homes agreed on, or 0
  /// @param has the edits that need not be sent
  public record Wish(String story, long digest, HeldEdits has) {}

  private final NodeContext context;
  private final ShardTable shards;
  private final HeapBudget heapBudget;
  private final OneOffReads reads;
  private final StoryCache stories;

  Backups(
      NodeContext context,
      ShardTable shards,
      HeapBudget heapBudget,
      OneOffReads reads,
      StoryCache stories) {
    this.stories = stories;
    this.context = context;
    this.shards = shards;
    this.heapBudget = heapBudget;
    this.reads = reads;
  }

  /// The sum of these shards' placements, if this node is in sync for them all.
  public Optional<Long> placementOf(List<Integer> indexes) {
    return context.isReady() && indexes.stream().allMatch(it -> shards.get(it).isInSync())
        ? Optional.of(indexes.stream().mapToLong(it -> shards.get(it).fingerprint()).sum())
        : Optional.empty();
  }

  /// Lists the stories whose ids start with `prefix`. Only with none is it sure not to wait for
  /// bulk work.
  public void list(int index, String prefix, Consumer<Optional<Inventory>> asker) {
    if (!context.isReady() || !shards.get(index).isInSync()) {
      asker.accept(Optional.empty());
      return;
    }
    Shard shard = shards.get(index);
    int generation = shard.generation();
    Consumer<List<StoryDigest>> answer =
        found ->
            asker.accept(
                Optional.of(new Inventory(shard.fingerprint(), found))
                    .filter(_ -> shard.generation() == generation));
    if (prefix.isEmpty()) {
      context.read(DiskLayout.digestsPrefix(index), ShardDigests::list, answer);
    } else {
      context.readInBulk(disk -> ShardDigests.list(disk, context.shards(), index, prefix), answer);
    }
  }

  /// For each of the first few stories, up to about `maxBytes`, gives the content that two homes
  /// agreed on. It is empty where they did not, or the story has changed since.
  public void readAgreed(List<Wish> wishes, int maxBytes, Consumer<List<Optional<Copy>>> asker) {
    var fromMemory = new ArrayList<Optional<Copy>>();
    for (long bytes = 0; bytes < maxBytes && fromMemory.size() < wishes.size(); ) {
      fromMemory.add(laterEditsInMemory(wishes.get(fromMemory.size())));
      bytes += fromMemory.getLast().map(Copy::bytes).orElse(0L);
    }
    context.readInBulk(
        disk -> {
          var copies = new ArrayList<Optional<Copy>>();
          for (long bytes = 0; bytes < maxBytes && copies.size() < fromMemory.size(); ) {
            Wish wish = wishes.get(copies.size());
            copies.add(fromMemory.get(copies.size()).or(() -> copyOn(disk, wish)));
            bytes += copies.getLast().map(Copy::bytes).orElse(0L);
          }
          return copies;
        },
        asker::accept);
  }

  public void readSaved(Wish wish, Consumer<ReadResult<Copy>> asker) {

    reads.saved(
        wish.story(),
        story -> {
          boolean continues = wish.has().restOf(story.replica()).isPresent();
          List<byte[]> batches =
              continues
                  ? encoded(story.saved().lacking(wish.has().version(), Integer.MAX_VALUE))
                  : story.savedBatches();
          return new Copy(
              batches,
              story.dated().map(DatedReplica::time),
              story.hasUnsaved() ? 0 : story.replica().digest(),
              continues);
        },
        asker);
  }

  /// Asks no other node, so following a story that people are typing into wakes no passive home.
  private Optional<Copy> laterEditsInMemory(Wish wish) {
    HostedStory story = context.isReady() ? stories.find(wish.story()) : null;
    if (story == null || story.replica().digest() != wish.digest()) {
      return Optional.empty();
    }
    return wish.has()
        .restOf(story.replica())
        .map(edits ->
            new Copy(
                encoded(edits),
                story.dated().map(DatedReplica::time),
                wish.digest(),
                /* continues= */ true));
  }

  /// At least one batch, since none would mean that there is no such story.
  private static List<byte[]> encoded(List<Edit> edits) {
    return edits.isEmpty()
        ? List.of(Batch.encode(edits))
        : EditLists.cut(edits).stream().map(Batch::encode).toList();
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

  private Optional<Copy> copyOn(Disk.View disk, Wish wish) {
    return wish.digest() == 0
        ? Optional.empty()
        : disk.read(
            DiskLayout.storyPrefix(wish.story()),
            DiskLayout.keyAfter(wish.story()),
            entries -> copyIn(entries, wish));
  }

  /// A damaged story does not match its digest, and the read that follows has it copied again.
  private Optional<Copy> copyIn(Iterator<Disk.Entry> cursor, Wish wish) {
    var entries = new ArrayList<Disk.Entry>();
    try (var loan = new HeapLoan(heapBudget)) {
      for (long bytes = 0; cursor.hasNext(); ) {
        entries.add(cursor.next());
        bytes += entries.getLast().value().length;
        if (!loan.tryGrowTo(bytes)) {
          return Optional.empty();
        }
      }
      return packed(wish, entries)
          .filter(it -> PackedStories.matchesDigest(it, context.checksum()))
          .map(it -> new Copy(it.batches(), it.time(), it.digest(), /* continues= */ false));
    }
  }

  private static Optional<PackedStory> packed(Wish wish, List<Disk.Entry> entries) {
    try {
      Optional<ChangeTime> time =
          entries.stream().flatMap(it -> DiskLayout.changeTimeIn(it).stream()).findFirst();
      return Optional.of(
          new PackedStory(
              wish.story(), wish.digest(), time, DiskLayout.batches(entries.iterator())));
    } catch (RuntimeException _) {
      return Optional.empty();
    }
  }
}
