package org.quillhouse.trials.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimNetwork;
import org.quillhouse.trials.simulator.world.SimSocket;

/// What a failure costs a key, and what being ready for one costs, in simulated time.
class StandInTest {
  enum Fault {
    KILL,
    PAUSE,
    POWER_CUT,
    CUT_FROM_PEERS
  }

  private UncheckedCluster cluster = new UncheckedCluster(6, 512L << 20);
  private TimedDesk desk = new TimedDesk(cluster);

  @ParameterizedTest
  @EnumSource
  void aRackThatFailsCostsNoKeyOverFiftyMilliseconds(Fault fault) {
    TimedDesk.Worst calm = settle(cluster.servers);

    cluster.time.after(300_000, () -> rack(1).forEach(server -> inflict(fault, server)));
    TimedDesk.Worst worst = desk.type(4_000);

    assertThat(worst.savedMillis()).isLessThan(calm.savedMillis() + 50);
    assertThat(worst.seenMillis()).isLessThan(calm.seenMillis() + 50);
    assertThat(desk.laptops).noneMatch(laptop -> isIn(1, laptop.links.getLast()));
  }

  /// After a large message a laptop expects more of a download, which would excuse a late answer.
  @Test
  void aRackThatIsKilledSoonAfterItSentAPasteCostsNoKeyOverTwentyFiveMilliseconds() {
    var typists = new ArrayList<OpenStory>();
    var pasters = new ArrayList<OpenStory>();
    for (int number = 0; number < 12; number++) {
      String story = "story" + number;
      typists.add(cluster.laptop("ana" + number, rack(1).getFirst(), false).open(story));
      // With a reader of its own, no standby hears of the paste late and sends it again.
      for (Server server : cluster.servers) {
        if (!rack(1).contains(server)) {
          cluster.laptop("reader" + number + server.member.name(), server, true).open(story);
        }
      }
      pasters.add(cluster.laptop("ben" + number, rack(0).getFirst(), true).open(story));
    }
    cluster.pass(8_000);
    String paste =
        cluster.random.ints(6_000, 'a', 'z').mapToObj(Character::toString).collect(joining());
    pasters.forEach(story -> story.insert(0, paste));
    cluster.pass(400);

    rack(1).forEach(server -> inflict(Fault.KILL, server));
    cluster.pass(10);
    typists.forEach(story -> story.insert(0, "x"));
    cluster.pass(25);

    assertThat(typists).allMatch(story -> story.unsaved() == 0, "has its key saved");
  }

  @Test
  void aRackThatStallsAgainAndAgainIsStoodInForAndNotLeft() {
    settle(cluster.servers);
    int moves = desk.moves();

    for (int stalls = 0; stalls < 4; stalls++) {
      rack(1).forEach(server -> server.process().pause());
      cluster.time.after(500_000, () -> rack(1).forEach(server -> server.process().resume()));
      assertThat(desk.type(1_500).seenMillis()).isLessThan(150);
    }

    assertThat(desk.moves()).isEqualTo(moves);
  }

  @Test
  void aRackThatOnlyItsLaptopsCannotReachIsStoodInForOnTheirWord() {
    settle(cluster.servers);
    List<SimHost> laptops = desk.laptops.stream().map(laptop -> laptop.host).toList();
    List<SimHost> nodes = rack(1).stream().map(server -> server.process().host).toList();

    cluster.network.cut(new SimNetwork.Cut(laptops, nodes));
    cluster.network.cut(new SimNetwork.Cut(nodes, laptops));

    assertThat(desk.type(1_000).seenMillis()).isLessThan(100);
  }

  @Test
  void aReaderWhoAloneLosesHerNodeIsStoodInForToo() {
    cutOffOneReaderAmong(2);
  }

  @Test
  @KnownBug("the time that the reader waited")
  void aReaderInACrowdedStoryWhoAloneLosesHerNodeSeesKeysWithoutABreak() {
    cutOffOneReaderAmong(120);
  }

  private void cutOffOneReaderAmong(int laptops) {
    desk.seat("verdict", laptops, cluster.servers);
    cluster.pass(8_000);
    desk.type(2_000);
    var reader = desk.laptops.getLast();
    List<SimHost> node =
        cluster.servers.stream()
            .map(server -> server.process().host)
            .filter(host -> host.name.equals(reader.links.getLast()))
            .toList();

    cluster.network.cut(new SimNetwork.Cut(node, List.of(reader.host)));

    assertThat(desk.type(2_000).seenMillis()).as("the time that the reader waited").isLessThan(100);
  }

