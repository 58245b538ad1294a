package org.quillhouse.sync.wire;

import java.util.Comparator;

/// How far a node's disk has got. Peers remember it, and so notice a disk that has gone back (R11).
///
/// @param run rises with each start of the node
/// @param writes the durable writes of stories in that run
public record Progress(long run, long writes) implements Comparable<Progress> {
  public static final Progress NONE = new Progress(0, 0);

  private static final Comparator<Progress> ORDER =
      Comparator.comparingLong(Progress::run).thenComparingLong(Progress::writes);

  @Override
  public int compareTo(Progress other) {
    return ORDER.compare(this, other);
  }
}
