package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimUser;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R5: pledges keep saved text through a lost disk, and are asked for only when a home is late.
class PledgeTest {
  /// An editor signs off an equivocator's text that two homes have saved, while the third has other
  /// text. Then one of the two restarts, and the other loses its disk.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aSignOffDoesNotOutliveItsWords(int seed) {
    var scene = new ScriptedCluster(3, seed);
    var hostileClient = new HostileClient(scene.world);
    scene.partition(List.of(scene.b));
    var equivocator = new Author("forger", 1);
    // A home that is cut off soon takes no more edits (R20).
    hostileClient.equivocate(STORY, scene.b, equivocator, "exempt");
    scene.pass(2_000);
    assertThat(scene.isOnDisk(scene.b, equivocator)).as("the other text has landed").isTrue();
    hostileClient.equivocate(STORY, scene.c, equivocator, "guilty");
    scene.pass(1_000);
    hostileClient.leave();
    scene.world.signOffs.signOff(STORY, scene.c);
    scene.pass(500);
    assertThat(scene.world.coverage.counts()).containsKey("checked: a sign-off is confirmed");

    scene.a.crash(false);
    scene.restartWith(scene.c, new DurableState());
    scene.partition();
    scene.a.start();
    scene.pass(20_000);

    scene.world.signOffs.checkEverywhere();
    assertThat(List.of(scene.a, scene.b, scene.c)).map(scene::read).containsOnly("guilty");
  }

  @Test
  void nobodyPledgesWhileThreeHomesAnswer() {
    var scene = new ScriptedCluster(3, 1);
    SimUser ana = openOnALaptop(scene);
    OpenStory story = List.copyOf(ana.openStories()).getFirst();

    for (int key = 0; key < 20; key++) {
      ana.type(story);
      scene.pass(200);
    }

    scene.pass(1_000);
    assertThat(story.unsaved()).isZero();
    assertThat(rounds(scene)).isZero();
  }

  @Test
  void aHomeWithASlowDiskIsNotWaitedFor() {
    var scene = new ScriptedCluster(3, 1);
    SimUser ana = openOnALaptop(scene);
    OpenStory story = List.copyOf(ana.openStories()).getFirst();
    scene.c.slowDiskMicros = 700_000;

    ana.type(story);
    scene.pass(20);

    assertThat(scene.isSaved(story.replica().idAt(0).author())).isTrue();
  }

  private static SimUser openOnALaptop(ScriptedCluster scene) {
    var ana = new SimUser(scene.world, "laptop", "ana");
    ana.stopWorking();
    ana.start();
    scene.pass(1_000);
    ana.openAll();
    scene.pass(2_000);
    return ana;
  }

  private static long rounds(ScriptedCluster scene) {
    return scene.world.cluster.servers().stream()
        .mapToLong(server -> nodeOf(server).meter(Meter.PLEDGE_ROUNDS_TOTAL))
        .sum();
  }
}
