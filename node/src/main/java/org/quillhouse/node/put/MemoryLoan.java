package org.quillhouse.node.put;

import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.quota.Quota;

/// The heap that one PUT has borrowed. It grows as the PUT finds out what it needs, since its user
/// decides what the story holds, and may add to that meanwhile. One thread at a time calls it.
final class MemoryLoan implements AutoCloseable {
  private final HeapBudget heap;
  private final Quota allPuts;
  private final String user;
  private long borrowedBytes;

  /// @param allPuts keeps one user from borrowing all that `heap` lends
  MemoryLoan(HeapBudget heap, Quota allPuts, String user) {
    this.heap = heap;
    this.allPuts = allPuts;
    this.user = user;
  }

  /// @throws HttpProblem 503 if there is no room now, and 413 if there never will be
  void growTo(long bytes) {
    long more = bytes - borrowedBytes;
    if (more <= 0) {
      return;
    }
    if (bytes > allPuts.capacity() / 2) {
      throw new HttpProblem(
          413,
          "Too large: this change to this story needs more memory than this node gives one user."
              + " Use quillhouse put, or give the node a larger heap.");
    }
    if (!allPuts.tryTake(user, more)) {
      throw HttpProblem.notNow("This user's other PUTs have taken their share of memory.");
    }
    if (!heap.tryBorrow(more)) {
      allPuts.giveBack(user, more);
      throw HttpProblem.notNow("This node is short of memory.");
    }
    borrowedBytes = bytes;
  }

  @Override
  public void close() {
    heap.giveBack(borrowedBytes);
    allPuts.giveBack(user, borrowedBytes);
    borrowedBytes = 0;
  }
}
