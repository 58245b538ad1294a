package org.quillhouse.sync.node.replica;

import org.quillhouse.sync.quota.Quota;

/// Counts all that a node keeps in its heap, so that work waits instead of running out of memory.
///
/// | Account | What it counts | Its own share |
/// | --- | --- | --- |
/// | Stories | Each story in memory, by its [HeapReservation] | 1/2; big ones 3/8 |
/// | Loans | Jobs such as building a text, and dropped stories that are still read | |
/// | Buffers | Users' connections, subscriptions and queues | 5/16 |
/// | Transit | Unfinished pastes, and what waits for a peer or the disk | |
/// | Orders | The revocations and the archived stories | |
///
/// Large work, which is a big story, a big loan or a paste, starts only while the five together
/// stay within three quarters of the heap. Buffers and small work may use a sixteenth more, and
/// keys never wait for them. The rest is for [#BASE_BYTES] and garbage.
///
/// Buffers and transit may be waiting for a story or for a peer's paste. So those two wait for the
/// total only while memory is lent, which comes back by itself.
///
/// Any thread may call it.
public final class HeapBudget {
  public static final long SMALL_BYTES = 512 << 10;

  /// What does not grow with the load: ZooKeeper, Helix, the index's buffers and the shards'
  /// digests. An idle node holds up to 30 MB, and the index's buffer adds 8.
  public static final long BASE_BYTES = 48L << 20;

  /// In a smaller heap, [#BASE_BYTES] leaves too little of the last quarter for garbage.
  public static final long LEAST_HEAP_BYTES = 8 * BASE_BYTES;

  private final long heapBytes;
  private final Quota buffers;
  private final HistoryReaders readers = new HistoryReaders(this);
  private long mostTextBytes;
  private long storiesBytes;
  private long bigStoriesBytes;
  private long setAsideBytes;
  private long lentBytes;
  private long everLentBytes;
  private long transitBytes;
  private long unwrittenBytes;
  private long ordersBytes;

