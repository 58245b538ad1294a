package org.quillhouse.sync;

/// Cuts the story ids into fixed slices. Disks depend on this arithmetic, so it can never change.
public final class Shards {
  public static final int COUNT = 256;

  /// Anti-entropy narrows a difference down to one of this many buckets of a shard before it lists
  /// any.
  public static final int BUCKETS = 64;

  private Shards() {}

  public static int of(String story) {
    return Math.floorMod(hash(Names.placedWith(story)), COUNT);
  }

  public static int bucketOf(String story) {
    return Math.floorMod(hash(story) >>> 32, BUCKETS);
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
