package org.quillhouse.node.put;

import java.util.function.LongSupplier;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.node.pacing.UserRateLimiter;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.sync.quota.Quota;

/// Lends a node's heap to PUTs. A user may hold three eighths of it, and borrow a thirty-second of
/// it each second: all that is lent becomes garbage, and collecting that pauses everybody's keys.
/// Any thread may call it.
final class MemoryLoans {
  private static final int SECONDS_FOR_THE_HEAP = 32;
  private static final int BURST_MILLIS = 12_000;

  private final HeapBudget heap;
  private final Quota held;
  private final UserRateLimiter borrowed;
  private final LongSupplier nowMillis;
  private long tickedMillis;

  MemoryLoans(HeapBudget heap, long heapBytes, LongSupplier nowMillis) {
    this.heap = heap;
    this.nowMillis = nowMillis;
    held = new Quota(heapBytes / 4 * 3);
    borrowed = new UserRateLimiter(heapBytes, SECONDS_FOR_THE_HEAP * 1000L, BURST_MILLIS);
    tickedMillis = nowMillis.getAsLong();
  }

  /// @throws HttpProblem 503 if `user` has borrowed too much of late
  synchronized Loan open(String user) {
    tick();
    if (borrowed.isOverLimit(user)) {
      throw HttpProblem.notNow("This user has made too many large PUTs in the last few seconds.");
    }
    return new Loan(user);
  }

  private synchronized void charge(String user, long bytes) {
    tick();
    borrowed.charge(user, bytes);
  }

  private void tick() {
    long now = nowMillis.getAsLong();
    borrowed.tick(now - tickedMillis);
    tickedMillis = now;
  }

  /// What one PUT has borrowed. It grows as the PUT finds out what it needs, since its user decides
  /// what the story holds, and may add to that meanwhile. One thread at a time calls it.
  final class Loan implements AutoCloseable {
    private final String user;
    private final HeapLoan kept = new HeapLoan(heap);
    private long borrowedBytes;
    private long keptBytes;

    private Loan(String user) {
      this.user = user;
    }

    /// @throws HttpProblem 503 if there is no room now, and 413 if there never will be
    void growTo(long bytes) {
      long more = bytes - borrowedBytes;
      if (more <= 0) {
        return;
      }
      if (bytes > held.capacity() / 2 || bytes + 2 * keptBytes > held.capacity()) {
        throw new HttpProblem(
            413,
            "Too large: this change to this story needs more memory than this node gives one user."
                + " Change less of it at once, by PATCH, or give the node a larger heap.");
      }
      if (!held.tryTake(user, more)) {
        throw HttpProblem.notNow("This user's other PUTs have taken their share of memory.");
      }
      if (!heap.tryBorrow(more)) {
        held.giveBack(user, more);
        throw HttpProblem.notNow("This node is short of memory.");
      }
      borrowedBytes = bytes;
      charge(user, more);
    }

    /// Counts the node's own history a second time, since the PUT keeps that alive if it is
    /// evicted. That makes no garbage, and is no part of the user's share.
    void keep(long historyBytes) {
      keptBytes = historyBytes;
      if (!kept.tryGrowTo(historyBytes)) {
        throw HttpProblem.notNow("This node is short of memory.");
      }
    }

    @Override
    public void close() {
      kept.close();
      heap.giveBack(borrowedBytes);
      held.giveBack(user, borrowedBytes);
      borrowedBytes = 0;
    }
  }
}
