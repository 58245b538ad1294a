package org.quillhouse.node.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;

/// Makes one RocksDB entry, a *record*, of all the small values in a commit. Typing rewrites the
/// same few keys of each story, so their latest values wait here, in memory, and each is
/// *checkpointed* under its own key only when the journal has grown by a whole window since. Until
/// then records name it by a number, and have only the bytes that changed.
///
/// The store's contents are RocksDB's, overlaid with the waiting values. Replaying the records in
/// order gives those again, or values that RocksDB has already. A change that goes straight to
/// RocksDB leaves its key in the record too, so that no replay brings back what it replaced.
///
/// One thread at a time plans and applies writes. [#apply] and the reads need a common lock.
final class Journal {
  /// Records have the keys from this one up to [#END], in the order in which they were written.
  static final byte[] START = {0, 2};

  static final byte[] END = {0, 3};

  /// A larger value is seldom rewritten, so it would only be written twice.
  private static final int MAX_WAITING_BYTES = 512;

  /// The memory of a [Waiting] and its entries in the maps.
  private static final int OVERHEAD_BYTES = 200;

  private static final int MOST_SPARE_BYTES = 128;
  private static final int USUAL_VALUES_A_CHANGE = 3;
  private static final int KEPT_DRAFT_BYTES = 64 << 10;
  private static final byte[] NO_RECORD = {};

  private static final int VALUE = 0;
  private static final int KEY_REPLACED = 1;
  private static final int RANGE_REPLACED = 2;
  private static final int REWRITE = 3;

  /// A rewrite always has so many first bytes, since a batch that grows changes its count there.
  private static final int HEAD_BYTES = 2;

  /// One write.
  ///
  /// @param record empty if the write has none
  /// @param rewritten the waiting values that the record has differences from, in order
  /// @param stored what RocksDB is to be given
  /// @param showsEarly whether RocksDB would show part of the write before [#apply] shows the rest
  record Plan(
      byte[] record,
      List<Waiting> rewritten,
      List<Disk.Change> stored,
      int checkpointed,
      boolean showsEarly) {}

  /// It is comparable so that ids which were chosen to collide cannot make the hash map slow.
  private static sealed class Key implements Comparable<Key> permits Waiting {
    final byte[] key;

    Key(byte[] key) {
      this.key = key;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key that && Arrays.equals(key, that.key);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(key);
    }

    @Override
    public int compareTo(Key other) {
      return Arrays.compareUnsigned(key, other.key);
    }
  }

  /// It is its own key in the map, which saves a read of cold memory.
  private static final class Waiting extends Key {
    final long sinceRecord;
    final long sinceBytes;
    final long number;

    /// The value is its first `length` bytes. It is rewritten in place, since each new array would
    /// survive a collection and lengthen its pause.
    byte[] buffer;

    int length;

    /// The last record that changes or checkpoints it. Nothing later in that record can build on
    /// it.
    long plannedIn = -1;

    /// The one that was first changed just after it. A story's values always come in the same
    /// order, and this finds them without hashing.
    @Nullable Waiting successor;

    /// The very array in which its key last came.
    byte @Nullable [] askedAs;

    boolean isForgotten;

    Waiting(long number, byte[] key, byte[] value, long sinceRecord, long sinceBytes) {
      super(key);
      this.number = number;
      this.buffer = value;
      this.length = value.length;
      this.sinceRecord = sinceRecord;
      this.sinceBytes = sinceBytes;
    }

    byte[] value() {
      return Arrays.copyOf(buffer, length);
    }
  }

  private final long windowBytes;
  private final SequencedMap<Key, Waiting> oldestFirst = new LinkedHashMap<>();
  private final NavigableMap<byte[], Waiting> sorted = new TreeMap<>(Arrays::compareUnsigned);

  // For planning: the changes of the record, and one value.
  private final ByteWriter out = new ByteWriter();
  private final ByteWriter value = new ByteWriter();

  private @Nullable Waiting lastFound;
  private long firstRecord;
  private long nextRecord;
  private long nextNumber;
  private long memoryBytes;
  private long totalBytes;
  private long trimmedAtBytes;

  /// @param windowBytes bounds what a start has to replay, and half of it the memory
  Journal(long windowBytes) {
    this.windowBytes = windowBytes;
  }

  /// Takes up the records that are in the store, before any write.
  ///
  /// @throws MalformedException if one is missing, or does not follow from those before it
  void replay(Iterator<Disk.Entry> records) {
    var byNumber = new HashMap<Long, Waiting>();
    records.forEachRemaining(record -> replay(record, byNumber));
  }

  private void replay(Disk.Entry record, Map<Long, Waiting> byNumber) {
    long number = ByteBuffer.wrap(record.key()).getLong(START.length);
    if (firstRecord == nextRecord) {
      firstRecord = number;
    } else if (number != nextRecord) {
      throw new MalformedException("record " + nextRecord + " is missing");
    }
    nextRecord = number;
    apply(record.value(), byNumber::get, it -> byNumber.put(it.number, it));
  }

