package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SimSocket;

/// An overloaded node answers its laptops' pings at once, while its peers' votes and edits lie
/// unread for ever longer. Its laptops must leave it, unless that could not help.
class NodeThatFallsBehindTest {
  private static final String STORY = "election";
  private static final int STEP_MILLIS = 100;

  private final UncheckedCluster cluster = new UncheckedCluster(6, 512 << 20);
  private final List<Server> homes =
      cluster.servers.stream().filter(it -> it.isHomeOf(STORY)).toList();
  private final List<Server> guests =
      cluster.servers.stream().filter(it -> !it.isHomeOf(STORY)).toList();
  private final List<Laptop> laptops = new ArrayList<>();
  private final List<OpenStory> copies = new ArrayList<>();
  private int elsewheres;
  private int greetings;

  @ParameterizedTest(name = "a home: {0}")
  @ValueSource(booleans = {true, false})
  void itsTypistsAndReadersGoToTheirStandbys(boolean isHome) {
    Server slow = (isHome ? homes : guests).getFirst();
    seatEverybody(slow);

    int mostUnsaved = 0;
    int mostUnseen = 0;
    for (int step = 0; step < 200; step++) {
      fallBehind(List.of(slow));
      typeAKey(List.of(slow));
      mostUnsaved = Math.max(mostUnsaved, typist().unsaved());
      mostUnseen = Math.max(mostUnseen, typist().replica().length() - reader().replica().length());
    }

    assertThat(mostUnsaved * STEP_MILLIS).as("the longest save").isLessThan(4_000);
    assertThat(mostUnseen * STEP_MILLIS).as("how far the reader was behind").isLessThan(4_000);
    assertThat(laptops).noneMatch(it -> it.links.getLast().equals(slow.member.name()));
  }

  @Test
  void aTypistWhoCanUseNoOtherNodeLosesNoKey() {
    Server slow = homes.getFirst();
    copies.add(cluster.laptop("typist", slow, true).open(STORY));
    copies.add(cluster.laptop("reader", homes.getLast(), true).open(STORY));

    for (int step = 0; step < 200; step++) {
      fallBehind(step < 50 ? List.of(slow) : List.of());
      typeAKey(List.of(slow));
    }

    assertThat(typist().unsaved()).as("keys go on being saved").isLessThan(150);
    slow.host.unreadMicros = 0;
    cluster.millisUntil(() -> typist().unsaved() == 0);
    cluster.pass(1_000);
    assertThat(reader().replica().text()).isEqualTo("a".repeat(200));
  }

  @Test
  void aReaderWhoHasJustComeLeavesWhenTold() {
    Server slow = homes.getFirst();
    seatEverybody(slow);

    int stepsSinceTold = 0;
    for (int step = 0; step < 200 && stepsSinceTold < 20; step++) {
      fallBehind(List.of(slow));
      typeAKey(List.of(slow));
      stepsSinceTold += elsewheres > 0 ? 1 : 0;
    }

    assertThat(elsewheres).isPositive();
    assertThat(laptops.getLast().links.getLast())
        .as("the reader's node")
        .isNotEqualTo(slow.member.name());
  }

  @Test
  void noLaptopIsSteeredToIt() {
    Laptop first = cluster.laptop("typist", guests.getFirst(), false);
    copies.add(first.open(STORY));
    IntStream.range(0, 20).forEach(_ -> typeAKey(List.of()));
    cluster.pass(5_000);
    Server favourite =
        homes.stream()
            .filter(it -> it.member.name().equals(first.links.getLast()))
            .findAny()
            .orElseThrow();
    cluster.laptop("pinned", favourite, true).open(STORY);
    Laptop newcomer = cluster.laptop("newcomer", guests.getLast(), false);

    for (int step = 0; step < 300; step++) {
      fallBehind(step < 60 ? List.of(favourite) : List.of());
      // A busy node does not hold late answers against a peer, since it may be late itself.
      cluster.servers.stream()
          .filter(it -> it != favourite)
          .forEach(it -> it.node.onQueueingDelay(50));
      typeAKey(List.of(favourite));
      if (step == 200) {
        newcomer.open(STORY);
      }
    }

    assertThat(newcomer.links).doesNotContain(favourite.member.name());
    assertThat(first.links).containsOnlyOnce(favourite.member.name());
  }

  @Test
  void nobodyIsSentAwayWhenAllNodesFallBehindTogether() {
    seatEverybody(homes.getFirst());

    for (int step = 0; step < 150; step++) {
      fallBehind(cluster.servers);
      typeAKey(cluster.servers);
    }

    assertThat(elsewheres).isZero();
  }

  @Test
  void aPauseThatLeavesNoBacklogSendsNobodyAway() {
    Server paused = homes.getFirst();
    seatEverybody(paused);

    paused.process().pause();
    cluster.pass(1_800);
    paused.process().resume();
    IntStream.range(0, 30).forEach(_ -> typeAKey(List.of()));

    assertThat(elsewheres).isZero();
  }

  @Test
  void aWellHomeKeepsItsLaptopsAndItsConnectionsWhileTheOthersHaveLongTurns() {
    seatEverybody(homes.getFirst());
    List<Server> slow = homes.subList(1, 3);
    // Young connections have more time anyway.
    cluster.pass(20_000);

    for (int turnMillis = 300; turnMillis <= 2_400; turnMillis += 300) {
      for (int turn = 0; turn < 2; turn++) {
        slow.forEach(it -> it.node.onQueueingDelay(400));
        slow.forEach(it -> it.process().pause());
        IntStream.range(0, turnMillis / STEP_MILLIS).forEach(_ -> typeAKey(List.of()));
        slow.forEach(it -> it.process().resume());
        typeAKey(slow);
        typeAKey(slow);
      }
    }

    assertThat(slow).allMatch(it -> it.node.meter(Meter.OFFER_GAP_MILLIS) > 1, "are overloaded");
    assertThat(elsewheres).isZero();
    assertThat(greetings).isZero();
  }

  private void seatEverybody(Server node) {
    for (String user : List.of("typist", "reader")) {
      laptops.add(cluster.laptop(user, node, false));
      copies.add(laptops.getLast().open(STORY));
    }
    // A guest keeps a story's laptops if there are too many for one home.
    for (int i = 0; i < 60; i++) {
      cluster.laptop("colleague-" + i, cluster.servers.get(i % 6), true).open(STORY);
    }
    IntStream.range(0, 20).forEach(_ -> typeAKey(List.of()));
    assertThat(laptops).allMatch(it -> it.links.getLast().equals(node.member.name()));
    cluster.observe((caller, _) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {}

          @Override
          public void onReply(byte[] message) {
            Reply reply = ReplyCodec.decode(message);
            boolean isOfTheNode = List.of("typist", "reader").contains(caller);
            elsewheres += isOfTheNode && reply instanceof Reply.Elsewhere ? 1 : 0;
            greetings +=
                caller.equals(node.member.name()) && reply instanceof ClusterReply.Greeted ? 1 : 0;
          }
        });
  }

  /// As a node does that can read only two thirds of what it is sent.
  private static void fallBehind(List<Server> nodes) {
    nodes.forEach(it -> it.host.unreadMicros += STEP_MILLIS / 2 * EventQueue.MILLI);
  }

  private void typeAKey(List<Server> overloaded) {
    overloaded.forEach(it -> it.node.onQueueingDelay(400));
    typist().insert(0, "a");
    cluster.pass(STEP_MILLIS);
  }

  private OpenStory typist() {
    return copies.getFirst();
  }

  private OpenStory reader() {
    return copies.getLast();
  }
}
