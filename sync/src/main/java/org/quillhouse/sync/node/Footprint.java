package org.quillhouse.sync.node;

/// The [Memory] that one story takes, or has been promised for a download. Like its [Copy], it
/// belongs to the thread that reads the story from disk, and then to the node's.
final class Footprint {
  /// What a story costs before it has any text.
  static final long EMPTY_BYTES = 6 << 10;

  /// About what typed text takes, with its pages.
  private static final int BYTES_PER_WEIGHT = 2;

  private static final long SHORT_BACKLOG_WEIGHT = 2L * Pages.PAGE_WEIGHT;

  private final Memory memory;
  private long heldBytes;
  private long usedBytes = EMPTY_BYTES;
  private long unsavedBytes;
  private long deniedBytes;

  Footprint(Memory memory) {
    this.memory = memory;
  }

  long usedBytes() {
    return usedBytes;
  }

  boolean isBig() {
    return heldBytes > Memory.SMALL_BYTES;
  }

  /// Counts what the story has grown by, room or no room, and gives back what edits took before
  /// they were saved.
  void follow(Copy copy) {
    long unsavedBefore = unsavedBytes;
    measure(copy);
    long bytes = Math.max(usedBytes, heldBytes - Math.max(0, unsavedBefore - unsavedBytes));
    if (bytes != heldBytes) {
      hold(bytes);
    }
  }

  /// Counts what has been read from disk so far, and says whether there is room to go on.
  boolean tryFollow(Copy copy) {
    measure(copy);
    return tryHold(usedBytes);
  }

  /// Takes room for all of a download at its start, or half-done ones could block each other.
  boolean tryExpect(long backlogWeight) {
    return (backlogWeight <= SHORT_BACKLOG_WEIGHT && !memory.isExhausted())
        || tryHold(usedBytes + BYTES_PER_WEIGHT * backlogWeight);
  }

  /// Asks again for what was last denied, and says whether nothing is lacking now.
  boolean tryAgain() {
    return tryHold(deniedBytes);
  }

  /// A read from disk has been abandoned. The next asks for a quarter more at its start, so that
  /// few are wasted.
  void startOver() {
    release();
    deniedBytes += deniedBytes / 4;
    usedBytes = EMPTY_BYTES;
  }

  /// Gives back what was promised and not used.
  void trim() {
    hold(usedBytes);
  }

  void release() {
    usedBytes = 0;
    trim();
  }

  private void measure(Copy copy) {
    unsavedBytes = BYTES_PER_WEIGHT * copy.unsavedBytes();
    long savedBytes = copy.usage().total().savedBytes() + copy.arrivingBytes();
    usedBytes = EMPTY_BYTES + savedBytes + unsavedBytes;
  }

  private boolean tryHold(long bytes) {
    if (bytes > heldBytes && !memory.tryResize(heldBytes, bytes)) {
      deniedBytes = bytes;
      return false;
    }
    heldBytes = Math.max(heldBytes, bytes);
    deniedBytes = 0;
    return true;
  }

  private void hold(long bytes) {
    memory.resize(heldBytes, bytes);
    heldBytes = bytes;
  }
}