  /// @param numbered gives null for a value whose first record is gone, which shows that a
  ///   checkpoint has this change
  private void apply(
      byte[] record, LongFunction<@Nullable Waiting> numbered, Consumer<Waiting> onKept) {
    var in = new ByteReader(record);
    nextNumber = in.readVarint();
    for (int left = in.readInt(); left > 0; left--) {
      int kind = in.readByte();
      switch (kind) {
        case VALUE -> onKept.accept(keep(in.readBytes(), in.readBytes()));
        case REWRITE -> rewrite(numbered.apply(in.readVarint()), in);
        case KEY_REPLACED -> forget(in.readBytes());
        case RANGE_REPLACED -> forget(in.readBytes(), in.readBytes());
        default -> throw new MalformedException("a record has a change of kind " + kind);
      }
    }
    nextRecord++;
    totalBytes += record.length;
  }

  private void rewrite(@Nullable Waiting known, ByteReader in) {
    byte[] into = known == null ? new byte[HEAD_BYTES] : known.buffer;
    if (into.length < HEAD_BYTES) {
      throw new MalformedException("a record builds on more than the value has");
    }
    in.readInto(into, 0, HEAD_BYTES);
    int same = in.readInt();
    if (known == null) {
      in.readBytes();
      return;
    }
    if (same > known.length - HEAD_BYTES) {
      throw new MalformedException("a record builds on more than the value has");
    }
    int tailBytes = in.readCount();
    known.length = HEAD_BYTES + same + tailBytes;
    if (known.length > into.length) {
      int capacity = Math.clamp(2L * into.length, known.length, known.length + MOST_SPARE_BYTES);
      memoryBytes += capacity - into.length;
      known.buffer = Arrays.copyOf(into, capacity);
    }
    in.readInto(known.buffer, HEAD_BYTES + same, tailBytes);
  }

  /// @param mayWait whether small values are to wait here, and not go straight to RocksDB
  Plan plan(List<Disk.Change> changes, boolean mayWait) {
    if (changes.isEmpty() || (!mayWait && firstRecord == nextRecord)) {
      return new Plan(NO_RECORD, List.of(), changes, 0, false);
    }
    var stored = new ArrayList<Disk.Change>();
    int checkpointed = checkpoint(stored);
    int storedBefore = stored.size();
    var draft = new Draft(stored, mayWait, changes.size());
    changes.forEach(draft::add);
    boolean showsEarly = stored.size() > storedBefore;
    byte[] record = draft.toRecord();
    stored.add(new Disk.Put(keyOf(nextRecord), record));
    return new Plan(record, draft.rewritten, stored, checkpointed, showsEarly);
  }

  /// A write that checkpoints every waiting value and deletes every record, since a record still
  /// has the values that were replaced after it.
  Plan planEmptying() {
    var stored = new ArrayList<Disk.Change>();
    oldestFirst.values().forEach(it -> stored.add(new Disk.Put(it.key, it.value())));
    stored.add(new Disk.DeleteRange(START, END));
    firstRecord = nextRecord;
    return new Plan(NO_RECORD, List.of(), stored, oldestFirst.size(), false);
  }

  /// Call it once the plan is durable. It does what a replay of its record would.
  void apply(Plan plan) {
    for (int left = plan.checkpointed(); left > 0; left--) {
      forget(oldestFirst.sequencedValues().getFirst().key);
    }
    if (plan.record().length > 0) {
      Iterator<Waiting> rewritten = plan.rewritten().iterator();
      apply(plan.record(), _ -> rewritten.next(), _ -> {});
    }
  }

  Optional<byte[]> waitingAt(byte[] key) {
    return Optional.ofNullable(oldestFirst.get(new Key(key))).map(Waiting::value);
  }

  /// A copy of the waiting values in a range, in order. An empty `to` is the end of all keys.
  List<Disk.Entry> waitingIn(byte[] from, byte[] to) {
    var entries = new ArrayList<Disk.Entry>();
    for (Waiting each : sorted.tailMap(from).values()) {
      if (to.length > 0 && Arrays.compareUnsigned(each.key, to) >= 0) {
        break;
      }
      entries.add(new Disk.Entry(each.key, each.value()));
    }
    return entries;
  }

  /// Adds the values that have waited for a window, and returns how many those are. They began to
  /// wait in different commits, so they leave in different commits too.
  private int checkpoint(List<Disk.Change> stored) {
    int count = 0;
    long neededFrom = nextRecord;
    long keptBytes = memoryBytes;
    for (Iterator<Waiting> all = oldestFirst.values().iterator(); all.hasNext(); count++) {
      Waiting oldest = all.next();
      if (totalBytes - oldest.sinceBytes < windowBytes && keptBytes < windowBytes / 2) {
        neededFrom = oldest.sinceRecord;
        break;
      }
      stored.add(new Disk.Put(oldest.key, oldest.value()));
      oldest.plannedIn = nextRecord;
      keptBytes -= bytesOf(oldest);
    }
    // Seldom, since every read sorts the range deletions that RocksDB has in memory.
    if (neededFrom > firstRecord && totalBytes - trimmedAtBytes >= windowBytes / 16) {
      stored.add(new Disk.DeleteRange(keyOf(firstRecord), keyOf(neededFrom)));
      firstRecord = neededFrom;
      trimmedAtBytes = totalBytes;
    }
    return count;
  }

