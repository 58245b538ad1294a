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
  private static final int USUAL_CHANGE_BYTES = 22;

  private static final int VALUE = 0;
  private static final int KEY_REPLACED = 1;
  private static final int RANGE_REPLACED = 2;
  private static final int REWRITE = 3;

  /// A rewrite always has so many first bytes, since a batch that grows changes its count there.
  private static final int HEAD_BYTES = 2;

  /// One write.
  ///
  /// @param rewritten for each change, the waiting value that it was written as a difference from
  /// @param stored what RocksDB is to be given
  /// @param showsEarly whether RocksDB would show part of the write before [#apply] shows the rest
  record Plan(
      List<Disk.Change> changes,
      boolean mayWait,
      List<@Nullable Waiting> rewritten,
      List<Disk.Change> stored,
      int checkpointed,
      int recordBytes,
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

    boolean isForgotten;

    Waiting(long number, byte[] key, byte[] value, long sinceRecord, long sinceBytes) {
      super(key);
      this.number = number;
      this.buffer = value.clone();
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
    var in = new ByteReader(record.value());
    nextNumber = in.readVarint();
    for (int left = in.readInt(); left > 0; left--) {
      int kind = in.readByte();
      switch (kind) {
        case VALUE -> byNumber.put(nextNumber, keep(in.readBytes(), in.readBytes()));
        case REWRITE -> replayRewrite(byNumber.get(in.readVarint()), in);
        case KEY_REPLACED -> forget(in.readBytes());
        case RANGE_REPLACED -> forget(in.readBytes(), in.readBytes());
        default -> throw new MalformedException("a record has a change of kind " + kind);
      }
    }
    count(record.value().length);
  }

  /// @param known null if its first record is gone, which shows that a checkpoint has this change
  private void replayRewrite(@Nullable Waiting known, ByteReader in) {
    var head = new byte[HEAD_BYTES];
    for (int at = 0; at < HEAD_BYTES; at++) {
      head[at] = (byte) in.readByte();
    }
    int same = in.readInt();
    byte[] tail = in.readBytes();
    if (known != null) {
      if (same > known.length - HEAD_BYTES) {
        throw new MalformedException("a record builds on more than the value has");
      }
      rewrite(
          known,
          ByteBuffer.allocate(HEAD_BYTES + same + tail.length)
              .put(head)
              .put(known.buffer, HEAD_BYTES, same)
              .put(tail)
              .array());
    }
  }

  /// @param mayWait whether small values are to wait here, and not go straight to RocksDB
  Plan plan(List<Disk.Change> changes, boolean mayWait) {
    if (changes.isEmpty() || (!mayWait && firstRecord == nextRecord)) {
      return new Plan(List.of(), false, List.of(), changes, 0, 0, false);
    }
    var stored = new ArrayList<Disk.Change>();
    int checkpointed = checkpoint(stored);
    boolean showsEarly = false;
    var rewritten = new ArrayList<@Nullable Waiting>(changes.size());
    var out = new ByteWriter(USUAL_CHANGE_BYTES * (1 + changes.size()));
    out.writeVarint(nextNumber);
    out.writeVarint(changes.size());
    for (Disk.Change change : changes) {
      if (mayWait && change instanceof Disk.Put put && isSmall(put)) {
        rewritten.add(writeValue(put, out));
      } else {
        writeReplaced(change, out);
        rewritten.add(null);
        stored.add(change);
        showsEarly = true;
      }
    }
    stored.add(new Disk.Put(keyOf(nextRecord), out.toBytes()));
    return new Plan(changes, mayWait, rewritten, stored, checkpointed, out.size(), showsEarly);
  }

  /// A write that checkpoints every waiting value and deletes every record, since a record still
  /// has the values that were replaced after it.
  Plan planEmptying() {
    var stored = new ArrayList<Disk.Change>();
    oldestFirst.values().forEach(it -> stored.add(new Disk.Put(it.key, it.value())));
    stored.add(new Disk.DeleteRange(START, END));
    firstRecord = nextRecord;
    return new Plan(List.of(), false, List.of(), stored, oldestFirst.size(), 0, false);
  }

  /// Call it once the plan is durable.
  void apply(Plan plan) {
    for (int left = plan.checkpointed(); left > 0; left--) {
      forget(oldestFirst.sequencedValues().getFirst().key);
    }
    for (int index = 0; index < plan.changes().size(); index++) {
      Waiting known = plan.rewritten().get(index);
      switch (plan.changes().get(index)) {
        case Disk.Put put when known != null -> rewrite(known, put.value());
        case Disk.Put put when plan.mayWait() && isSmall(put) -> keep(put.key(), put.value());
        case Disk.Put put -> forget(put.key());
        case Disk.Delete delete -> forget(delete.key());
        case Disk.DeleteRange range -> forget(range.from(), range.to());
      }
    }
    if (plan.recordBytes() > 0) {
      count(plan.recordBytes());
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

  /// Returns the waiting value that it has written a difference from, if any.
  private @Nullable Waiting writeValue(Disk.Put put, ByteWriter out) {
    Waiting known = claim(put.key());
    byte[] value = put.value();
    if (known == null || Math.min(value.length, known.length) < HEAD_BYTES) {
      write(out, VALUE, put.key()).writeBytes(value);
      return null;
    }
    int differsAt =
        Arrays.mismatch(value, HEAD_BYTES, value.length, known.buffer, HEAD_BYTES, known.length);
    int tailAt = differsAt < 0 ? value.length : HEAD_BYTES + differsAt;
    out.writeByte(REWRITE);
    out.writeVarint(known.number);
    writeRange(out, value, 0, HEAD_BYTES);
    out.writeVarint(tailAt - HEAD_BYTES);
    out.writeVarint(value.length - tailAt);
    writeRange(out, value, tailAt, value.length);
    return known;
  }

  private void writeReplaced(Disk.Change change, ByteWriter out) {
    switch (change) {
      case Disk.Put put -> writeReplaced(put.key(), out);
      case Disk.Delete delete -> writeReplaced(delete.key(), out);
      case Disk.DeleteRange range -> {
        waitingIn(range.from(), range.to()).forEach(it -> claim(it.key()));
        write(out, RANGE_REPLACED, range.from()).writeBytes(range.to());
      }
    }
  }

  private void writeReplaced(byte[] key, ByteWriter out) {
    claim(key);
    write(out, KEY_REPLACED, key);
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
    if (found == null || found.key != key || found.isForgotten) {
      found = oldestFirst.get(new Key(key));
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

  private void rewrite(Waiting known, byte[] value) {
    if (value.length > known.buffer.length) {
      int capacity =
          Math.clamp(2L * known.buffer.length, value.length, value.length + MOST_SPARE_BYTES);
      memoryBytes += capacity - known.buffer.length;
      known.buffer = new byte[capacity];
    }
    System.arraycopy(value, 0, known.buffer, 0, value.length);
    known.length = value.length;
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

  private void count(int recordBytes) {
    nextRecord++;
    totalBytes += recordBytes;
  }

  private static boolean isSmall(Disk.Put put) {
    return put.value().length <= MAX_WAITING_BYTES;
  }

  private static int bytesOf(Waiting waiting) {
    return OVERHEAD_BYTES + waiting.key.length + waiting.buffer.length;
  }

  private static void writeRange(ByteWriter out, byte[] value, int from, int to) {
    for (int at = from; at < to; at++) {
      out.writeByte(value[at]);
    }
  }

  private static ByteWriter write(ByteWriter out, int kind, byte[] key) {
    out.writeByte(kind);
    out.writeBytes(key);
    return out;
  }

  private static byte[] keyOf(long record) {
    return ByteBuffer.allocate(START.length + Long.BYTES).put(START).putLong(record).array();
  }
}
