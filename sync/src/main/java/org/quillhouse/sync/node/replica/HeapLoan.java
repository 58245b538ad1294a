package org.quillhouse.sync.node.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.quillhouse.text.history.AuthorLogs;

/// What one job has borrowed from the [HeapBudget]. It grows as the job finds out what it needs.
/// One thread at a time calls it.
public final class HeapLoan implements AutoCloseable {
  private final HeapBudget heapBudget;
  private final List<Runnable> histories = new ArrayList<>(1);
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

  /// Says whether the job may keep a story's history alive: see [HistoryReaders].
  public boolean tryKeep(AuthorLogs frozen, long keptBytes) {
    Optional<Runnable> leave = heapBudget.readers().tryJoin(frozen, keptBytes);
    leave.ifPresent(histories::add);
    return leave.isPresent();
  }

  @Override
  public void close() {
    heapBudget.giveBack(borrowedBytes);
    borrowedBytes = 0;
    histories.forEach(Runnable::run);
    histories.clear();
  }
}
