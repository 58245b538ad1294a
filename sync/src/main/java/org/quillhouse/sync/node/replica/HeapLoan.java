package org.quillhouse.sync.node.replica;

/// What one job has borrowed from the [HeapBudget]. It grows as the job finds out what it needs.
/// One thread at a time calls it.
public final class HeapLoan implements AutoCloseable {
  private final HeapBudget heapBudget;
  private long borrowedBytes;

  public HeapLoan(HeapBudget heapBudget) {
    this.heapBudget = heapBudget;
  }

  /// Says whether the job may now use `bytes` in all.
  public boolean tryGrowTo(long bytes) {
    if (bytes > borrowedBytes && heapBudget.tryBorrow(bytes - borrowedBytes)) {
      borrowedBytes = bytes;
    }
    return bytes <= borrowedBytes;
  }

  @Override
  public void close() {
    heapBudget.giveBack(borrowedBytes);
    borrowedBytes = 0;
  }
}
