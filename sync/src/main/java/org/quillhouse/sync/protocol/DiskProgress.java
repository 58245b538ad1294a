package org.quillhouse.sync.protocol;

import java.util.Comparator;

/// How far a node's disk has got. Peers remember it, and so notice a disk that was rolled back
/// (R11).
///
/// @param incarnation rises with each start of the node
/// @param writes rises with each durable write of stories in that incarnation, by a hash of it
public record DiskProgress(long incarnation, long writes) implements Comparable<DiskProgress> {
  public static final DiskProgress NONE = new DiskProgress(0, 0);

  private static final Comparator<DiskProgress> ORDER =
      Comparator.comparingLong(DiskProgress::incarnation).thenComparingLong(DiskProgress::writes);

  @Override
  public int compareTo(DiskProgress other) {
    return ORDER.compare(this, other);
  }
}
