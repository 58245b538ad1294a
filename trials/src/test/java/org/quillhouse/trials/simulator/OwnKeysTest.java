package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// A typist is sent her own keys too, but they need no packet of their own.
class OwnKeysTest {
  private static final int KEYS = 20;

  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);
  private final Server server = cluster.servers.getFirst();
  private final Map<String, Integer> batches = new HashMap<>();

  @Test
  void aTypistsKeysWaitForHerNextPacketButReachHerOtherLaptopAtOnce() {
    OpenStory typed = cluster.laptop("ana", server, true).open("count");
    OpenStory second = cluster.laptop("ana", server, true).open("count");
    second.insert(0, "-");
    cluster.pass(1_000);
    countBatches();

    int early = 0;
    for (int key = 1; key <= KEYS; key++) {
      typed.insert(0, "x");
      cluster.pass(20);
      assertThat(second.replica().length()).isEqualTo(1 + key);
      early += batches.getOrDefault("ana", 0) == 2 * key ? 1 : 0;
      cluster.pass(Connection.MAX_DEFERRAL_MILLIS);
      assertThat(batches).containsEntry("ana", 2 * key);
    }

    assertThat(early).as("keys that came back to their typist at once").isLessThan(KEYS / 2);
  }

  private void countBatches() {
    cluster.observe((caller, _) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {}

          @Override
          public void onReply(byte[] message) {
            if (ReplyCodec.decode(message) instanceof Reply.Edits) {
              batches.merge(caller, 1, Integer::sum);
            }
          }
        });
  }
}
