package org.quillhouse.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class CoreLoopTest {
  private final CompletableFuture<Throwable> broken = new CompletableFuture<>();
  private final CoreLoop core = new CoreLoop(broken::complete);

  @AfterEach
  void stop() {
    core.stop();
  }

  @Test
  void aStuckCoreStopsTakingQuestions() {
    var unstuck = new CompletableFuture<Void>();
    core.execute(unstuck::join);
    for (int i = 0; i < CoreLoop.MAX_TASKS_WAITING; i++) {
      core.execute(() -> {});
    }

    assertThatThrownBy(() -> core.ask(() -> 1))
        .hasCauseInstanceOf(RejectedExecutionException.class);
    unstuck.complete(null);
  }

  @Test
  void workCutIntoSlicesLetsEventsInBetweenThem() throws Exception {
    var order = new ArrayList<String>();

    List<String> seen =
        core.await(done -> {
          core.schedule(
              0,
              () -> {
                order.add("first slice");
                core.schedule(0, () -> order.add("second slice"));
                core.schedule(0, () -> done.accept(order));
                core.execute(() -> order.add("event that came meanwhile"));
              });
          core.execute(() -> order.add("event that was waiting"));
        });

    assertThat(seen)
        .containsExactly(
            "event that was waiting", "first slice", "event that came meanwhile", "second slice");
  }

  @Test
  void theEndOfAnFsyncSendsItsVoteBetweenTwoWritesToLaptops() throws Exception {
    var order = new ArrayList<String>();
    var node = new NotingConnection(/* isToNode= */ true, () -> order.add("node"));
    var ben = new NotingConnection(/* isToNode= */ false, () -> order.add("ben"));
    var ana =
        new NotingConnection(
            /* isToNode= */ false,
            () -> {
              order.add("ana");
              core.executeFirst(() -> node.send(new byte[1]));
              core.runFirstTasks();
            });

    List<String> seen =
        core.await(done -> {
          List.of(ana, ben, node).forEach(connection -> connection.send(new byte[1]));
          core.schedule(0, () -> core.schedule(0, () -> done.accept(order)));
        });

    assertThat(seen).containsExactly("node", "ana", "node", "ben");
  }

  @Test
  void whatATaskSendsToALaptopBetweenTurnsNeedsNoOtherEvent() throws Exception {
    core.setTurnNanos(5_000_000);
    for (int key = 0; key < 20; key++) {
      var written = new CompletableFuture<Boolean>();
      var ana = new NotingConnection(/* isToNode= */ false, () -> written.complete(true));

      core.executeFirst(() -> ana.send(new byte[1]));

      assertThat(written.get()).isTrue();
    }
  }

  @Test
  void aLongTaskShowsInItsTurnsLengthAndInTheNextTasksWait() throws Exception {
    var longestTurn = new LongAccumulator(Math::max, 0);
    var longestWait = new LongAccumulator(Math::max, 0);
    var times = new LoopTimes(longestTurn::accumulate, longestWait::accumulate, _ -> {});
    core.execute(() -> core.reportTimesTo(times));

    core.await(done -> {
      core.execute(() -> {});
      for (long began = System.nanoTime(); System.nanoTime() - began < 5_000_000; ) {
        Thread.onSpinWait();
      }
      core.schedule(0, () -> core.schedule(0, () -> done.accept(true)));
    });

    assertThat(longestTurn.get()).isGreaterThanOrEqualTo(5_000_000);
    assertThat(longestWait.get()).isGreaterThanOrEqualTo(5_000_000);
  }

  @Test
  void whatATimerThrowsIsNeverSwallowed() throws Exception {
    var planted = new IllegalStateException("planted");

    core.execute(() ->
        core.schedule(
            1,
            () -> {
              throw planted;
            }));

    assertThat(broken.get()).isSameAs(planted);
  }

  private final class NotingConnection extends BatchingConnection {
    private final boolean isToNode;
    private final Runnable onWrite;

    NotingConnection(boolean isToNode, Runnable onWrite) {
      super(CoreLoopTest.this.core);
      this.isToNode = isToNode;
      this.onWrite = onWrite;
    }

    @Override
    public boolean isToNode() {
      return isToNode;
    }

    @Override
    public void write(List<byte[]> messages, long bytes) {
      onWrite.run();
    }

    @Override
    public void hangUp() {}
  }
}
