package org.quillhouse.sync.laptop.store;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.TransactionAssembler;
import org.quillhouse.text.history.Version;

/// A story's replica and [UnsavedEdits], together with the file that gives them back after a
/// restart.
///
/// Whatever changes either is recorded here. Loading and compacting cost as much as the story is
/// long, so both go in slices of a few milliseconds, between which the thread serves others.
public final class PersistentReplica {
  /// How long others' edits may wait to be written. They can be fetched again.
  private static final long LAZY_MILLIS = 5_000;

  /// How long a downloaded page, or a record of what is saved, may wait to be written. Losing
  /// either costs only a repeat.
  private static final long SOON_MILLIS = 250;

  private static final int SLICE_WEIGHT = 32 << 10;

  /// The pause between two slices of a compaction. It is long, because a large upload makes every
  /// reader of a story compact just when all are busiest.
  private static final long COMPACTION_PAUSE_MILLIS = 100;

  /// A page smaller than this would shrink if it were packed with others.
  private static final int PACKED_BYTES = 2 << 10;

  /// The last format of the releases that made steps again under a random author.
  private static final int RANDOM_REMAKES_FORMAT = 2;

  private final Clock clock;
  private final int maxLooseBytes;

  private final UnsavedEdits unsavedEdits = new UnsavedEdits();
  private final Receipts receipts = new Receipts(author -> replica().history().count(author));
  private final StoryFile storyFile;
  private final Runnable onCompacted;

  /// From 1 to 3, so that a thousand watchers of one story do not all compact it at once.
  private final double compactionJitter;

  // A rebase replaces these two.
  private Replica replica = new Replica();
  private TransactionAssembler assembler = new TransactionAssembler(replica.history());

  /// Those of the rebases that are in the file, or were when it was loaded.
  private final Set<Author> remakeAuthors = new HashSet<>(0);

  /// The last edit that one of those releases may have made again, on another copy of this folder.
  private long lastInheritedEdit;

  private int rebases;
  private int durableRebases;

  /// The table that the present file has, which is not written again.
  private @Nullable AuthorTable recordedTable;

  private long packedBytes;
  private boolean whole;
  private boolean compacting;
  private boolean closed;

  /// @param maxLooseBytes the file is not compacted before it holds this much that would shrink
  public PersistentReplica(
      String story,
      Clock clock,
      RandomGenerator random,
      Storage storage,
      FolderIndex folderIndex,
      int maxLooseBytes,
      LongConsumer onDurable,
      Runnable onCompacted) {
    this.clock = clock;
    this.maxLooseBytes = maxLooseBytes;
    this.onCompacted = onCompacted;
    storyFile = new StoryFile(clock, storage, folderIndex, story, receipts, onDurable);
    compactionJitter = random.nextDouble(1, 3);
  }

  public Replica replica() {
    return replica;
  }

  /// Whatever comes from a node or from the file passes through this on its way to the replica.
  public TransactionAssembler assembler() {
    return assembler;
  }

  public UnsavedEdits unsavedEdits() {
    return unsavedEdits;
  }

  /// Whether the replica has ever been usable. It is not while it is empty, or has only the first
  /// part of its first download.
  public boolean isWhole() {
    return whole;
  }

  /// Whether the author's steps may go to a node yet. If a crash undid a rebase that had been sent,
  /// its words would be made a third time, and saved twice.
  public boolean mayOffer(Author author) {
    return durableRebases == rebases && !unsavedEdits.mustWait(author);
  }

  /// How many steps of `author` have come, counting a transaction that is still arriving.
  public int stepsOf(Author author) {
    int count = replica.history().count(author);
    return assembler.isEmpty() ? count : Math.max(count, assembler.reach().count(author));
  }

  /// Whether saved `edits` build only on saved steps that are here. Unacknowledged ones do not
  /// count, since the edits that are passed may be a clone's, with the same ids (R8).
  public boolean mayApplyOutOfTurn(List<Edit> edits) {
    return replica.history().hasAllNeededBy(edits, unsavedEdits.firstUnacknowledged());
  }

  /// The first unacknowledged step of this laptop that saved `edits` show can never be saved. They
  /// have other content for it, or begin a remake of it that another copy of this laptop has made.
  public @Nullable Id findFork(List<Edit> edits) {
    for (Edit edit : unsavedEdits.unsavedCount() == 0 ? List.<Edit>of() : edits) {
      if (unsavedEdits.isUnacknowledged(edit.author(), edit.number(), edit.end())) {
        for (Edit own : replica.history().editsOf(edit.author(), edit.number(), edit.end())) {
          if (!own.equals(edit.slice(own.number(), own.end()))) {
            return new Id(edit.author(), firstDifference(own, edit));
          }
        }
      } else if (edit.number() == 0 && mayBeRemake(edit.author())) {
        Set<Author> typists = unsavedEdits.firstUnacknowledged().keySet();
        for (Id step : RemakeAuthor.originalsOf(edit, typists, replica.history())) {
          if (unsavedEdits.isUnacknowledged(step.author(), step.number(), step.number() + 1)) {
            return step;
          }
        }
      }
    }
    return null;
  }

