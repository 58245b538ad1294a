package org.quillhouse.trials.faults.history;

/// A laptop from one start until it stops or is killed. In each story it is one author.
public final class LaptopLife {
  public final String laptop;

  /// Counts the disks that a laptop of this name has had. With another disk it is another laptop.
  final int disk;

  /// Whether it may use only the nodes that it was given, and so cannot fail over.
  public final boolean pinned;

  public long killedMicros = RecordedEdit.NEVER;

  public LaptopLife(String laptop, int disk, boolean pinned) {
    this.laptop = laptop;
    this.disk = disk;
    this.pinned = pinned;
  }

  boolean isSameLaptopAs(LaptopLife other) {
    return laptop.equals(other.laptop) && disk == other.disk;
  }
}
