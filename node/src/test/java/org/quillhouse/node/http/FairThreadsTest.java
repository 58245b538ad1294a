package org.quillhouse.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class FairThreadsTest {
  private final CompletableFuture<String> gate = new CompletableFuture<>();
  private final List<Thread> callers = new ArrayList<>();

  @Test
  void oneUserLeavesAThreadToTheOthers() throws InterruptedException {
    var threads = new FairThreads("test", 2);
    for (int request = 0; request < 5; request++) {
      queue(threads, "mal", gate::join);
    }

    assertThat(threads.run("ana", () -> Thread.currentThread().isVirtual())).isFalse();
    gate.complete("");
  }

  @Test
  void usersTakeTurns() throws InterruptedException {
    var threads = new FairThreads("test", 1);
    var order = new CopyOnWriteArrayList<String>();
    queue(threads, "mal", gate::join);
    for (String user : List.of("mal", "mal", "ana", "ana", "ben")) {
      queue(threads, user, () -> order.add(user));
    }

    gate.complete("");
    for (Thread caller : callers) {
      caller.join();
    }

    assertThat(order).containsExactly("ana", "ben", "mal", "ana", "mal");
  }

  @Test
  void aRefusalReachesItsCallerAndFreesTheThread() throws InterruptedException {
    var threads = new FairThreads("test", 1);
    Supplier<String> refuses =
        () -> {
          throw HttpProblem.badRequest("no");
        };

    assertThatThrownBy(() -> threads.run("ana", refuses)).isInstanceOf(HttpProblem.class);
    assertThat(threads.run("ana", () -> "next")).isEqualTo("next");
  }

  /// Returns once the caller waits for its result.
  private void queue(FairThreads threads, String user, Supplier<?> work) {
    Thread caller = Thread.ofVirtual().start(new FutureTask<>(() -> threads.run(user, work)));
    callers.add(caller);
    while (caller.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
  }
}