  /// Withdraws the edit that took `step` and all later ones, and makes them again. It returns
  /// false, and changes nothing, if the story may have another remake of them, which this would
  /// double.
  public boolean rebase(Id step, Runnable onDurable) {
    long edit = unsavedEdits.editWith(step);
    SequencedMap<Author, Integer> withdrawn = unsavedEdits.stepsFrom(edit);
    var first = new Id(withdrawn.firstEntry().getKey(), withdrawn.firstEntry().getValue());
    var copy = new StepCopy(replica, withdrawn);
    Author author = copy.author();
    // Copies that begin alike part only where their originals do, and the rest is then new.
    if (edit <= lastInheritedEdit
        || (first.number() == 0 && remakeAuthors.contains(first.author()))
        || RemakeAuthor.hasRetyped(replica.history(), first.author())
        || replica.history().count(author) > 0) {
      return false;
    }
    adoptRebased(copy.make().orElseGet(() -> retype(withdrawn, first, author)), edit, author);
    List<Edit> edits = replica.history().editsOf(author, 0, Integer.MAX_VALUE);
    record(new StoryFileEntry.Rebased(edit, author, Batch.encode(edits)), 0);
    commitRebases(onDurable);
    return true;
  }

  /// The cluster lacks steps of these authors of the user's, though it once had them.
  public void recordLost(List<Author> authors) {
    var counts = new HashMap<Author, Integer>();
    authors.forEach(author -> counts.put(author, replica.history().count(author)));
    // Those that are still unacknowledged are accounted for, and may yet be withdrawn by a rebase.
    unsavedEdits.firstUnacknowledged().forEach(counts::replace);
    Version owed = Version.of(counts);
    if (!owed.equals(unsavedEdits.owed())) {
      unsavedEdits.owe(owed);
      record(new StoryFileEntry.Owed(owed), 0);
    }
  }

  /// Those that are for steps in the replica. A clone's may be for its twin's, and a rebase takes
  /// steps out.
  public List<Receipt> receipts() {
    return receipts.all().stream()
        .filter(it -> it.count() <= replica.history().count(it.author()))
        .filter(it -> !unsavedEdits.isUnacknowledged(it.author(), 0, it.count()))
        .toList();
  }

  /// Takes the tags that came with saved `edits`, which the caller then records and applies.
  public void expectReceipts(long issuer, List<Edit> edits, List<Long> tags) {
    receipts.expect(Receipt.allOf(issuer, Version.endsOf(edits), tags));
  }

  public boolean isCompacting() {
    return compacting;
  }

  public long undurableSinceMillis() {
    return storyFile.undurableSinceMillis();
  }

  /// @param onRebaseDurable run once it is safe to offer a rebase that the file holds
  /// @param onDamage as for [StoryFile#read]
  public void load(
      Runnable done, Consumer<String> failed, Runnable onRebaseDurable, Consumer<String> onDamage) {
    Runnable loaded =
        () -> {
          if (rebases > 0) {
            commitRebases(onRebaseDurable);
          }
          done.run();
        };
    storyFile.read(
        frames -> replay(frames.iterator(), new ByteReader(new byte[0]), loaded, failed), onDamage);
  }

  /// Returns the number of the edit that consists of `parts`, which the replica has.
  public long recordTyped(List<? extends Edit> parts) {
    if (lastInheritedEdit > unsavedEdits.last()) {
      lastInheritedEdit = unsavedEdits.last();
      record(new StoryFileEntry.Inherited(lastInheritedEdit), LAZY_MILLIS);
    }
    long edit = unsavedEdits.add(parts);
    whole = true;
    storyFile.commit(edit);
    record(new StoryFileEntry.Typed(Batch.encode(parts)), 0);
    return edit;
  }

  /// Returns whether more edits have become saved, or the same ones have again.
  public boolean settle() {
    boolean wasOwing = unsavedEdits.isOwing();
    if (!unsavedEdits.settle()) {
      return false;
    }
    if (wasOwing) {
      record(new StoryFileEntry.Owed(Version.EMPTY), SOON_MILLIS);
    }
    record(new StoryFileEntry.Saved(unsavedEdits.saved()), SOON_MILLIS);
    return true;
  }

