package org.quillhouse.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.SynchronousQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class ChoresTest {
  @Test
  void aChoreOutlivesAnyFailureAndShowsItUntilItHasSucceeded() throws InterruptedException {
    var chores = new Chores();
    var steps = new SynchronousQueue<Runnable>();
    Thread chore =
        chores.start(
            "repairing the feed",
            Duration.ZERO,
            () -> {
              steps.take().run();
              steps.take().run();
              return Chores.Next.DONE;
            });

    steps.put(() -> {
      throw new IllegalStateException("a slip");
    });
    steps.put(() -> {});
    assertThat(chores.failures())
        .singleElement()
        .asString()
        .contains("repairing the feed", "a slip");

    steps.put(() -> {});
    chore.join();
    assertThat(chores.failures()).isEmpty();
  }
}
