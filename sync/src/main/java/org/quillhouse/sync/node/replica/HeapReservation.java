package org.quillhouse.sync.node.replica;

import java.util.OptionalLong;

/// The part of the [HeapBudget] that one story takes, or has been promised for a download. Like its
/// [StoryReplica], it belongs to the thread that reads the story from disk, and then to the node's.
public final class HeapReservation {
  /// What a story costs before it has any text.
  public static final long EMPTY_BYTES = 8 << 10;

  /// About what typed text takes, with its pages.
  private static final int BYTES_PER_WEIGHT = 2;

  private static final long SHORT_BACKLOG_WEIGHT = 2L * SnapshotPages.PAGE_WEIGHT;

  private final HeapBudget heapBudget;
  private long heldBytes;
  private long usedBytes = EMPTY_BYTES;
  private long savedBytes;
  private long unsavedBytes;
  private long deniedBytes;
  private int entriesRead;
  private boolean hasWaited;

  public HeapReservation(HeapBudget heapBudget) {
    this.heapBudget = heapBudget;
  }

  public long usedBytes() {
    return usedBytes;
  }

  /// What the budget counts for the story, which includes what it has been promised.
  public long heldBytes() {
    return heldBytes;
  }

  public boolean isBig() {
    return heldBytes > HeapBudget.SMALL_BYTES;
  }

  /// Counts what the story has grown by, even beyond the budget, and gives back what edits took
  /// before they were saved.
  public void follow(StoryReplica replica) {
    long unsavedBefore = unsavedBytes;
    measure(replica);
    long freedBytes = Math.max(0, unsavedBefore - unsavedBytes);
    deniedBytes = Math.max(0, deniedBytes - freedBytes);
    long bytes = Math.max(usedBytes, heldBytes - freedBytes);
    if (bytes != heldBytes) {
      hold(bytes);
    }
  }

  /// Counts what has been read from disk so far, and says whether there is room to go on.
  boolean tryFollow(StoryReplica replica) {
    measure(replica);
    return tryHold(usedBytes);
  }

  /// Takes room for all of a download at its start, or half-done ones could block each other.
  public boolean tryExpect(long backlogWeight) {
    return (backlogWeight <= SHORT_BACKLOG_WEIGHT && !heapBudget.isExhausted())
        || tryHold(bytesAfter(backlogWeight));
  }

  /// Whether a large transaction that comes in a live stream may go on without first taking its
  /// room.
  public boolean hasRoomForArriving(StoryReplica replica) {
    return replica.arrivingBytes() == 0
        || heapBudget.hasRoomForPaste(replica.arrivingBytes(), true);
  }

  public HeapBudget budget() {
    return heapBudget;
  }

  /// A weight only hints at a size. A story that was admitted fits in what one story can be given,
  /// so the hint stops there, unless what has arrived shows that this one does not.
  private long bytesAfter(long backlogWeight) {
    long hintedBytes = usedBytes + BYTES_PER_WEIGHT * backlogWeight;
    long mostSavedBytes = heapBudget.mostBytesFor(0);
    return savedBytes > mostSavedBytes
        ? hintedBytes
        : Math.min(hintedBytes, mostSavedBytes + unsavedBytes);
  }

  /// Whether the story could be read from disk again, if `parts` were in its log.
  public boolean couldLoadWith(MeasuredParts parts) {
    long moreBytes = BYTES_PER_WEIGHT * StoryUsageByUser.unsavedBytesOf(parts);
    return heapBudget.couldLoad(usedBytes + moreBytes, unsavedBytes + moreBytes);
  }

  /// If what was last denied is more than this node can ever give, about the heap that could give
  /// it.
  public OptionalLong heapNeeded() {
    return deniedBytes > heapBudget.mostBytesFor(unsavedBytes)
        ? OptionalLong.of(HeapBudget.heapBytesFor(deniedBytes, unsavedBytes))
        : OptionalLong.empty();
  }

  /// A read from disk has stopped after this part of the story's bytes. The rest is taken to be
  /// alike. That guess alone never makes it a story that is too large.
  public void extrapolate(double partRead) {
    boolean isTooLarge = heapNeeded().isPresent();
    deniedBytes = (long) (deniedBytes / partRead);
    if (isTooLarge) {
      unsavedBytes = (long) (unsavedBytes / partRead);
    } else {
      deniedBytes = Math.min(deniedBytes, heapBudget.mostBytesFor(unsavedBytes));
    }
  }

  public HistoryReaders readers() {
    return heapBudget.readers();
  }

  /// How much other stories must give up for what was last denied.
  public long lackingBytes() {
    return heapBudget.lackingBytes(heldBytes, deniedBytes, unsavedBytes);
  }

  /// Whether any of that can come from small stories.
  public boolean gainsFromSmallStories() {
    return heapBudget.gainsFromSmallStories(heldBytes, deniedBytes, unsavedBytes);
  }

  /// See [HeapBudget#setAside].
  public void setAsideWhatWasDenied() {
    heapBudget.setAside(deniedBytes);
  }

  /// The story has changed on disk, and may need less than was denied.
  public void forgetDenial() {
    deniedBytes = 0;
    unsavedBytes = 0;
  }

  /// Asks again for what was last denied, and says whether nothing is lacking now.
  public boolean tryAgain() {
    hasWaited = true;
    return tryHold(deniedBytes);
  }

  /// A read from disk has been abandoned. The next asks for a quarter more at its start, so that
  /// few are wasted, but not for more than it can be given.
  void startOver(int entriesRead) {
    this.entriesRead = entriesRead;
    release();
    deniedBytes +=
        Math.clamp(heapBudget.mostBytesFor(unsavedBytes) - deniedBytes, 0, deniedBytes / 4);
    usedBytes = EMPTY_BYTES;
  }

  /// How far the last abandoned read had got.
  public int entriesRead() {
    return entriesRead;
  }

  /// Gives back what was promised and not used.
  public void trim() {
    hold(usedBytes);
  }

  public void release() {
    usedBytes = 0;
    trim();
  }

  private void measure(StoryReplica replica) {
    unsavedBytes = BYTES_PER_WEIGHT * replica.unsavedBytes();
    savedBytes = replica.usage().total().savedBytes();
    usedBytes = EMPTY_BYTES + savedBytes + replica.arrivingBytes() + unsavedBytes;
  }

  private boolean tryHold(long bytes) {
    if (bytes > heldBytes
        && !heapBudget.tryResize(heldBytes, bytes)
        && !(hasWaited && heapBudget.tryResizeAlone(heldBytes, bytes, unsavedBytes))) {
      deniedBytes = bytes;
      return false;
    }
    heldBytes = Math.max(heldBytes, bytes);
    deniedBytes = 0;
    return true;
  }

  private void hold(long bytes) {
    heapBudget.resize(heldBytes, bytes);
    heldBytes = bytes;
  }
}
