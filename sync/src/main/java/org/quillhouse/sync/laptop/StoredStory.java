package org.quillhouse.sync.laptop;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.wire.Wire;
import org.quillhouse.text.Admission;
import org.quillhouse.text.Author;
import org.quillhouse.text.AuthorTable;
import org.quillhouse.text.Batch;
import org.quillhouse.text.ByteReader;
import org.quillhouse.text.ByteWriter;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Id;
import org.quillhouse.text.MalformedException;
import org.quillhouse.text.Reassembler;
import org.quillhouse.text.Replica;
import org.quillhouse.text.Version;

/// A story's replica and ledger, together with the file that gives them back after a restart.
///
/// Whatever changes either is recorded here. Loading and compacting cost as much as the story is
/// long, so both go in slices of a few milliseconds, between which the thread serves others.
final class StoredStory {
  /// Others' edits can be fetched again, so they wait for a big append.
  private static final long LAZY_MILLIS = 5_000;

  /// Losing a note of what is saved costs only one more offer.
  private static final long SOON_MILLIS = 250;

  private static final int SLICE_WEIGHT = 32 << 10;

  /// Long, since a backlog sets every reader of a story compacting just when all are busiest.
  private static final long COMPACTION_PAUSE_MILLIS = 100;

  /// A page smaller than this would shrink if it were packed with others.
  private static final int PACKED_BYTES = 2 << 10;

  private final Clock clock;
  private final int maxLooseBytes;

  private final Ledger ledger = new Ledger();
  private final Logbook logbook;
  private final Runnable onCompacted;

  /// From 1 to 3, so that a thousand watchers of one story do not all compact it at once.
  private final double slack;

  // A rebase replaces these two.
  private Replica replica = new Replica();
  private Reassembler reassembler = new Reassembler(replica.history());

  private int rebases;
  private int durableRebases;

  // What the present file holds of these is not written again.
  private @Nullable AuthorTable recordedTable;
  private byte @Nullable [] recordedPage;

  private long packedBytes;
  private boolean whole;
  private boolean compacting;
  private boolean closed;

  /// @param maxLooseBytes the file is not compacted before it holds this much that would shrink
  StoredStory(
      String story,
      Clock clock,
      RandomGenerator random,
      Storage storage,
      Shelf shelf,
      int maxLooseBytes,
      LongConsumer onDurable,
      Runnable onCompacted) {
    this.clock = clock;
    this.maxLooseBytes = maxLooseBytes;
    this.onCompacted = onCompacted;
    logbook = new Logbook(clock, storage, shelf, story, onDurable);
    slack = random.nextDouble(1, 3);
  }

  Replica replica() {
    return replica;
  }

  /// Whatever comes from a node or from the file passes through this on its way to the replica.
  Reassembler reassembler() {
    return reassembler;
  }

  Ledger ledger() {
    return ledger;
  }

  /// Whether there is a copy, and not nothing or the first part of a download.
  boolean isWhole() {
    return whole;
  }

  /// Whether the author's steps may go to a node yet. If a crash undid a rebase that had been sent,
  /// its words would be made a third time, and saved twice.
  boolean mayOffer(Author author) {
    return durableRebases == rebases && !ledger.mustWait(author);
  }

  /// How many steps of `author` have come, counting a transaction that is still arriving.
  int stepsOf(Author author) {
    int count = replica.history().count(author);
    return reassembler.isEmpty() ? count : Math.max(count, reassembler.reach().count(author));
  }

  /// The first unacknowledged step of this laptop for which saved `edits` have other content.
  @Nullable Id findFork(List<Edit> edits) {
    for (Edit edit : ledger.unsavedCount() == 0 ? List.<Edit>of() : edits) {
      if (ledger.isUnacknowledged(edit.author(), edit.number(), edit.end())) {
        for (Edit own : replica.history().editsOf(edit.author(), edit.number(), edit.end())) {
          if (!own.equals(edit.slice(own.number(), own.end()))) {
            return new Id(edit.author(), firstDifference(own, edit));
          }
        }
      }
    }
    return null;
  }

  /// Withdraws the edit that took `step` and all later ones, and has `author` make them again.
  void rebase(Id step, Author author, Runnable onDurable) {
    long edit = ledger.editWith(step);
    var rebase = new Rebase(replica, ledger.stepsFrom(edit));
    List<Edit> edits = rebase.redoAs(author, Math.max(0, clock.epochMillis() / 1000));
    adopt(rebase.replica(), edit, author);
    record(new Entry.Rebased(edit, author, Batch.encode(edits)), 0);
    commitRebases(onDurable);
  }

  boolean isCompacting() {
    return compacting;
  }

  long undurableSinceMillis() {
    return logbook.undurableSinceMillis();
  }

  /// @param onRebaseDurable run once it is safe to offer a rebase that the file holds
  void load(Runnable done, Consumer<String> failed, Runnable onRebaseDurable) {
    Runnable loaded =
        () -> {
          if (rebases > 0) {
            commitRebases(onRebaseDurable);
          }
          done.run();
        };
    logbook.read(frames -> replay(frames.iterator(), new ByteReader(new byte[0]), loaded, failed));
  }

  /// Returns the number of the edit that consists of `parts`, which the replica has.
  long recordTyped(List<? extends Edit> parts) {
    long edit = ledger.add(parts);
    whole = true;
    logbook.commit(edit);
    record(new Entry.Typed(Batch.encode(parts)), 0);
    return edit;
  }

  void recordSaved() {
    record(new Entry.Saved(ledger.saved()), SOON_MILLIS);
  }

  /// Records a chunk, of which the caller then applies some or all. It may be called for each part.
  void recordPage(byte[] batch) {
    if (recordedPage != batch) {
      recordedPage = batch;
      notePage(batch);
      record(new Entry.Page(batch), SOON_MILLIS);
    }
  }