  public HeapBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    this.mostTextBytes = heapBytes / 16;
    this.buffers = new Quota(heapBytes / 16 * 5, this::buffersUnavailableBytes);
  }

  public long heapBytes() {
    return heapBytes;
  }

  /// At least what would be in use after a full collection.
  public synchronized long countedBytes() {
    return BASE_BYTES + totalBytes();
  }

  /// The sum of all loans so far. It shows one that came and went between two looks at the count.
  public synchronized long everLentBytes() {
    return everLentBytes;
  }

  /// What the quotas that take memory draw on together. It shrinks as the rest of the heap fills.
  public Quota buffers() {
    return buffers;
  }

  public HistoryReaders readers() {
    return readers;
  }

  /// Lends room for a job, such as building a text.
  public synchronized boolean tryBorrow(long bytes) {
    boolean fits = leavesAQuarter(bytes) && fitsTotal(bytes, bytes);
    if (fits) {
      borrowRegardless(bytes);
    }
    return fits;
  }

  /// Counts a change in what is in transit, room or no room.
  public synchronized void addTransit(long changeBytes) {
    transitBytes += changeBytes;
  }

  /// Whether an unfinished paste of this size, which is counted already, may go on.
  public synchronized boolean hasRoomForPaste(long bytes, boolean isFromPeer) {
    return fitsTotal(0, bytes) || (isFromPeer && !isMuchLent());
  }

  /// Whether only typing may be taken in, from anybody, until a loan has come back.
  public synchronized boolean awaitsLoans() {
    return isMuchLent() && !fitsTotal(0, 0);
  }

  /// The edits that wait for the disk, which take as much again when they are encoded.
  public synchronized void setUnwrittenBytes(long bytes) {
    transitBytes += 2 * (bytes - unwrittenBytes);
    unwrittenBytes = bytes;
  }

  /// Whether the edits that wait for the disk may grow beyond this size. A large queue is counted
  /// here and now, since megabytes can join it between two ticks.
  public boolean hasRoomForQueue(long bytes) {
    if (bytes <= SMALL_BYTES) {
      return true;
    }
    setUnwrittenBytes(bytes);
    return hasRoomForPaste(bytes, false);
  }

  /// What admins have ordered, of which a node must keep all.
  public synchronized void setOrdersBytes(long bytes) {
    ordersBytes = bytes;
  }

  public synchronized void giveBack(long bytes) {
    lentBytes -= bytes;
  }

  /// The longest text, in UTF-8, that can be copied and worked on beside the largest story.
  public synchronized long mostTextBytes() {
    return mostTextBytes;
  }

  /// Takes no text that a node with a heap of only this size could not serve.
  public synchronized void limitTextsAsFor(long smallerHeapBytes) {
    mostTextBytes = Math.min(heapBytes, smallerHeapBytes) / 16;
  }

  /// How large the stories that slow readers keep alive may be together.
  public long mostSlowlyReadBytes() {
    return heapBytes / 8 * 5;
  }

  public synchronized long storiesBytes() {
    return storiesBytes;
  }

  /// The most that is set aside for a large story that is coming from another node as bytes.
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
  public synchronized boolean isCrowded() {
    return storiesBytes > heapBytes / 16 * 7 && bigStoriesBytes > bigShareBytes();
  }

  /// How much one user may have written of the big stories before being paused for others' sake: as
  /// much as is still free, but at least a sixteenth of what stories may fill.
  public long fairShareBytes() {
    return Math.max(heapBytes / 2 - storiesBytes(), heapBytes / 32);
  }

  public boolean isExhausted() {
    return excessBytes() > 0;
  }

  /// By how much the stories have outgrown their share.
  public long excessBytes() {
    return storiesBytes() - heapBytes / 2;
  }

  /// Keeps so much from other stories, for the one that is first in line. Otherwise those that left
  /// for its sake would come straight back.
  public synchronized void setAside(long bytes) {
    setAsideBytes = bytes;
  }

  /// Whether even typing must wait. Only many keys in many stories get here from `isExhausted`.
  public boolean isOverfull() {
    return storiesBytes() > heapBytes / 8 * 5;
  }

  /// The most that a story with this much unsaved can be given. Only half of what unsaved edits
  /// count for is theirs now. The rest is room for saving them, which frees the first half. It
  /// leaves a little of the three quarters, since the node's own stories are always there.
  long mostBytesFor(long unsavedBytes) {
    return Math.min(bigShareBytes() + unsavedBytes, heapBytes / 32 * 23 + unsavedBytes / 2);
  }

  /// Whether a story of this size is well within [#mostBytesFor], so that it loads after a crash.
  boolean couldLoad(long bytes, long unsavedBytes) {
    return bytes - unsavedBytes / 2 <= heapBytes / 16 * 11;
  }

  /// Changes what one story takes, if there is room.
  synchronized boolean tryResize(long fromBytes, long toBytes) {
    long more = toBytes - fromBytes;
    long bigBytes = bigStoriesBytes + bigPartOf(toBytes) - bigPartOf(fromBytes);
    // A big story that waits takes the place of other big ones, once those fill their share.
    long keptBytes =
        setAsideBytes <= SMALL_BYTES
            ? setAsideBytes
            : Math.clamp(bigShareBytes() - bigBytes, 0, setAsideBytes);
    boolean fits =
        storiesBytes + more + keptBytes <= heapBytes / 2
            && (toBytes <= SMALL_BYTES || bigBytes + bigPartOf(setAsideBytes) <= bigShareBytes())
            && (fitsTotal(more, toBytes) || !isMuchLent());
    if (fits) {
      resize(fromBytes, toBytes);
    }
    return fits;
  }

  /// How much other stories must give up before this one may grow so. At least 1, since it may also
  /// be waiting for loans.
  synchronized long lackingBytes(long fromBytes, long toBytes, long unsavedBytes) {
    long othersBytes = storiesBytes - fromBytes;
    long lacking =
        toBytes > bigShareBytes()
            ? othersBytes - roomBesideBytes(toBytes, unsavedBytes)
            : Math.max(othersBytes + toBytes - heapBytes / 2, bigExcessBytes(fromBytes, toBytes));
    return Math.max(1, lacking);
  }

  /// Whether the story needs room that small stories take, and not only that of other big ones.
  synchronized boolean gainsFromSmallStories(long fromBytes, long toBytes, long unsavedBytes) {
    long smallBytes = storiesBytes - bigStoriesBytes - (fromBytes - bigPartOf(fromBytes));
    return toBytes > bigShareBytes()
        ? smallBytes > roomBesideBytes(toBytes, unsavedBytes)
        : storiesBytes - fromBytes + toBytes - Math.max(0, bigExcessBytes(fromBytes, toBytes))
            > heapBytes / 2;
  }

  /// What all other stories may take beside one that goes beyond the big stories' share.
  private long roomBesideBytes(long bytes, long unsavedBytes) {
    return Math.min(heapBytes / 8, heapBytes / 4 * 3 - bytes + unsavedBytes / 2);
  }

  /// The same beyond the big stories' share, if the others have made what room they can. Otherwise
  /// a story might never be let in: a log is read as unsaved, which takes several times as much.
  ///
  /// @param unsavedBytes how much of `toBytes` is for unsaved edits
  synchronized boolean tryResizeAlone(long fromBytes, long toBytes, long unsavedBytes) {
    long more = toBytes - fromBytes;
    boolean fits =
        storiesBytes - fromBytes + setAsideBytes <= heapBytes / 8
            && toBytes <= mostBytesFor(unsavedBytes)
            && leavesAQuarter(more - unsavedBytes / 2)
            && (fitsTotal(more - unsavedBytes / 2, toBytes) || !isMuchLent());
    if (fits) {
      resize(fromBytes, toBytes);
    }
    return fits;
  }

  synchronized void resize(long fromBytes, long toBytes) {
    storiesBytes += toBytes - fromBytes;
    bigStoriesBytes += bigPartOf(toBytes) - bigPartOf(fromBytes);
  }

  /// For memory that is in use already.
  synchronized void borrowRegardless(long bytes) {
    lentBytes += bytes;
    everLentBytes += bytes;
  }

  /// A heap that would load a story of this size, with some room for it to grow.
  static long heapBytesFor(long bytes, long unsavedBytes) {
    return Math.max(3 * (bytes - unsavedBytes), (bytes - unsavedBytes / 2) / 2 * 3);
  }

  private long bigShareBytes() {
    return heapBytes / 8 * 3;
  }

  private long bigExcessBytes(long fromBytes, long toBytes) {
    return toBytes <= SMALL_BYTES
        ? 0
        : bigStoriesBytes - bigPartOf(fromBytes) + toBytes - bigShareBytes();
  }

  private static long bigPartOf(long storyBytes) {
    return storyBytes > SMALL_BYTES ? storyBytes : 0;
  }

  private long totalBytes() {
    return storiesBytes + lentBytes + transitBytes + ordersBytes + buffers.heldByAll();
  }

  /// @param workBytes the size of all of the work that wants `moreBytes`
  private boolean fitsTotal(long moreBytes, long workBytes) {
    return totalBytes() + moreBytes <= heapBytes / 16 * (workBytes <= SMALL_BYTES ? 13 : 12);
  }

  private boolean isMuchLent() {
    return lentBytes > SMALL_BYTES;
  }

  /// A sixteenth of the heap is always theirs, or nobody could reach a node that one story has
  /// filled.
  private synchronized long buffersUnavailableBytes() {
    long heldBytes = buffers.heldByAll();
    long freeBytes = Math.max(heapBytes / 16 * 13 - totalBytes(), heapBytes / 16 - heldBytes);
    return Math.max(heldBytes, buffers.capacity() - freeBytes);
  }

  private boolean leavesAQuarter(long moreBytes) {
    return storiesBytes + lentBytes + moreBytes <= heapBytes / 4 * 3;
  }
}
