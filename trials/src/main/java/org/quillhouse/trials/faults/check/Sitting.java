package org.quillhouse.trials.faults.check;

/// A laptop from one start to its end. In each story it is one author.
final class Sitting {
  final String laptop;

  /// Counts the disks that a laptop of this name has had. With another disk it is another laptop.
  final int disk;

  /// Whether it may use only the nodes that it was given, and so cannot fail over.
  final boolean pinned;

  long killedMicros = Edit.NEVER;

  Sitting(String laptop, int disk, boolean pinned) {
    this.laptop = laptop;
    this.disk = disk;
    this.pinned = pinned;
  }

  boolean isSameLaptopAs(Sitting other) {
    return laptop.equals(other.laptop) && disk == other.disk;
  }
}
