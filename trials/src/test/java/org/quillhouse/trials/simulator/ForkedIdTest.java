package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Reading;
import org.quillhouse.text.Author;
import org.quillhouse.text.Replica;

/// R5 at its hardest. A forger gives one id two contents. The decider saves "guilty" with the
/// supporter's vote, and Ana is shown it; the dissenter has "exempt". Then the supporter crashes,
/// and forgets that anything was saved.
class ForkedIdTest {
  private static final String STORY = "verdict";
  private static final Author FORGER = new Author("forger", 1);

  private final Mix mix =
      new Mix(
          3,
          1,
          List.of(STORY),
          0,
          10,
          5,
          List.of(Trouble.FORGERY, Trouble.DEAD_NODE),
          0,
          0,
          200,
          1_000,
          500);
  private final World world = new World(mix, new Dice(1), new Timeline(null));
  private final Cluster cluster = world.cluster;
  private final Intruder intruder = new Intruder(world);
  private final Journalist ana = new Journalist(world, "laptop", "ana");
  private Server supporter;
  private Server dissenter;
  private Server decider;
  private Platter backup;
  private OpenStory screen;

  @BeforeEach
  void splitTheVote() {
    Simulation.silenceLogs();
    cluster.found(true);
    supporter = cluster.servers().get(0);
    dissenter = cluster.servers().get(1);
    decider = cluster.servers().get(2);
    pass(2);
    var there = new Wires.Cut(List.of(dissenter.host), List.of(supporter.host, decider.host));
    var back = new Wires.Cut(there.to(), there.from());
    List.of(there, back).forEach(world.wires::cut);
    ana.stopWorking();
    ana.start();
    pass(1);
    ana.openAll();
    pass(5);
    screen = List.copyOf(ana.openStories()).getFirst();
    backup = decider.platter().copy();

    intruder.forge(STORY, decider, FORGER, "guilty");
    intruder.forge(STORY, dissenter, FORGER, "exempt");
    pass(1);
    assertThat(screen.replica().text()).isEqualTo("guilty");

    intruder.leave();
    supporter.crash(false);
    decider.crash(false);
    List.of(there, back).forEach(world.wires::mend);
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
    decider.replaceDisk(new Platter());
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
    world.time.runFor(300 * Timeline.MILLI);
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
    world.time.runUntil(() -> cluster.unrest().isEmpty(), 60 * Timeline.SECOND);

    pass(10);
    assertEverybodyHasWhatAnaWasShown();
  }

  @Test
  void whatWasShownOutlivesEveryDiskThatItWasSavedOn() {
    supporter.start();
    for (Server home : List.of(decider, supporter, dissenter, decider)) {
      home.crash(true);
      home.replaceDisk(new Platter());
      home.start();
      pass(5);
    }

    cluster.servers().forEach(home -> intruder.forge(STORY, home, FORGER, "exempt"));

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
    for (Server server : cluster.servers()) {
      server.read(
          STORY,
          reading ->
              texts.add(
                  switch (reading) {
                    case Reading.Found(var batches) -> Replica.load(batches).text();
                    case Reading.NoSuchStory<List<byte[]>> _ -> "";
                    case Reading.NotNow<List<byte[]>> _ -> "not now";
                  }));
    }
    pass(3);
    return texts;
  }

  private void pass(int seconds) {
    world.time.runFor(seconds * Timeline.SECOND);
  }
}