  /// Records a standalone batch from a node, which the caller applies.
  public void recordPage(byte[] batch) {
    notePage(batch);
    record(new StoryFileEntry.Page(batch), SOON_MILLIS);
  }

  public void applyPage(byte[] batch, long issuer, List<Long> tags) {
    try {
      var ends = replica.history().applyPage(batch, Protocol.MAX_BATCH_WEIGHT, assembler);
      receipts.expect(Receipt.allOf(issuer, ends, tags));
    } finally {
      // Even a bad page may have applied in part.
      recordPage(batch);
    }
  }

  public BulkMerge beginMerge(long issuer) {
    return new BulkMerge(replica.history(), issuer, clock);
  }

  /// Returns work for another thread, which says whether `merge` is still of use.
  public Supplier<Boolean> nextStep(BulkMerge merge, List<Delivery> more, BulkMerge.Goal goal) {
    return merge.step(lackedBy(merge), more, goal);
  }

  private List<Edit> lackedBy(BulkMerge merge) {
    var edits =
        new ArrayList<>(replica.history().lacking(merge.history().version(), Integer.MAX_VALUE));
    edits.addAll(assembler.parts());
    return edits;
  }

  /// As [#findFork(List)], for all that went into `merge`.
  public @Nullable Id findFork(BulkMerge merge) {
    Id fork = null;
    int count = unsavedEdits.unsavedCount() == 0 ? 0 : merge.ends().size();
    for (int i = 0; fork == null && i < count; i++) {
      if (merge.ends().get(i).stream()
          .anyMatch(end ->
              unsavedEdits.isUnacknowledged(end.getKey(), 0, end.getValue())
                  || mayBeRemake(end.getKey()))) {
        fork = findFork(Batch.decode(merge.deliveries().get(i).batch(), Protocol.MAX_BATCH_WEIGHT));
      }
    }
    return fork;
  }

  /// Gives `merge` what the replica has got since it was prepared, and makes it the replica. It
  /// must have no fork, and no rebase may have come between.
  public void adopt(BulkMerge merge) {
    checkState(merge.add(lackedBy(merge)), "a replica's own edit does not apply to its copy");
    replica = merge.replica();
    assembler = merge.assembler();

    merge.deliveries().forEach(delivery -> notePage(delivery.batch()));
    receipts.expect(merge.takeReceipts());
    storyFile.addTogether(
        merge.deliveries().stream().map(it -> new StoryFileEntry.Page(it.batch())).toList(),
        SOON_MILLIS);
  }

  /// Decodes live edits that will be recorded as a standalone batch, and perhaps only later.
  public List<Edit> decodeOutOfTurn(byte[] batch, AuthorTable table) {
    recordedTable = null;
    return Batch.decode(batch, table, Protocol.MAX_BATCH_WEIGHT);
  }

  /// Decodes live edits, which the caller then records and applies.
  public List<Edit> decodeStreamed(byte[] batch, AuthorTable table) {
    if (recordedTable != table) {
      recordedTable = table;
      record(new StoryFileEntry.Table(table.authors()), LAZY_MILLIS);
    }
    return Batch.decode(batch, table, Protocol.MAX_BATCH_WEIGHT);
  }

  public void recordStreamed(byte[] batch) {
    whole = true;
    record(new StoryFileEntry.Streamed(batch), LAZY_MILLIS);
  }

  /// @param downloadedBytes a download that would be slow to repeat is synced
  public void recordCaughtUp(long downloadedBytes) {
    // A story that nobody has written leaves no file.
    if (!whole && storyFile.sizeBytes() > 0) {
      whole = true;
      record(new StoryFileEntry.Whole(), SOON_MILLIS);
    }
    if (downloadedBytes >= SLICE_WEIGHT) {
      storyFile.commit(unsavedEdits.last());
    }
  }

  public void close(Runnable done) {
    closed = true;
    storyFile.close(done);
  }

  private void record(StoryFileEntry entry, long withinMillis) {
    storyFile.add(entry, withinMillis);
    long looseBytes = storyFile.sizeBytes() - packedBytes;
    if (!compacting
        && looseBytes > compactionJitter * (maxLooseBytes + packedBytes)
        && !hasUnansweredRemake()) {
      compacting = true;
      startCompacting();
    }
  }

  private boolean mayBeRemake(Author author) {
    return unsavedEdits.hasEditsOf(author.user()) && replica.history().count(author) == 0;
  }

  /// A compacted file would no longer say that it is one.
  private boolean hasUnansweredRemake() {
    return remakeAuthors.stream().anyMatch(author -> unsavedEdits.isUnacknowledged(author, 0, 1));
  }

