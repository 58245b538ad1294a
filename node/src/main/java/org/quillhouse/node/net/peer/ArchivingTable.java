package org.quillhouse.node.net.peer;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.peer.ArchivingRow.Kind;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

/// Every [ArchivingRow] that a node knows at one moment. It never changes, so any thread may read
/// it. Rows are packed by the story's position: a million archivings take about 100 MB in 12,000
/// arrays, a lookup is one binary search, and a change copies the rows of one position.
public final class ArchivingTable {
  public static final ArchivingTable EMPTY =
      new ArchivingTable(
          Collections.nCopies(Shards.MAX_COUNT, Bucket.pack(new ArrayList<>()))
              .toArray(Bucket[]::new),
          16);

  /// A stretch of positions that has all the stories of any line that it has one of.
  ///
  /// @param digest is the same on two nodes if their rows there are
  public record Part(int firstPosition, long digest) {}

  private final Bucket[] buckets;

  /// A power of two. A line's stories share a position, but early releases kept them only within
  /// one shard, and such a line widens all parts.
  private final int positionsInPart;

  private final long rows;
  private final long heapBytes;

  private ArchivingTable(Bucket[] buckets, int positionsInPart) {
    this.buckets = buckets;
    this.positionsInPart = positionsInPart;
    rows = Arrays.stream(buckets).mapToLong(it -> it.hashes.length).sum();
    heapBytes = Arrays.stream(buckets).mapToLong(it -> it.bytes.length).sum() + 8 * rows;
  }

  public long rows() {
    return rows;
  }

  public long heapBytes() {
    return heapBytes;
  }

  public GossipMap.@Nullable Entry get(Kind kind, String story) {
    ArchivingRow row = rowOf(story);
    return row == null ? null : row.entries().get(kind);
  }

  /// Null unless some archiving names the story.
  public @Nullable ArchivingRow rowOf(String story) {
    if (rows == 0) {
      return null;
    }
    Bucket bucket = buckets[Shards.positionOf(story)];
    int index = bucket.indexOf(story);
    return index < 0 ? null : bucket.row(index);
  }

  /// Whether merging this entry would change nothing.
  boolean covers(String key, GossipMap.Entry entry) {
    GossipMap.Entry own = Kind.of(key).map(it -> get(it, it.storyIn(key))).orElse(null);
    return own != null && GossipMap.later(own, entry).equals(own);
  }

  /// The parts that have any row.
  public List<Part> parts() {
    return IntStream.iterate(0, it -> it < buckets.length, it -> it + positionsInPart)
        .filter(first -> bucketsAround(first).anyMatch(it -> it.hashes.length > 0))
        .mapToObj(this::partAround)
        .toList();
  }

  public Part partAround(int position) {
    return new Part(
        position & -positionsInPart, bucketsAround(position).mapToLong(it -> it.digest).sum());
  }

  /// The rows of the part that has this position.
  public Stream<ArchivingRow> rowsAround(int position) {
    return bucketsAround(position).flatMap(Bucket::rows);
  }

  /// The rows of each part that is not the same in `other`.
  public Stream<ArchivingRow> rowsChangedSince(ArchivingTable other) {
    return parts().stream()
        .filter(it -> !it.equals(other.partAround(it.firstPosition())))
        .flatMap(it -> rowsAround(it.firstPosition()));
  }

  private Stream<Bucket> bucketsAround(int position) {
    int first = position & -positionsInPart;
    return Arrays.stream(buckets, first, first + positionsInPart);
  }

  /// Keeps the later of two entries. It returns this very table if nothing is new.
  ArchivingTable with(Collection<ArchivingRow> news) {
    var changed = new HashMap<Integer, Map<String, ArchivingRow>>();
    int width = positionsInPart;
    for (ArchivingRow row : news) {
      ArchivingRow own = rowOf(row.story());
      ArchivingRow merged = own == null ? row : own.mergedWith(row);
      if (!merged.equals(own)) {
        int position = Shards.positionOf(row.story());
        changed
            .computeIfAbsent(position, _ -> new HashMap<>())
            .merge(row.story(), merged, ArchivingRow::mergedWith);
        for (GossipMap.Entry entry : row.entries().values()) {
          int apart = entry.value().isEmpty() ? 0 : position ^ Shards.positionOf(entry.value());
          width = Math.max(width, 2 * Integer.highestOneBit(apart));
        }
      }
    }
    if (changed.isEmpty()) {
      return this;
    }
    Bucket[] next = buckets.clone();
    changed.forEach((position, those) -> next[position] = next[position].with(those.values()));
    return new ArchivingTable(next, width);
  }

  /// The rows of one position, end to end, in the order of their ids' hash codes.
  private static final class Bucket {
    private static final class Slice {
      final int hash;
      final byte[] bytes;
      final int from;
      final int to;

      Slice(int hash, byte[] bytes, int from, int to) {
        this.hash = hash;
        this.bytes = bytes;
        this.from = from;
        this.to = to;
      }
    }

    final int[] hashes;
    final int[] starts;
    final byte[] bytes;
    final long digest;

    private Bucket(int[] hashes, int[] starts, byte[] bytes, long digest) {
      this.hashes = hashes;
      this.starts = starts;
      this.bytes = bytes;
      this.digest = digest;
    }

    static Bucket pack(List<Slice> slices) {
      slices.sort(Comparator.comparingInt(it -> it.hash));
      var hashes = new int[slices.size()];
      var starts = new int[slices.size() + 1];
      var bytes = new byte[slices.stream().mapToInt(it -> it.to - it.from).sum()];
      long digest = 0;
      for (int index = 0; index < hashes.length; index++) {
        Slice slice = slices.get(index);
        int length = slice.to - slice.from;
        hashes[index] = slice.hash;
        System.arraycopy(slice.bytes, slice.from, bytes, starts[index], length);
        starts[index + 1] = starts[index] + length;
        digest += Hashing.farmHashFingerprint64().hashBytes(bytes, starts[index], length).asLong();
      }
      return new Bucket(hashes, starts, bytes, digest);
    }

    /// These take the place of any rows of the same stories.
    Bucket with(Collection<ArchivingRow> rows) {
      var slices = new ArrayList<Slice>();
      var replaced = new BitSet();
      for (ArchivingRow row : rows) {
        var out = new ByteWriter();
        row.writeTo(out);
        slices.add(new Slice(row.story().hashCode(), out.toBytes(), 0, out.size()));
        int index = indexOf(row.story());
        if (index >= 0) {
          replaced.set(index);
        }
      }
      for (int index = 0; index < hashes.length; index++) {
        if (!replaced.get(index)) {
          slices.add(new Slice(hashes[index], bytes, starts[index], starts[index + 1]));
        }
      }
      return pack(slices);
    }

    /// Negative if it has no row for the story.
    int indexOf(String story) {
      int hash = story.hashCode();
      int index = Arrays.binarySearch(hashes, hash);
      while (index > 0 && hashes[index - 1] == hash) {
        index--;
      }
      for (; index >= 0 && index < hashes.length && hashes[index] == hash; index++) {
        if (reader(index).readString().equals(story)) {
          return index;
        }
      }
      return -1;
    }

    ArchivingRow row(int index) {
      return ArchivingRow.read(reader(index));
    }

    Stream<ArchivingRow> rows() {
      return IntStream.range(0, hashes.length).mapToObj(this::row);
    }

    private ByteReader reader(int index) {
      return new ByteReader(Arrays.copyOfRange(bytes, starts[index], starts[index + 1]));
    }
  }
}
