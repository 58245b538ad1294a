package org.quillhouse.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.config.NodeAddress;

/// A busy node has few turns, so it must take many callers in each. Otherwise they give up in the
/// kernel's queue, dial again, and keep that queue full of callers who have gone.
final class TransportTest {
  private final CoreLoop core = new CoreLoop(_ -> {});

  @AfterEach
  void stop() {
    core.stop();
  }

  @Test
  void callersWhoCameDuringOneTurnAreAcceptedTogetherInTheNext(@TempDir Path dir) throws Exception {
    NodeAddress address = TestConfigs.found(dir, false).getFirst().address();
    var accepted = new AtomicInteger();
    var inFirstTurn = new CompletableFuture<Integer>();
    Transport.listen(
        core.eventLoop(),
        address,
        address.port(),
        socket -> {
          Transport.discard(socket);
          accepted.incrementAndGet();
          core.schedule(0, () -> inFirstTurn.complete(accepted.get()));
        });
    var turnHasBegun = new CompletableFuture<Boolean>();
    var allHaveDialled = new CompletableFuture<Boolean>();
    core.execute(() -> {
      turnHasBegun.complete(true);
      allHaveDialled.join();
    });

    turnHasBegun.join();
    try {
      for (int i = 0; i < 4 * Transport.ACCEPTED_IN_A_TURN; i++) {
        new Socket(address.host(), address.port()).close();
      }
    } finally {
      allHaveDialled.complete(true);
    }

    assertThat(inFirstTurn.get(30, TimeUnit.SECONDS)).isEqualTo(Transport.ACCEPTED_IN_A_TURN);
  }
}
