package org.quillhouse.node.net.client;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/// One I/O loop's sockets that have only a broadcast to send. They are written in slices, between
/// which the loop reads offers and votes, and sends acknowledgements. Otherwise each hop of a save
/// would wait behind a whole crowd. A socket is here at most once. Called on that loop.
final class CrowdWrites {
  private static final long LEAST_SLICE_NANOS = 300_000;

  private final ArrayDeque<LaptopSocket> writes = new ArrayDeque<>();
  private final Executor nextTurn;
  private final LongSupplier turnNanos;
  private boolean isScheduled;

  /// @param turnNanos a slice may take this long, where a shorter one would make the core's turns
  ///   more frequent
  CrowdWrites(Executor nextTurn, LongSupplier turnNanos) {
    this.nextTurn = nextTurn;
    this.turnNanos = turnNanos;
  }

  void add(LaptopSocket socket) {
    writes.add(socket);
    schedule();
  }

  private void schedule() {
    if (!isScheduled && !writes.isEmpty()) {
      isScheduled = true;
      nextTurn.execute(this::writeSlice);
    }
  }

  private void writeSlice() {
    long endNanos = System.nanoTime() + Math.max(LEAST_SLICE_NANOS, turnNanos.getAsLong());
    do {
      writes.remove().onItsTurn();
    } while (!writes.isEmpty() && System.nanoTime() - endNanos < 0);
    isScheduled = false;
    schedule();
  }
}