  void applyPage(byte[] batch) {
    recordPage(batch);
    replica.history().applyPage(batch, Wire.MAX_BATCH_WEIGHT, reassembler);
  }

  /// Decodes live edits, which the caller then records and applies.
  List<Edit> decodeStreamed(byte[] batch, AuthorTable table) {
    if (recordedTable != table) {
      recordedTable = table;
      record(new Entry.Table(table.authors()), LAZY_MILLIS);
    }
    return Batch.decode(batch, table, Wire.MAX_BATCH_WEIGHT);
  }

  void recordStreamed(byte[] batch) {
    whole = true;
    record(new Entry.Streamed(batch), LAZY_MILLIS);
  }

  /// @param downloadedBytes a download that would be slow to repeat is synced
  void recordCaughtUp(long downloadedBytes) {
    // A story that nobody has written leaves no file.
    if (!whole && logbook.sizeBytes() > 0) {
      whole = true;
      record(new Entry.Whole(), SOON_MILLIS);
    }
    if (downloadedBytes >= SLICE_WEIGHT) {
      logbook.commit(ledger.last());
    }
  }

  void close(Runnable done) {
    closed = true;
    logbook.close(done);
  }

  private void record(Entry entry, long withinMillis) {
    logbook.add(entry, withinMillis);
    long looseBytes = logbook.sizeBytes() - packedBytes;
    if (!compacting && looseBytes > slack * (maxLooseBytes + packedBytes)) {
      compacting = true;
      startCompacting();
    }
  }

  private void adopt(Replica rebased, long edit, Author author) {
    replica = rebased;
    reassembler = new Reassembler(replica.history());
    ledger.replaceFrom(edit, new Ledger.Steps(author, 0, replica.history().count(author)));
    rebases++;
  }

  private void commitRebases(Runnable onDurable) {
    int committed = rebases;
    logbook.commit(
        ledger.last(),
        () -> {
          durableRebases = committed;
          onDurable.run();
        });
  }

  private void startCompacting() {
    var first = new ByteWriter();
    Entry.write(first, Entry.Format.CURRENT);
    FrameFile draft = logbook.draft();
    draft.append(first.toBytes(), false);
    Replica source = replica;
    clock.schedule(0, () -> compact(source, draft, Version.EMPTY));
  }

  private void compact(Replica source, FrameFile draft, Version written) {
    if (closed) {
      return;
    }
    if (source != replica) {
      startCompacting();
      return;
    }
    List<Edit> edits = replica.history().lacking(written, SLICE_WEIGHT);
    Version next = written.with(edits);
    var frame = new ByteWriter();
    Entry.write(frame, new Entry.Page(Batch.pack(edits)));
    if (!next.covers(replica.history().version())) {
      draft.append(frame.toBytes(), false);
      clock.schedule(COMPACTION_PAUSE_MILLIS, () -> compact(source, draft, next));
      return;
    }
    // The rest of a transaction that is still coming down will be added after these.
    for (Edit part : reassembler.parts()) {
      Entry.write(frame, new Entry.Page(Batch.encode(List.of(part))));
    }
    Entry.write(frame, ledger.numbering());
    if (whole) {
      Entry.write(frame, new Entry.Whole());
    }
    draft.append(frame.toBytes(), false);
    recordedTable = null;
    recordedPage = null;
    packedBytes = draft.usedBytes();
    logbook.replaceWith(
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
        weight += Edit.BASE_WEIGHT + replay(Entry.read(in));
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
    if (ledger.unsavedCount() > 0) {
      // What could be read may still be only in the kernel's memory.
      logbook.commit(ledger.last());
    }
    done.run();
  }

  /// Returns the weight of the entry's edits.
  private long replay(Entry entry) {
    List<Edit> edits = List.of();
    switch (entry) {
      case Entry.Format format -> {
        if (!format.equals(Entry.Format.CURRENT)) {
          throw new MalformedException("it is in format " + format.version());
        }
      }
      case Entry.Page(byte[] batch) -> {
        return replayPage(batch);
      }
      case Entry.Whole _ -> whole = true;
      case Entry.Table(var authors) -> recordedTable = new AuthorTable(authors);
      case Entry.Streamed(byte[] batch) -> {
        if (recordedTable == null) {
          throw new MalformedException("a table of authors is missing");
        }
        edits = Batch.decode(batch, recordedTable, Integer.MAX_VALUE);
        whole = true;
      }
      case Entry.Typed(byte[] batch) -> {
        edits = Batch.decode(batch, Integer.MAX_VALUE);
        ledger.add(edits);
        whole = true;
      }
      case Entry.Rebased(long edit, Author author, byte[] batch) -> {
        Replica rebased = new Rebase(replica, ledger.stepsFrom(edit)).replica();
        Batch.decode(batch, Integer.MAX_VALUE).forEach(rebased::apply);
        adopt(rebased, edit, author);
        return SLICE_WEIGHT;
      }
      case Entry.Saved(long edit) -> ledger.forgetUpTo(edit);
      case Entry.Numbering numbering -> ledger.restore(numbering);
    }
    long weight = 0;
    for (Edit edit : edits) {
      // As when it came: a node's batch counts up to the first edit that does not apply.
      if (!reassembler.add(edit).stream().map(replica::apply).allMatch(StoredStory::fits)) {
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
      replica.history().applyPage(batch, Wire.MAX_BATCH_WEIGHT, reassembler);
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

  static boolean fits(Admission admission) {
    return admission instanceof Admission.Applied || admission instanceof Admission.Duplicate;
  }

  private void notePage(byte[] batch) {
    packedBytes += batch.length >= PACKED_BYTES ? batch.length : 0;
  }
}
