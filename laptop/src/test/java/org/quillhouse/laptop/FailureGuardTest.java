package org.quillhouse.laptop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FailureGuardTest {
  private final DefaultEventLoop loop = new DefaultEventLoop();
  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private final LoopClock clock = new LoopClock(loop, new FailureGuard(loop, failure::complete));

  @AfterEach
  void stop() {
    loop.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  @Test
  void aTimerThatRunsOutOfMemoryIsReported() throws Exception {
    clock.schedule(
        1,
        () -> {
          throw new OutOfMemoryError();
        });

    assertThat(failure.get(20, SECONDS)).contains("out of memory");
  }

  @Test
  void soIsBackgroundWorkThatThrows() throws Exception {
    clock.inBackground(() -> Integer.parseInt("twelve"), _ -> {});

    assertThat(failure.get(20, SECONDS)).contains("twelve");
  }
}