  /// A lost packet costs TCP 200 ms.
  @Test
  void aRackThatLosesPacketsIsStoodInForWithoutABreak() {
    assertThat(longestWaitBesideALossyRack(1)).as("the longest wait for a key").isLessThan(200);
  }

  @Test
  void aRackThatLosesPacketsIsUsuallyStoodInForWithoutABreak() {
    var waits = new ArrayList<Long>();
    for (int seed = 1; seed <= 15; seed++) {
      waits.add(longestWaitBesideALossyRack(seed));
    }
    waits.sort(null);

    assertThat(waits.get(7)).as("the median of %s", waits).isLessThan(100);
    assertThat(waits.getLast()).as("the longest of %s", waits).isLessThan(200);
  }

  /// Each cause of a long wait showed in only a few seeds of a hundred.
  @Test
  void soItIsWhicheverPacketsItLoses() {
    IntStream.rangeClosed(2, 200)
        .parallel()
        .forEach(seed ->
            assertThat(new StandInTest().longestWaitBesideALossyRack(seed))
                .as("the longest wait for a key, with seed %d", seed)
                .isLessThan(200));
  }

  private long longestWaitBesideALossyRack(int seed) {
    cluster = new UncheckedCluster(6, 512L << 20, seed);
    desk = new TimedDesk(cluster);
    desk.seat("crowded", 120, cluster.servers);
    settle(cluster.servers);
    rack(1).forEach(server -> server.host.losesOneIn = 10);
    desk.type(2_000);
    return desk.type(6_000).seenMillis();
  }

  /// Its laptops are told of the overload only with their next answer, and insist until then.
  @Test
  void anOverloadedNodeDoesNotStandInForAPeerThatIsOnlySlowToo() {
    settle(cluster.servers);
    List<Server> others = cluster.servers.stream().filter(it -> !rack(1).contains(it)).toList();
    for (int millis = 0; millis < 1_000; millis += 10) {
      others.forEach(server -> server.node.onQueueingDelay(600));
      cluster.pass(10);
    }

    cluster.servers.forEach(server -> server.stallWritesFor(300));
    desk.type(300);

    assertThat(others).allMatch(server -> server.node.meter(Meter.STANDBY_OFFERS_TOTAL) == 0);
  }

  @Test
  void whileAllIsWellNoStandbyDoesAnything() {
    settle(cluster.servers);

    for (Server server : cluster.servers) {
      assertThat(server.node.meter(Meter.STANDBY_DELIVERIES_TOTAL)).isZero();
      assertThat(server.node.meter(Meter.STANDBY_OFFERS_TOTAL)).isZero();
    }
  }

  @Test
  void anIdleLaptopIsSentFewerThanTwoMessagesInThreeSeconds() {
    settle(cluster.servers);
    var replies = new ArrayList<Reply>();
    cluster.observe((caller, _) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {}

          @Override
          public void onReply(byte[] message) {
            if (caller.equals("user0")) {
              replies.add(ReplyCodec.decode(message));
            }
          }
        });

    cluster.pass(60_000);

    assertThat(replies).hasSizeBetween(30, 40);
  }

  @Test
  void withRacksInThreeSitesNoLaptopIsSentToAnother() {
    rack(1).forEach(server -> server.process().host.siteMicros = 15_000);
    rack(2).forEach(server -> server.process().host.siteMicros = 40_000);
    // Distance is measured anew on each connection.
    List<Runnable> mends = cluster.servers.stream().map(cluster::cutOff).toList();
    cluster.pass(6_000);
    mends.forEach(Runnable::run);
    cluster.pass(6_000);
    desk.seat("crowded", 80, rack(0));

    settle(rack(0));

    assertThat(desk.moves()).isPositive();
    assertThat(desk.laptops).flatMap(laptop -> laptop.links).allMatch(node -> isIn(0, node));
  }

  /// Lets the laptops find their homes and their standbys, and then type for a while.
  private TimedDesk.Worst settle(List<Server> firstDialled) {
    for (int story = 0; story < 15; story++) {
      desk.seat("story" + story, 2 + story % 3, firstDialled);
    }
    cluster.pass(8_000);
    return desk.type(2_000);
  }

  private void inflict(Fault fault, Server server) {
    switch (fault) {
      case KILL, POWER_CUT -> {
        server.process().end();
        server.process().host.onDeath(fault == Fault.POWER_CUT);
      }
      case PAUSE -> server.process().pause();
      case CUT_FROM_PEERS -> cluster.cutOff(server);
    }
  }

  private List<Server> rack(int number) {
    return cluster.servers.stream().filter(it -> it.member.rack().equals("rack" + number)).toList();
  }

  private boolean isIn(int rack, String node) {
    return rack(rack).stream().anyMatch(server -> server.member.name().equals(node));
  }
}
