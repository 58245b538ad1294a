package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.Reading;
import org.quillhouse.text.Author;
import org.quillhouse.text.Replica;

/// Moves that chance seldom brings about, staged in the simulator's world. Each rack has three
/// nodes, and the story has been typed in.
class RareMovesTest {
  private static final String STORY = "budget";
  private static final int SHARD = Shards.of(STORY);

  private final Timeline time = new Timeline(null);
  private final World world = Stage.calm(STORY, time);
  private final Cluster cluster = world.cluster;
  private final Placement first = cluster.placementOf(STORY);
  private final List<Server> homes = new ArrayList<>();

  @BeforeEach
  void typeAStory() {
    Simulation.silenceLogs();
    cluster.found(true);
    first.names().forEach(name -> homes.add(cluster.server(name)));
    var ana = new Journalist(world, "laptop", "ana");
    ana.start();
    time.runFor(2 * Timeline.SECOND);
    ana.goHome();
  }

  @Test
  void threeHomesThatTookThreePlacementsWithOneNumberAgreeOnOne() {
    for (Server home : homes) {
      home.node().orElseThrow().learn(first.replace(home.name(), spare(home, 0).name()));
    }

    time.runFor(3 * Timeline.SECOND);

    assertThatTheStoryReads();
  }

  /// The wiped home may have taken either placement, and saved edits under it.
  @ParameterizedTest(name = "it is restored from a backup: {0}")
  @ValueSource(booleans = {false, true})
  void twoPlacementsWithOneNumberAndALostDiskNeedTheOperator(boolean restored) {
    Server wiped = homes.getLast();
    wiped.crash(true);
    for (Server home : homes.subList(0, 2)) {
      home.node().orElseThrow().learn(first.replace(home.name(), spare(home, 0).name()));
    }
    wiped.replaceDisk(restored ? wiped.platter().copy().markedAsCopied() : new Platter());
    wiped.start();
    time.runFor(10 * Timeline.SECOND);
    assertThat(read()).isInstanceOf(Reading.NotNow.class);

    // As `cluster recover` does: only unfit homes are told, one by one, until there are none.
    for (int round = 0; round < 5; round++) {
      for (String home : cluster.placementOf(STORY).names()) {
        Node node = cluster.server(home).node().orElseThrow();
        if (!node.shards().get(SHARD).fit() || node.shards().get(SHARD).copied()) {
          node.recover(SHARD);
          time.runFor(10 * Timeline.MILLI);
        }
      }
      time.runFor(Timeline.SECOND);
    }

    assertThatTheStoryReads();
  }

  @Test
  void oneLostDiskNeedsNoOperatorWhenAShardIsMovedOnBeforeItWasCopied() {
    Server newcomer = spare(homes.getFirst(), 0);
    Server successor = spare(homes.getFirst(), 1);
    Server wiped = homes.getLast();
    Stage.join(world, STORY, newcomer, homes.getFirst());
    // The newcomer hears only one home, which is too few to copy the shard from.
    var cut = new Wires.Cut(List.of(homes.get(0).host, homes.get(1).host), List.of(newcomer.host));
    world.wires.cut(cut);
    time.runFor(Timeline.SECOND);
    cluster.assign(SHARD, successor.member);
    for (int ms = 0; ms < 3_000 && !cluster.placementOf(STORY).hasHome(successor.name()); ms++) {
      time.runFor(Timeline.MILLI);
    }

    wiped.crash(true);
    wiped.replaceDisk(new Platter());
    wiped.start();
    world.wires.mend(cut);
    time.runFor(10 * Timeline.SECOND);

    assertThatTheStoryReads();
    assertThat(cluster.unrest()).isEmpty();
  }

  @Test
  void aHomeThatIsRolledBackDuringAMoveHearsTheHomeThatLeaves() {
    Server rolledBack = homes.get(0);
    Server behind = homes.get(1);
    Server leaving = homes.get(2);
    Platter backup = rolledBack.platter().copy();
    List<Server> savers = List.of(rolledBack, leaving);
    var cut =
        new Wires.Cut(
            savers.stream().map(each -> each.host).toList(),
            cluster.servers().stream()
                .filter(each -> !savers.contains(each))
                .map(each -> each.host)
                .toList());
    world.wires.cut(cut);
    new Intruder(world).forge(STORY, rolledBack, new Author("forger", 1), "stop press");
    time.runFor(50 * Timeline.MILLI);
    savers.forEach(each -> each.crash(true));
    rolledBack.replaceDisk(backup);
    world.wires.mend(cut);
    behind.node().orElseThrow().learn(first.replace(leaving.name(), spare(leaving, 0).name()));

    rolledBack.start();
    time.after(300 * Timeline.MILLI, leaving::start);

    assertThat(Replica.load(((Reading.Found<List<byte[]>>) read()).content()).text())
        .contains("stop press");
  }

  private Server spare(Server home, int index) {
    return cluster.servers().stream()
        .filter(each -> each != home && each.member.rack().equals(home.member.rack()))
        .toList()
        .get(index);
  }

  /// The oracle checks that the answer has all that was saved.
  private void assertThatTheStoryReads() {
    assertThat(read()).isInstanceOf(Reading.Found.class);
  }

  private Reading<List<byte[]>> read() {
    var answers = new ArrayList<Reading<List<byte[]>>>();
    homes.get(1).read(STORY, answers::add);
    time.runFor(5 * Timeline.SECOND);
    assertThat(answers).hasSize(1);
    return answers.getFirst();
  }
}
