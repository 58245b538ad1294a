package org.quillhouse.node.net.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class GossipMapTest {
  @Test
  void aSharedOrderIsConfirmedByANodeThatHasNotYetHeardThisRequest(@TempDir Path dir)
      throws IOException, InterruptedException {
    var order = Map.of("wire-lane/1", new GossipMap.Entry(1, ""));
    GossipMap.write(Files.createDirectory(dir.resolve("n2")), order);
    BlockingQueue<byte[]> toFirst = new LinkedBlockingQueue<>();
    new GossipMap("n2", dir.resolve("n2"), () -> {}, toFirst::add).load();
    var first = new GossipMap("n1", Files.createDirectory(dir.resolve("n1")), () -> {}, _ -> {});

    Set<String> holders =
        first.putShared(
            order,
            soFar -> {
              first.onGossip(toFirst.element());
              return soFar.size() == 2;
            },
            Duration.ofSeconds(60));

    assertThat(holders).containsExactly("n1", "n2");
  }

  @Test
  @Timeout(60)
  void anOrderThatTheDiskRefusedIsWrittenAndPassedOnOnceItCanBe(@TempDir Path dir)
      throws IOException, InterruptedException {
    Path data = Files.createFile(dir.resolve("n1"));
    BlockingQueue<byte[]> gossip = new LinkedBlockingQueue<>();
    var orders = new GossipMap("n1", data, () -> {}, gossip::add, Runnable::run);
    orders.add(Map.of("revoked/mallory", new GossipMap.Entry(1, "")));
    assertThat(orders.failure()).isPresent();

    Files.delete(data);
    Files.createDirectory(data);

    assertThat(GossipMessage.decode(gossip.take()).entries()).containsKey("revoked/mallory");
    assertThat(orders.failure()).isEmpty();
  }

  @Test
  void aNodeWhoseClockWasSetBackIsStillAnswered(@TempDir Path dir)
      throws IOException, InterruptedException {
    var fromAFastClock = new GossipMap.Entry(Instant.now().getEpochSecond() + 3_600, "999999999");
    for (String node : Set.of("n1", "n2")) {
      GossipMap.write(
          Files.createDirectory(dir.resolve(node)), Map.of("request/n1", fromAFastClock));
    }
    BlockingQueue<byte[]> toFirst = new LinkedBlockingQueue<>();
    var second = new GossipMap("n2", dir.resolve("n2"), () -> {}, toFirst::add);
    var first = new GossipMap("n1", dir.resolve("n1"), () -> {}, second::onGossip);
    second.load();
    first.load();
    first.onGossip(toFirst.remove());

    for (int request = 0; request < 2; request++) {
      Set<String> holders =
          first.put(
              Map.of(),
              soFar -> {
                while (!toFirst.isEmpty()) {
                  first.onGossip(toFirst.remove());
                }
                return soFar.size() == 2;
              },
              Duration.ofSeconds(60));

      assertThat(holders).containsExactly("n1", "n2");
    }
  }
}
