package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimNetwork;
import org.quillhouse.trials.simulator.world.SimSocket;

class StandbyRelayTest {
  private final UncheckedCluster cluster = new UncheckedCluster(3, 64 << 20);
  private final List<String> standbys = new ArrayList<>();

  @Test
  void aKeyThatReachedOnlyTheReadersStandbyIsShownWithoutABreak() {
    noteStandbysOf("reader");
    UncheckedCluster.Laptop reader = cluster.laptop("reader", cluster.servers.getFirst(), false);
    OpenStory screen = reader.open("verdict");
    cluster.pass(15_000);
    Server own = named(reader.links.getLast());
    Server standby = named(standbys.getLast());
    Server third =
        cluster.servers.stream().filter(it -> it != own && it != standby).findAny().orElseThrow();
    // A home that only now began to follow the story would relay the key anyway.
    cluster.laptop("colleague", standby, true).open("verdict");
    OpenStory typist = cluster.laptop("typist", own, true).open("verdict");
    typist.insert(0, "guilty");
    cluster.pass(3_000);

    cluster.network.cut(new SimNetwork.Cut(List.of(own.host), List.of(third.host, reader.host)));
    // The key is forwarded, and no vote follows it.
    own.stallWritesFor(1_000);
    typist.insert(0, "not ");
    cluster.pass(3);
    cluster.cutOff(own);

    assertThat(cluster.millisUntil(() -> screen.replica().text().equals("not guilty")))
        .isLessThan(200);
  }

  private Server named(String name) {
    return cluster.servers.stream()
        .filter(it -> it.member.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private void noteStandbysOf(String user) {
    cluster.observe((caller, node) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {
            if (caller.equals(user) && RequestCodec.decode(message) instanceof Request.Watch) {
              standbys.add(node);
            }
          }

          @Override
          public void onReply(byte[] message) {}
        });
  }
}