  private Replica retype(Map<Author, Integer> withdrawn, Id first, Author author) {
    var rebase = new Rebase(replica, withdrawn);
    rebase.replica().apply(RemakeAuthor.noteOfRetyping(author, first));
    rebase.redoAs(author, Math.max(0, clock.epochMillis() / 1000));
    return rebase.replica();
  }

  /// Each copied edit keeps steps of its own, so that a later fork withdraws none before it.
  private void adoptRebased(Replica rebased, long edit, Author author) {
    var copy = new StepCopy(replica, unsavedEdits.stepsFrom(edit));
    boolean isCopy =
        copy.author().equals(author) && !RemakeAuthor.hasRetyped(rebased.history(), author);
    remakeAuthors.add(author);
    adopt(rebased, edit, isCopy ? copy::copyOf : allOf(rebased, author));
  }

  private static UnaryOperator<UnsavedEdits.Steps> allOf(Replica rebased, Author author) {
    return _ -> new UnsavedEdits.Steps(author, 0, rebased.history().count(author));
  }

  private void adopt(Replica rebased, long edit, UnaryOperator<UnsavedEdits.Steps> remade) {
    replica = rebased;
    assembler = new TransactionAssembler(replica.history());
    unsavedEdits.replaceFrom(edit, remade);
    rebases++;
  }

  private void adoptRecovered(Replica recovered, Map<Author, Integer> withdrawn, Author author) {
    long edit = unsavedEdits.firstEditWith(withdrawn);
    var owed = new HashMap<>(unsavedEdits.owed().counts());
    owed.replaceAll((by, count) -> Math.min(count, recovered.history().count(by)));
    if (edit > unsavedEdits.last()) {
      owed.put(author, recovered.history().count(author));
    }
    unsavedEdits.owe(Version.of(owed));
    adopt(recovered, edit, allOf(recovered, author));
  }

  private void commitRebases(Runnable onDurable) {
    int committed = rebases;
    storyFile.commit(
        unsavedEdits.last(),
        () -> {
          durableRebases = committed;
          onDurable.run();
        });
  }

  private void startCompacting() {
    var first = new ByteWriter();
    StoryFileEntry.write(first, StoryFileEntry.Format.CURRENT);
    FrameFile draft = storyFile.draft();
    draft.append(first.toBytes(), false);
    Replica source = replica;
    clock.schedule(0, () -> compact(source, draft, Version.EMPTY));
  }

  private void compact(Replica source, FrameFile draft, Version written) {
    if (closed) {
      return;
    }
    if (hasUnansweredRemake()) {
      storyFile.discardDraft();
      compacting = false;
      onCompacted.run();
      return;
    }
    if (source != replica) {
      startCompacting();
      return;
    }
    List<Edit> edits = replica.history().lacking(written, SLICE_WEIGHT);
    Version next = written.with(edits);
    var frame = new ByteWriter();
    StoryFileEntry.write(frame, new StoryFileEntry.Page(Batch.pack(edits)));
    if (!next.covers(replica.history().version())) {
      draft.append(frame.toBytes(), false);
      clock.schedule(COMPACTION_PAUSE_MILLIS, () -> compact(source, draft, next));
      return;
    }
    // The rest of a transaction that is still coming down will be added after these.
    for (Edit part : assembler.parts()) {
      StoryFileEntry.write(frame, new StoryFileEntry.Page(Batch.encode(List.of(part))));
    }
    StoryFileEntry.write(frame, new StoryFileEntry.Receipted(receipts.all()));
    StoryFileEntry.write(frame, unsavedEdits.numbering());
    if (lastInheritedEdit > unsavedEdits.saved()) {
      StoryFileEntry.write(frame, new StoryFileEntry.Inherited(lastInheritedEdit));
    }
    if (unsavedEdits.isOwing()) {
      StoryFileEntry.write(frame, new StoryFileEntry.Owed(unsavedEdits.owed()));
    }
    if (whole) {
      StoryFileEntry.write(frame, new StoryFileEntry.Whole());
    }
    draft.append(frame.toBytes(), false);
    recordedTable = null;

    packedBytes = draft.usedBytes();
    storyFile.replaceWith(
        draft,
        () -> {
          compacting = false;
          onCompacted.run();
        });
  }

