package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimCluster;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.SimUser;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SimNetwork;

/// Moves that chance seldom brings about, staged in the simulator's world. Each rack has three
/// nodes, and the story has been typed in.
class RareMovesTest {
  private static final String STORY = "budget";
  private static final int SHARD = ScriptedWorld.SHARDS.of(STORY);

  private final EventQueue time = new EventQueue(null);
  private final World world = ScriptedWorld.calm(STORY, time);
  private final SimCluster cluster = world.cluster;
  private final Placement first = cluster.placementOf(STORY);
  private final List<SimServer> homes = new ArrayList<>();

  @BeforeEach
  void typeAStory() {
    Simulation.silenceLogs();
    cluster.found(true);
    first.names().forEach(name -> homes.add(cluster.server(name)));
    var ana = new SimUser(world, "laptop", "ana");
    ana.start();
    time.runFor(2 * EventQueue.SECOND);
    ana.goHome();
  }

  @Test
  void threeHomesThatTookThreePlacementsWithOneNumberAgreeOnOne() {
    for (SimServer home : homes) {
      home.node().orElseThrow().learn(first.replace(home.name(), spare(home, 0).name()));
    }

    time.runFor(3 * EventQueue.SECOND);

    assertThatTheStoryReads();
  }

  /// The wiped home may have taken either placement, and saved edits under it.
  @ParameterizedTest(name = "it is restored from a backup: {0}")
  @ValueSource(booleans = {false, true})
  void twoPlacementsWithOneNumberAndALostDiskNeedTheOperator(boolean restored) {
    SimServer wiped = homes.getLast();
    wiped.crash(true);
    List<Placement> rivals =
        homes.stream().map(home -> first.replace(home.name(), spare(home, 0).name())).toList();
    // Only one home takes the first rival. If its newcomer did too, that could give way (R13).
    for (SimServer server : cluster.servers()) {
      server.node().ifPresent(it -> it.learn(rivals.get(server == homes.getFirst() ? 0 : 1)));
    }
    wiped.replaceDisk(restored ? wiped.durableState().copy().markedAsCopied() : new DurableState());
    wiped.start();
    while (wiped.node().isEmpty()) {
      time.runFor(10);
    }
    wiped.node().orElseThrow().learn(rivals.get(1));
    time.runFor(10 * EventQueue.SECOND);
    assertThat(read()).isInstanceOf(ReadResult.NotNow.class);

    // As `cluster recover` does: only incomplete homes are told, one by one, until there are none.
    for (int round = 0; round < 5; round++) {
      for (String home : cluster.placementOf(STORY).names()) {
        Node node = cluster.server(home).node().orElseThrow();
        if (!node.shards().get(SHARD).fit() || node.shards().get(SHARD).copied()) {
          node.recover(SHARD, List.of());
          time.runFor(10 * EventQueue.MILLI);
        }
      }
      time.runFor(EventQueue.SECOND);
    }

    assertThatTheStoryReads();
  }

  @Test
  void oneLostDiskNeedsNoOperatorWhenAShardIsMovedOnBeforeItWasCopied() {
    SimServer newcomer = spare(homes.getFirst(), 0);
    SimServer successor = spare(homes.getFirst(), 1);
    SimServer wiped = homes.getLast();
    ScriptedWorld.join(world, STORY, newcomer, homes.getFirst());
    // The newcomer hears only one home, which is too few to copy the shard from.
    var cut =
        new SimNetwork.Cut(List.of(homes.get(0).host, homes.get(1).host), List.of(newcomer.host));
    world.network.cut(cut);
    time.runFor(EventQueue.SECOND);
    cluster.assign(SHARD, successor.member);
    for (int ms = 0; ms < 3_000 && !cluster.placementOf(STORY).hasHome(successor.name()); ms++) {
      time.runFor(EventQueue.MILLI);
    }

    wiped.crash(true);
    wiped.replaceDisk(new DurableState());
    wiped.start();
    world.network.mend(cut);
    time.runFor(10 * EventQueue.SECOND);

    assertThatTheStoryReads();
    assertThat(cluster.unsettledReason()).isEmpty();
  }

  @Test
  void aHomeThatIsRolledBackDuringAMoveHearsTheHomeThatLeaves() {
    SimServer rolledBack = homes.get(0);
    SimServer behind = homes.get(1);
    SimServer leaving = homes.get(2);
    DurableState backup = rolledBack.durableState().copy();
    List<SimServer> savers = List.of(rolledBack, leaving);
    var cut =
        new SimNetwork.Cut(
            savers.stream().map(each -> each.host).toList(),
            cluster.servers().stream()
                .filter(each -> !savers.contains(each))
                .map(each -> each.host)
                .toList());
    world.network.cut(cut);
    new HostileClient(world).equivocate(STORY, rolledBack, new Author("forger", 1), "stop press");
    time.runFor(50 * EventQueue.MILLI);
    savers.forEach(each -> each.crash(true));
    rolledBack.replaceDisk(backup);
    world.network.mend(cut);
    behind.node().orElseThrow().learn(first.replace(leaving.name(), spare(leaving, 0).name()));

    rolledBack.start();
    time.after(300 * EventQueue.MILLI, leaving::start);

    assertThat(Replica.load(((ReadResult.Found<List<byte[]>>) read()).content()).text())
        .contains("stop press");
  }

  private SimServer spare(SimServer home, int index) {
    return cluster.servers().stream()
        .filter(each -> each != home && each.member.rack().equals(home.member.rack()))
        .toList()
        .get(index);
  }

  /// The oracle checks that the answer has all that was saved.
  private void assertThatTheStoryReads() {
    assertThat(read()).isInstanceOf(ReadResult.Found.class);
  }

  private ReadResult<List<byte[]>> read() {
    var answers = new ArrayList<ReadResult<List<byte[]>>>();
    homes.get(1).read(STORY, answers::add);
    time.runFor(5 * EventQueue.SECOND);
    assertThat(answers).hasSize(1);
    return answers.getFirst();
  }
}
