package org.quillhouse.node.http;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.quota.Quota;

/// Limits how many requests of one kind run at once, since each may take much memory or time. The
/// slots are a [Quota], so one user holds at most half. Other requests wait for up to 3 seconds, in
/// a queue for each user, and then get a 503. The queues are served round robin. Any thread may
/// call it.
public final class ConcurrencyLimit {
  private static final int WAIT_MILLIS = 3000;

  /// All or part of answering a request.
  @FunctionalInterface
  public interface Work<T> {
    T run() throws InterruptedException, CoreBusyException;
  }

  private final Quota slots;
  private final Map<String, ArrayDeque<CountDownLatch>> queues = new LinkedHashMap<>();

  public ConcurrencyLimit(int size) {
    slots = new Quota(size);
  }

  public Route.Handler serving(Route.Handler handler) {
    return request -> serve(request, () -> handler.answer(request));
  }

  public <T> T serve(ApiRequest request, Work<T> work)
      throws InterruptedException, CoreBusyException {
    return serve(request.user(), work);
  }

  /// @param user or whoever else is to have one share
  public <T> T serve(String user, Work<T> work) throws InterruptedException, CoreBusyException {
    CountDownLatch turn = join(user);
    try {
      if (!turn.await(WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
        throw HttpProblem.notNow("This node, or this user, has too many such requests under way.");
      }
      return work.run();
    } finally {
      leave(user, turn);
    }
  }

  /// How many are being served, or wait to be.
  public synchronized int inFlight() {
    return (int) slots.used() + queues.values().stream().mapToInt(ArrayDeque::size).sum();
  }

  private synchronized CountDownLatch join(String user) {
    boolean served = !queues.containsKey(user) && slots.tryTake(user, 1);
    var turn = new CountDownLatch(served ? 0 : 1);
    if (!served) {
      queues.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(turn);
    }
    return turn;
  }

  private synchronized void leave(String user, CountDownLatch turn) {
    if (turn.getCount() > 0) {
      queues.computeIfPresent(
          user, (_, queue) -> queue.remove(turn) && queue.isEmpty() ? null : queue);
      return;
    }
    slots.giveBack(user, 1);
    while (serveNext()) {
      // One slot that is freed can make room for two users.
    }
  }

  /// Serves the first queue whose user has room, and moves that queue to the back.
  private boolean serveNext() {
    String user =
        queues.keySet().stream().filter(it -> slots.hasRoom(it, 1)).findFirst().orElse(null);
    if (user == null) {
      return false;
    }
    slots.add(user, 1);
    ArrayDeque<CountDownLatch> queue = Objects.requireNonNull(queues.remove(user));
    queue.remove().countDown();
    if (!queue.isEmpty()) {
      queues.put(user, queue);
    }
    return true;
  }
}