  private void replay(
      Iterator<byte[]> frames, ByteReader frame, Runnable done, Consumer<String> failed) {
    if (closed) {
      return;
    }
    ByteReader in = frame;
    try {
      for (long weight = 0; weight < SLICE_WEIGHT && (in.hasMore() || frames.hasNext()); ) {
        in = in.hasMore() ? in : new ByteReader(frames.next());
        weight += Edit.BASE_WEIGHT + replay(StoryFileEntry.read(in));
      }
    } catch (MalformedException e) {
      failed.accept(String.valueOf(e.getMessage()));
      return;
    }
    if (in.hasMore() || frames.hasNext()) {
      ByteReader rest = in;
      clock.schedule(0, () -> replay(frames, rest, done, failed));
      return;
    }
    recordedTable = null;
    if (whole) {
      replica.putInOrder();
    }
    if (unsavedEdits.unsavedCount() > 0) {
      // What could be read may still be only in the kernel's memory.
      storyFile.commit(unsavedEdits.last());
    }
    done.run();
  }

  /// Returns the weight of the entry's edits.
  private long replay(StoryFileEntry entry) {
    List<Edit> edits = List.of();
    switch (entry) {
      case StoryFileEntry.Format(int format) -> {
        if (!Formats.LAPTOP_FOLDER.contains(format)) {
          throw new MalformedException(Formats.LAPTOP_FOLDER.whyUnreadable("it", format));
        }
        lastInheritedEdit = format <= RANDOM_REMAKES_FORMAT ? Integer.MAX_VALUE : 0;
      }
      case StoryFileEntry.Inherited(long edit) -> lastInheritedEdit = edit;
      case StoryFileEntry.Page(byte[] batch) -> {
        return replayPage(batch);
      }
      case StoryFileEntry.Whole _ -> whole = true;
      case StoryFileEntry.Table(var authors) -> recordedTable = new AuthorTable(authors);
      case StoryFileEntry.Streamed(byte[] batch) -> {
        if (recordedTable == null) {
          throw new MalformedException("a table of authors is missing");
        }
        edits = Batch.decode(batch, recordedTable, Integer.MAX_VALUE);
        whole = true;
      }
      case StoryFileEntry.Typed(byte[] batch) -> {
        edits = Batch.decode(batch, Integer.MAX_VALUE);
        unsavedEdits.add(edits);
        whole = true;
      }
      case StoryFileEntry.Rebased(long edit, Author author, byte[] batch) -> {
        Replica rebased = new Rebase(replica, unsavedEdits.stepsFrom(edit)).replica();
        Batch.decode(batch, Integer.MAX_VALUE).forEach(rebased::apply);
        adoptRebased(rebased, edit, author);
        return SLICE_WEIGHT;
      }
      case StoryFileEntry.Recovered(var withdrawn, Author author, byte[] batch) -> {
        var firstSteps = new HashMap<Author, Integer>();
        withdrawn.forEach(first -> firstSteps.put(first.author(), first.number()));
        Replica recovered = new Rebase(replica, firstSteps).replica();
        Batch.decode(batch, Integer.MAX_VALUE).forEach(recovered::apply);
        adoptRecovered(recovered, firstSteps, author);
        return SLICE_WEIGHT;
      }
      case StoryFileEntry.Receipted(var stored) -> receipts.restore(stored);
      case StoryFileEntry.Owed(Version counts) -> unsavedEdits.restoreOwed(counts);
      case StoryFileEntry.Saved(long edit) -> unsavedEdits.forgetUpTo(edit);
      case StoryFileEntry.Numbering numbering -> unsavedEdits.restore(numbering);
    }
    long weight = 0;
    for (Edit edit : edits) {
      // As when it came: a node's batch counts up to the first edit that does not apply.
      if (!assembler.add(edit).stream().map(replica::apply).allMatch(PersistentReplica::fits)) {
        break;
      }
      weight += edit.weight();
    }
    return weight;
  }

  private long replayPage(byte[] batch) {
    long before = replica.history().weight();
    notePage(batch);
    try {
      replica.history().applyPage(batch, Protocol.MAX_BATCH_WEIGHT, assembler);
    } catch (MalformedException _) {
      // As when it came: it counts up to the first edit that does not apply.
    }
    return replica.history().weight() - before;
  }

  /// @param own differs from the same steps of `other`
  private static int firstDifference(Edit own, Edit other) {
    int same = own.number();
    for (int different = own.end(); different - same > 1; ) {
      int middle = (same + different) >>> 1;
      if (own.slice(same, middle).equals(other.slice(same, middle))) {
        same = middle;
      } else {
        different = middle;
      }
    }
    return same;
  }

  public static boolean fits(ApplyResult result) {
    return result instanceof ApplyResult.Applied || result instanceof ApplyResult.Duplicate;
  }

  private void notePage(byte[] batch) {
    packedBytes += batch.length >= PACKED_BYTES ? batch.length : 0;
  }
}
