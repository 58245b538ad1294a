package org.quillhouse.cli.scripts;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.SetupException;

/// A command that runs out of time says why, however slow its machine is.
class DeadlineTest {
  @Test
  void aDiagnosisThatTakesLongerThanTheTimeoutStillGivesTheReason() {
    assertFailsWith(
        "not saved (a1 refused the connection)",
        _ -> {
          Thread.sleep(300);
          return "a1 refused the connection";
        });
  }

  @Test
  void soDoesOneThatFindsThatWaitingCouldNotHaveHelped() {
    assertFailsWith(
        "the token has expired",
        _ -> {
          Thread.sleep(300);
          throw new SetupException("the token has expired");
        });
  }

  @Test
  void onlyTheFirstServerIsWaitedFor() {
    var secondServer = new CountDownLatch(1);
    assertFailsWith(
        "not saved (a1 did not answer)",
        onEach -> {
          onEach.accept("a1 did not answer");
          secondServer.await();
          return "a1 did not answer; b1 did not answer";
        });
    secondServer.countDown();
  }

  private static void assertFailsWith(String message, Deadline.Diagnosis diagnosis) {
    var deadline = new Deadline(diagnosis, Duration.ofMillis(1), "not saved");

    assertThatThrownBy(() -> deadline.await(new CompletableFuture<>())).hasMessage(message);
  }
}
