package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimNetwork;
import org.quillhouse.trials.simulator.world.SimSocket;

class StandbyRelayTest {
  private final UncheckedCluster cluster = new UncheckedCluster(3, 64 << 20);
  private final List<String> standbys = new ArrayList<>();
  private final UncheckedCluster.Laptop reader;
  private final OpenStory screen;
  private final OpenStory typist;
  private final Server own;
  private final Server standby;
  private final Server third;

  StandbyRelayTest() {
    noteStandbysOf("reader");
    reader = cluster.laptop("reader", cluster.servers.getFirst(), false);
    screen = reader.open("verdict");
    cluster.pass(15_000);
    own = named(reader.links.getLast());
    standby = named(standbys.getLast());
    third =
        cluster.servers.stream().filter(it -> it != own && it != standby).findAny().orElseThrow();
    // A home that only now began to follow the story would relay the key, and probe, anyway.
    cluster.laptop("colleague", standby, true).open("verdict");
    typist = cluster.laptop("typist", own, true).open("verdict");
    typist.insert(0, "guilty");
    cluster.pass(8_000);
  }

  @Test
  void aKeyThatReachedOnlyTheReadersStandbyIsShownWithoutABreak() {
    cutFromOwn(third.host);
    cutFromOwn(reader.host);
    // The key is forwarded, and no vote follows it.
    own.stallWritesFor(1_000);
    typist.insert(0, "not ");
    cluster.pass(3);
    cluster.cutOff(own);

    assertThat(cluster.millisUntil(() -> screen.replica().text().equals("not guilty")))
        .isLessThan(200);
  }

  @Test
  void aKeyIsSavedWithoutABreakThoughOnlyAPassiveHomeHasTheOneBefore() {
    cutFromOwn(standby.host);
    screen.insert(0, "not ");
    cluster.millisUntil(() -> screen.unsaved() == 0);
    cutFromOwn(third.host);

    screen.insert(0, "found ");

    assertThat(cluster.millisUntil(() -> screen.unsaved() == 0)).isLessThan(80);
  }

  private void cutFromOwn(SimHost host) {
    cluster.network.cut(new SimNetwork.Cut(List.of(own.host), List.of(host)));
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
