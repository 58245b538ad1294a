package org.quillhouse.cli.common;

/// Formats a count with its noun, such as "1 story" or "3 stories".
public final class Plurals {
  private Plurals() {}

  public static String stories(long count) {
    return count + (count == 1 ? " story" : " stories");
  }

  public static String shards(long count) {
    return count + (count == 1 ? " shard" : " shards");
  }
}