  /// The key's waiting value, unless the record that is being planned has already changed it.
  private @Nullable Waiting claim(byte[] key) {
    Waiting known = find(key);
    if (known == null || known.plannedIn == nextRecord) {
      return null;
    }
    known.plannedIn = nextRecord;
    return known;
  }

  private @Nullable Waiting find(byte[] key) {
    Waiting found = lastFound == null ? null : lastFound.successor;
    if (found == null || found.askedAs != key || found.isForgotten) {
      found = oldestFirst.get(new Key(key));
      if (found != null && found.askedAs != key) {
        found.askedAs = key;
      }
      if (lastFound != null
          && !lastFound.isForgotten
          && (lastFound.successor == null || lastFound.successor.isForgotten)) {
        lastFound.successor = found;
      }
    }
    lastFound = found;
    return found;
  }

  private Waiting keep(byte[] key, byte[] value) {
    forget(key);
    var added = new Waiting(nextNumber++, key, value, nextRecord, totalBytes);
    oldestFirst.put(added, added);
    sorted.put(key, added);
    memoryBytes += bytesOf(added);
    return added;
  }

  private void forget(byte[] key) {
    Waiting known = oldestFirst.remove(new Key(key));
    if (known != null) {
      sorted.remove(key);
      known.isForgotten = true;
      known.successor = null;
      memoryBytes -= bytesOf(known);
    }
  }

  private void forget(byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      waitingIn(from, to).forEach(it -> forget(it.key()));
    }
  }

  private static int bytesOf(Waiting waiting) {
    return OVERHEAD_BYTES + waiting.key.length + waiting.buffer.length;
  }

  private static byte[] keyOf(long record) {
    return ByteBuffer.allocate(START.length + Long.BYTES).put(START).putLong(record).array();
  }

  /// The record that is being planned.
  private final class Draft {
    final List<Waiting> rewritten;
    private final List<Disk.Change> stored;
    private final boolean mayWait;
    private final BiConsumer<byte[], ByteWriter> addOne = this::addOneOfSeveral;
    private int count;

    /// @param stored gets the changes that go straight to RocksDB
    Draft(List<Disk.Change> stored, boolean mayWait, int changes) {
      this.stored = stored;
      this.mayWait = mayWait;
      rewritten = new ArrayList<>(USUAL_VALUES_A_CHANGE * changes);
      out.clear();
    }

    void add(Disk.Change change) {
      switch (change) {
        case Disk.Puts puts -> puts.forEach(value, addOne);
        case Disk.Put(byte[] key, byte[] bytes) when waits(bytes.length) ->
            addWaiting(key, bytes, bytes.length);
        case Disk.Put put -> addReplaced(put.key(), put);
        case Disk.Delete delete -> addReplaced(delete.key(), delete);
        case Disk.DeleteRange range -> {
          waitingIn(range.from(), range.to()).forEach(it -> claim(it.key()));
          begin(RANGE_REPLACED).writeBytes(range.from());
          out.writeBytes(range.to());
          stored.add(range);
        }
      }
    }

    byte[] toRecord() {
      value.clear().writeVarint(nextNumber);
      value.writeVarint(count);
      byte[] record = Arrays.copyOf(value.array(), value.size() + out.size());
      System.arraycopy(out.array(), 0, record, value.size(), out.size());
      if (out.capacity() > KEPT_DRAFT_BYTES) {
        out.clear().resize(KEPT_DRAFT_BYTES);
      }
      return record;
    }

    private boolean waits(int valueBytes) {
      return mayWait && valueBytes <= MAX_WAITING_BYTES;
    }

    private void addOneOfSeveral(byte[] key, ByteWriter bytes) {
      if (waits(bytes.size())) {
        addWaiting(key, bytes.array(), bytes.size());
      } else {
        addReplaced(key, new Disk.Put(key, Arrays.copyOf(bytes.array(), bytes.size())));
      }
    }

    /// The value is the first `length` of `bytes`.
    private void addWaiting(byte[] key, byte[] bytes, int length) {
      Waiting known = claim(key);
      int tailAt = 0;
      if (known == null || Math.min(length, known.length) < HEAD_BYTES) {
        begin(VALUE).writeBytes(key);
      } else {
        int differsAt =
            Arrays.mismatch(bytes, HEAD_BYTES, length, known.buffer, HEAD_BYTES, known.length);
        tailAt = differsAt < 0 ? length : HEAD_BYTES + differsAt;
        rewritten.add(known);
        begin(REWRITE).writeVarint(known.number);
        out.writeRange(bytes, 0, HEAD_BYTES);
        out.writeVarint(tailAt - HEAD_BYTES);
      }
      out.writeVarint(length - tailAt);
      out.writeRange(bytes, tailAt, length);
    }

    private void addReplaced(byte[] key, Disk.Change change) {
      claim(key);
      begin(KEY_REPLACED).writeBytes(key);
      stored.add(change);
    }

    private ByteWriter begin(int kind) {
      count++;
      out.writeByte(kind);
      return out;
    }
  }
}
