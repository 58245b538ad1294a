package org.quillhouse.cli.laptops;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.sync.laptop.LaptopException;
import tools.jackson.databind.node.ObjectNode;

/// One laptop's requests, taken in order. The [RequestDispatcher]'s thread adds them.
///
/// While the laptop runs they are carried out, and replied to, on its own thread, where its events
/// are printed too. So the order of the output is the order in which things happened to its text.
/// No thread ever waits for a request to finish.
final class RequestQueue {
  private static final System.Logger LOG = System.getLogger(RequestQueue.class.getName());
  private static final int MAX_WAITING_BYTES = 64 << 20;

  /// How long it may keep a thread that other laptops share.
  private static final long TURN_NANOS = 1_000_000;

  private static final long POLL_MILLIS = 2;
  private static final long LAST_OPEN_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final HostedLaptop host;
  private final JsonLineWriter output;
  private final ArrayDeque<JsonRequest> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private long takenAtNanos;
  private boolean working;
  private boolean opening;

  RequestQueue(HostedLaptop host, JsonLineWriter output) {
    this.host = host;
    this.output = output;
  }

  void add(JsonRequest request) throws InterruptedException {
    synchronized (this) {
      while (waitingBytes > MAX_WAITING_BYTES && !opening) {
        wait(POLL_MILLIS);
      }
      if (waitingBytes > MAX_WAITING_BYTES) {
        // Waiting for a node here would hold up every other laptop's requests.
        output.print(request.error("too many requests are waiting behind an open", true));
        return;
      }
      waiting.add(request);
      waitingBytes += request.bytes();
      if (working) {
        return;
      }
      working = true;
    }
    resume();
  }

  /// Waits until every request has had its reply. An `open` that waits for too long after the input
  /// has ended fails, because the laptop is stopped.
  synchronized void finish(long endedAtNanos) throws InterruptedException {
    while (working) {
      Laptop laptop = host.laptop();
      long now = System.nanoTime();
      long waitedNanos = Math.min(now - endedAtNanos, now - takenAtNanos);
      if (opening && laptop != null && waitedNanos > LAST_OPEN_NANOS) {
        laptop.stop();
      }
      wait(POLL_MILLIS);
    }
  }

  private void resume() {
    Laptop laptop = host.laptop();
    if (laptop == null) {
      work();
    } else {
      laptop.thread().execute(this::work);
    }
  }

  private void work() {
    long beganNanos = System.nanoTime();
    Laptop laptop = host.laptop();
    for (JsonRequest next = peek(); next != null; next = peek()) {
      JsonRequest request = next;
      // An edit that has had its reply must be on the disk 250 ms later.
      if (laptop != null && HostedLaptop.isEdit(request) && laptop.isDiskBehind()) {
        laptop.thread().schedule(this::work, POLL_MILLIS, TimeUnit.MILLISECONDS);
        return;
      }
      CompletableFuture<?> replied =
          carryOut(request).handle((reply, failure) -> reply(request, reply, failure));
      if (!replied.isDone() || host.laptop() != laptop) {
        replied.thenRun(this::resume);
        return;
      }
      if (laptop != null && System.nanoTime() - beganNanos > TURN_NANOS) {
        // Through the timer, so that the loop gets to its sockets first.
        laptop.thread().schedule(this::work, 1, TimeUnit.MICROSECONDS);
        return;
      }
    }
  }

  private synchronized @Nullable JsonRequest peek() {
    JsonRequest next = waiting.peek();
    working = next != null;
    takenAtNanos = System.nanoTime();
    opening = next != null && HostedLaptop.isOpen(next);
    return next;
  }

  private CompletableFuture<ObjectNode> carryOut(JsonRequest request) {
    try {
      return host.carryOut(request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private boolean reply(
      JsonRequest request, @Nullable ObjectNode reply, @Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof IllegalArgumentException || cause instanceof LaptopException) {
      boolean isRetryable = cause instanceof LaptopException it && it.isRetryable();
      output.print(request.error(String.valueOf(cause.getMessage()), isRetryable));
    } else if (reply == null) {
      LOG.log(System.Logger.Level.ERROR, "a request failed", cause);
      output.print(request.error("internal error: " + cause, false));
    } else {
      output.print(reply);
    }
    synchronized (this) {
      waitingBytes -= waiting.removeFirst().bytes();
      opening = false;
    }
    return true;
  }
}
