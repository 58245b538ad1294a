package org.quillhouse.node.api;

import java.util.HashMap;
import java.util.Map;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;

/// The reads that are on one thread or wait for it. Each keeps its story alive, also once that has
/// left memory. So stories are counted as borrowed while they wait behind other work, but for a
/// sixteenth of the heap. One that has the thread to itself is not, since its read may need that
/// room. Any thread may call this.
final class WaitingReads {
  private static final class Readers {
    final HeapLoan loan;
    int count;

    /// Its part of the sixteenth.
    long uncountedBytes;

    Readers(HeapLoan loan) {
      this.loan = loan;
    }
  }

  private final HeapBudget heapBudget;
  private final Map<Object, Readers> bySource = new HashMap<>();

  WaitingReads(HeapBudget heapBudget) {
    this.heapBudget = heapBudget;
  }

  /// Returns what to run when the read has ended. Throws a [HttpProblem] if it may not wait.
  ///
  /// @param source is equal for reads that keep the same `keptBytes` alive
  synchronized Runnable join(Object source, long keptBytes) {
    Readers readers = bySource.computeIfAbsent(source, _ -> new Readers(new HeapLoan(heapBudget)));
    readers.count++;
    if (bySource.size() > 1 && !tryKeep(readers, keptBytes)) {
      leave(source, readers);
      throw HttpProblem.notNow("This node is short of memory.");
    }
    return () -> leave(source, readers);
  }

  private boolean tryKeep(Readers readers, long bytes) {
    long othersBytes =
        bySource.values().stream().mapToLong(it -> it.uncountedBytes).sum()
            - readers.uncountedBytes;
    if (othersBytes + bytes > heapBudget.mostTextBytes()) {
      return readers.loan.tryGrowTo(bytes);
    }
    readers.uncountedBytes = bytes;
    return true;
  }

  private synchronized void leave(Object source, Readers readers) {
    if (--readers.count == 0) {
      bySource.remove(source);
      readers.loan.close();
    }
    if (bySource.size() == 1) {
      bySource.values().forEach(alone -> alone.loan.close());
    }
  }
}
