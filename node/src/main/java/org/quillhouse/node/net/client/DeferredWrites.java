package org.quillhouse.node.net.client;

import java.util.ArrayDeque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.quillhouse.sync.Connection;

/// One I/O loop's sockets that keep a message in the hope that another will share its packet. Each
/// is written within [Connection#MAX_DEFERRAL_MILLIS], unless it has been written meanwhile. Called
/// on that loop.
final class DeferredWrites {
  private static final long CHECK_MILLIS = 25;
  private static final long WAIT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Connection.MAX_DEFERRAL_MILLIS - CHECK_MILLIS);

  /// @param writes how often the socket had been written
  private record Waiting(LaptopSocket socket, int writes, long dueNanos) {}

  private final ArrayDeque<Waiting> oldestFirst = new ArrayDeque<>();
  private final ScheduledExecutorService loop;

  DeferredWrites(ScheduledExecutorService loop) {
    this.loop = loop;
  }

  void add(LaptopSocket socket) {
    if (oldestFirst.isEmpty()) {
      loop.schedule(this::writeDue, WAIT_NANOS, TimeUnit.NANOSECONDS);
    }
    oldestFirst.add(new Waiting(socket, socket.writes(), System.nanoTime() + WAIT_NANOS));
  }

  private void writeDue() {
    long now = System.nanoTime();
    while (!oldestFirst.isEmpty() && now - oldestFirst.element().dueNanos() >= 0) {
      Waiting due = oldestFirst.remove();
      if (due.socket().writes() == due.writes()) {
        due.socket().writeInTurn();
      }
    }
    if (!oldestFirst.isEmpty()) {
      loop.schedule(this::writeDue, CHECK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
