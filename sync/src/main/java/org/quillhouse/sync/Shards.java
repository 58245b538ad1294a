package org.quillhouse.sync;

/// Cuts the story ids into `count` equal slices. `init` chooses the count, and it is the same on
/// every node for the life of the cluster. Disks depend on this arithmetic, so it can never change.
public record Shards(int count) {
  public static final int MIN_COUNT = 16;
  public static final int MAX_COUNT = 4_096;
  public static final int MAX_BUCKETS = 64;

  /// Ten or eleven for each of the 100 [Triples] of a cluster of 300 nodes.
  public static final Shards DEFAULT = new Shards(1_024);

  /// With a million stories, a bucket has about 60.
  private static final int BUCKETS_IN_ALL = 16_384;

  public Shards {
    if (count < MIN_COUNT || count > MAX_COUNT || Integer.bitCount(count) != 1) {
      throw new IllegalArgumentException(
          "the number of shards is a power of two from " + MIN_COUNT + " to " + MAX_COUNT);
    }
  }

  /// Where a story is on a line from 0 to [#MAX_COUNT], of which each shard is one stretch. A disk
  /// keeps stories in this order, so it can find one without knowing the count.
  public static int positionOf(String story) {
    return Math.floorMod(hash(Names.placedWith(story)), MAX_COUNT);
  }

  public int of(String story) {
    return positionOf(story) / (MAX_COUNT / count);
  }

  public int firstPositionOf(int shard) {
    return shard * (MAX_COUNT / count);
  }

  public boolean contains(int shard) {
    return 0 <= shard && shard < count;
  }

  /// Anti-entropy narrows a difference down to one of this many buckets of a shard before it lists
  /// any.
  public int buckets() {
    return Math.min(MAX_BUCKETS, BUCKETS_IN_ALL / count);
  }

  public int bucketOf(String story) {
    return bucketOf(hash(story));
  }

  public int bucketOf(long hash) {
    return Math.floorMod(hash >>> 32, buckets());
  }

  /// FNV-1a, then the finisher of SplitMix64, since FNV alone spreads similar names badly.
  public static long hash(String name) {
    long h = 0xcbf29ce484222325L;
    for (int i = 0; i < name.length(); i++) {
      h = (h ^ name.charAt(i)) * 0x100000001b3L;
    }
    h = (h ^ (h >>> 30)) * 0xbf58476d1ce4e5b9L;
    h = (h ^ (h >>> 27)) * 0x94d049bb133111ebL;
    return h ^ (h >>> 31);
  }
}
