package org.quillhouse.sync.node.replica;

/// Shares the heap among the stories in memory, so that a node makes a story wait instead of
/// running out of memory.
///
/// Stories may fill half of it. Big ones are let in only up to three eighths, so they cannot crowd
/// out the ordinary ones. A story whose saved edits fit in that is let in regardless once the
/// others have made room, or it might never be: a log is read as unsaved, which takes several times
/// as much. Any thread may call it, since stories are read from disk off the node's.
public final class HeapBudget {
  public static final long SMALL_BYTES = 512 << 10;

  private final long heapBytes;
  private long storiesBytes;
  private long lentBytes;
  private long transitBytes;

  public HeapBudget(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /// Lends room for a short job, such as building a text, if that leaves a quarter of the heap.
  public synchronized boolean tryBorrow(long bytes) {
    boolean fits = leavesAQuarter(bytes <= SMALL_BYTES ? bytes : bytes + transitBytes);
    lentBytes += fits ? bytes : 0;
    return fits;
  }

  /// Notes what is queued for other nodes, and what they have offered that is in no story yet. Only
  /// big loans wait for that. A story must not, since those offers may be waiting for it to load.
  public synchronized void setTransitBytes(long bytes) {
    transitBytes = bytes;
  }

  public synchronized void giveBack(long bytes) {
    lentBytes -= bytes;
  }

  /// The longest text, in UTF-8, that can be copied and worked on beside the largest story.
  public long mostTextBytes() {
    return heapBytes / 16;
  }

  public synchronized long storiesBytes() {
    return storiesBytes;
  }

  /// How much the stories that are being copied from other nodes should take together.
  public long copyingBytes() {
    return heapBytes / 4;
  }

  /// Whether stories that nobody has open must leave memory at once. Below this there is room to
  /// load the largest story.
  public boolean isShort() {
    return storiesBytes() > heapBytes / 8;
  }

  /// How many eighths of a quarter of the heap the stories fill, but at most 8.
  public int fullEighths() {
    return (int) Math.min(8, storiesBytes() / Math.max(1, heapBytes / 32));
  }

  /// Whether big stories that have grown since they were let in must make room for ordinary ones.
  public boolean isCrowded() {
    return storiesBytes() > heapBytes / 16 * 7;
  }

  /// How much one user may have written of the big stories before being paused for others' sake: as
  /// much as is still free, but at least a sixteenth of what stories may fill.
  public long fairShareBytes() {
    return Math.max(heapBytes / 2 - storiesBytes(), heapBytes / 32);
  }

  public boolean isExhausted() {
    return storiesBytes() > heapBytes / 2;
  }

  /// Whether even typing must wait. Only many keys in many stories get here from `isExhausted`.
  public boolean isOverfull() {
    return storiesBytes() > heapBytes / 8 * 5;
  }

  /// The most that a story with this much unsaved can be given. Only half of what unsaved edits
  /// count for is theirs now. The rest is room for saving them, which frees the first half.
  long mostBytesFor(long unsavedBytes) {
    return Math.min(heapBytes / 8 * 3 + unsavedBytes, heapBytes / 4 * 3 + unsavedBytes / 2);
  }

  /// Whether a story of this size is well within [#mostBytesFor], so that it loads after a crash.
  boolean couldLoad(long bytes, long unsavedBytes) {
    return bytes - unsavedBytes / 2 <= heapBytes / 16 * 11;
  }

  /// Changes what one story takes, if there is room.
  synchronized boolean tryResize(long fromBytes, long toBytes) {
    long more = toBytes - fromBytes;
    boolean fits =
        toBytes <= SMALL_BYTES
            ? storiesBytes + more <= heapBytes / 2
            : storiesBytes + more <= heapBytes / 8 * 3 && leavesAQuarter(more);
    storiesBytes += fits ? more : 0;
    return fits;
  }

  /// The same beyond the big stories' share, if the others have made what room they can.
  ///
  /// @param unsavedBytes how much of `toBytes` is for unsaved edits
  synchronized boolean tryResizeAlone(long fromBytes, long toBytes, long unsavedBytes) {
    long more = toBytes - fromBytes;
    boolean fits =
        storiesBytes - fromBytes <= heapBytes / 8
            && toBytes <= mostBytesFor(unsavedBytes)
            && leavesAQuarter(more - unsavedBytes / 2);
    storiesBytes += fits ? more : 0;
    return fits;
  }

  synchronized void resize(long fromBytes, long toBytes) {
    storiesBytes += toBytes - fromBytes;
  }

  private boolean leavesAQuarter(long moreBytes) {
    return storiesBytes + lentBytes + moreBytes <= heapBytes / 4 * 3;
  }
}
