package org.quillhouse.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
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
}
