package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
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
import org.quillhouse.trials.simulator.world.FaultKind;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimNetwork;

/// R5 at its hardest. An equivocator gives one id two contents. The decider saves "guilty" with the
/// supporter's vote, and Ana is shown it; the dissenter has "exempt". Then the supporter crashes,
/// and forgets that anything was saved.
class EquivocationTest {
  private static final String STORY = "verdict";
  private static final Author EQUIVOCATOR = new Author("forger", 1);

  private final RunShape shape =
      new RunShape(
          3,
          ScriptedWorld.SHARDS,
          1,
          List.of(STORY),
          0,
          10,
          5,
          List.of(FaultKind.FORGERY, FaultKind.DEAD_NODE),
          0,
          0,
          200,
          1_000,
          500);
  private final World world = new World(shape, new SeededRandom(1), new EventQueue(null));
  private final SimCluster cluster = world.cluster;
  private final HostileClient hostileClient = new HostileClient(world);
  private final SimUser ana = new SimUser(world, "laptop", "ana");
  private SimServer supporter;
  private SimServer dissenter;
  private SimServer decider;
  private DurableState backup;
  private OpenStory screen;

  @BeforeEach
  void splitTheVote() {
    Simulation.silenceLogs();
    cluster.found(true);
    supporter = cluster.servers().get(0);
    dissenter = cluster.servers().get(1);
    decider = cluster.servers().get(2);
    pass(2);
    var there = new SimNetwork.Cut(List.of(dissenter.host), List.of(supporter.host, decider.host));
    var back = new SimNetwork.Cut(there.to(), there.from());
    List.of(there, back).forEach(world.network::cut);
    ana.stopWorking();
    ana.start();
    pass(1);
    ana.openAll();
    pass(5);
    screen = List.copyOf(ana.openStories()).getFirst();
    backup = decider.durableState().copy();

    hostileClient.equivocate(STORY, decider, EQUIVOCATOR, "guilty");
    hostileClient.equivocate(STORY, dissenter, EQUIVOCATOR, "exempt");
    pass(1);
    assertThat(screen.replica().text()).isEqualTo("guilty");

    hostileClient.leave();
    supporter.crash(false);
    decider.crash(false);
    List.of(there, back).forEach(world.network::mend);
    ana.type(screen);
  }

  @Test
  void whatWasShownOutlivesACrashOfBothItsHomes() {
    decider.start();
    pass(3);
    supporter.start();
    pass(5);

    assertEverybodyHasWhatAnaWasShown();
  }

  @Test
  void whatWasShownIsSavedAgainWhileTheDeciderIsStillDown() {
    supporter.start();
    pass(10);
    assertThat(ana.awaitsSaving()).isFalse();

    decider.start();
    pass(5);

    assertEverybodyHasWhatAnaWasShown();
  }

  @Test
  void aDeciderWithAnEmptyDiskDoesNotSaveTheOtherContent() {
    decider.replaceDisk(new DurableState());
    decider.start();
    pass(3);
    supporter.start();

    pass(10);
    assertEverybodyHasWhatAnaWasShown();
  }

  @Test
  void aDeciderWithAnOldDiskDoesNotSaveTheOtherContent() {
    decider.replaceDisk(backup);
    decider.start();
    world.time.runFor(300 * EventQueue.MILLI);
    supporter.start();

    pass(10);
    assertEverybodyHasWhatAnaWasShown();
  }

  @Test
  void theSuccessorOfAnUnreachableDeciderDoesNotSaveTheOtherContent() {
    decider.leaveForGood(true);
    supporter.start();
    cluster.add(decider.member.rack());
    cluster.evacuate(decider);
    world.time.runUntil(() -> cluster.unsettledReason().isEmpty(), 60 * EventQueue.SECOND);

    pass(10);
    assertEverybodyHasWhatAnaWasShown();
  }

  @Test
  void whatWasShownOutlivesEveryDiskThatItWasSavedOn() {
    supporter.start();
    for (SimServer home : List.of(decider, supporter, dissenter, decider)) {
      home.crash(true);
      home.replaceDisk(new DurableState());
      home.start();
      pass(5);
    }

    cluster.servers().forEach(home -> hostileClient.equivocate(STORY, home, EQUIVOCATOR, "exempt"));

    pass(10);
    assertEverybodyHasWhatAnaWasShown();
  }

  private void assertEverybodyHasWhatAnaWasShown() {
    String shown = screen.replica().text();
    assertThat(shown).hasSizeGreaterThan("guilty".length());
    assertThat(savedTexts()).containsExactly(shown, shown, shown);
    assertThat(ana.awaitsSaving()).isFalse();
  }

  private List<String> savedTexts() {
    var texts = new ArrayList<String>();
    for (SimServer server : cluster.servers()) {
      server.read(
          STORY,
          result ->
              texts.add(
                  switch (result) {
                    case ReadResult.Found(var batches) -> Replica.load(batches).text();
                    case ReadResult.NoSuchStory<List<byte[]>> _ -> "";
                    case ReadResult.NotNow<List<byte[]>> _ -> "not now";
                  }));
    }
    pass(3);
    return texts;
  }

  private void pass(int seconds) {
    world.time.runFor(seconds * EventQueue.SECOND);
  }
}
