package org.quillhouse.cli.common;

/// Counts as the commands say them.
public final class Plurals {
  private Plurals() {}

  public static String stories(long count) {
    return count + (count == 1 ? " story" : " stories");
  }

  public static String shards(long count) {
    return count + (count == 1 ? " shard" : " shards");
  }
}
