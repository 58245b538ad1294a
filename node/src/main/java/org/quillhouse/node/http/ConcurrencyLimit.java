package org.quillhouse.node.http;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.quota.Quota;

/// Serves a few requests at a time, since each may hold much or take long. The places are a
/// [Quota], so one user has half of them at most. Other requests wait a while, in a line for each
/// user, and are then told "not now". The lines take turns. For any thread.
public final class ConcurrencyLimit {
  private static final int WAIT_MILLIS = 3000;

  /// All or part of answering a request.
  @FunctionalInterface
  public interface Work<T> {
    T run() throws InterruptedException, CoreBusyException;
  }

  private final Quota places;
  private final Map<String, ArrayDeque<CountDownLatch>> lines = new LinkedHashMap<>();

  public ConcurrencyLimit(int size) {
    places = new Quota(size);
  }

  public Route.Handler serving(Route.Handler handler) {
    return request -> serve(request, () -> handler.answer(request));
  }

  public <T> T serve(ApiRequest request, Work<T> work)
      throws InterruptedException, CoreBusyException {
    String user = request.user();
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
  public synchronized int crowd() {
    return (int) places.used() + lines.values().stream().mapToInt(ArrayDeque::size).sum();
  }

  private synchronized CountDownLatch join(String user) {
    boolean served = !lines.containsKey(user) && places.tryTake(user, 1);
    var turn = new CountDownLatch(served ? 0 : 1);
    if (!served) {
      lines.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(turn);
    }
    return turn;
  }

  private synchronized void leave(String user, CountDownLatch turn) {
    if (turn.getCount() > 0) {
      lines.computeIfPresent(user, (_, line) -> line.remove(turn) && line.isEmpty() ? null : line);
      return;
    }
    places.giveBack(user, 1);
    while (serveNext()) {
      // One place that is freed can make room for two users.
    }
  }

  /// Serves the first line whose user has room, and moves that line to the back.
  private boolean serveNext() {
    String user =
        lines.keySet().stream().filter(it -> places.hasRoom(it, 1)).findFirst().orElse(null);
    if (user == null) {
      return false;
    }
    places.add(user, 1);
    ArrayDeque<CountDownLatch> line = Objects.requireNonNull(lines.remove(user));
    line.remove().countDown();
    if (!line.isEmpty()) {
      lines.put(user, line);
    }
    return true;
  }
}
