package org.quillhouse.sync.node.ranges;

import org.quillhouse.sync.protocol.Protocol;

/// How many bytes to ask for. A young cluster has hundreds of shards with a few stories each, and
/// those must go together, so a first range is small and later ones grow.
final class RangeSizes {
  /// For all shards together, from asking until written. More would only wait for the disk.
  private static final int MAX_BYTES_UNDER_WAY = 6 * Protocol.MAX_RANGE_BYTES;

  private static final int BYTES_A_STORY = 2 << 10;
  private static final int LEAST_FIRST_BYTES = 8 << 10;
  private static final int MOST_FIRST_BYTES = 64 << 10;
  private static final int GROWTH = 8;

  private RangeSizes() {}

  static int first(int stories) {
    return Math.clamp((long) BYTES_A_STORY * stories, LEAST_FIRST_BYTES, MOST_FIRST_BYTES);
  }

  static int after(int rangeBytes) {
    return Math.min(GROWTH * rangeBytes, Protocol.MAX_RANGE_BYTES);
  }

  /// How long a node that is short of CPU rests for a range. A full one costs all its slack, which
  /// can be 1.5 s, so the few keys that a home has missed must not.
  static long restMillis(long rangeBytes, long slackMillis) {
    return slackMillis * Math.min(rangeBytes, Protocol.MAX_RANGE_BYTES) / Protocol.MAX_RANGE_BYTES;
  }

  static boolean fit(int bytesUnderWay) {
    return bytesUnderWay <= MAX_BYTES_UNDER_WAY;
  }
}
