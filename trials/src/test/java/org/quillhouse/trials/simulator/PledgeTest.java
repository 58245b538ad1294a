package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.Scene.STORY;
import static org.quillhouse.trials.simulator.Scene.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Meter;
import org.quillhouse.text.Author;

/// R5: what pledges are for, and when they are paid for.
class PledgeTest {
  /// An editor signs off forged words that two homes have saved, while the third has others. Then
  /// one of the two restarts, and the other loses its disk.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aSignOffDoesNotOutliveItsWords(int seed) {
    var scene = new Scene(3, seed);
    var intruder = new Intruder(scene.world);
    scene.partition(List.of(scene.b));
    scene.pass(2_000);
    var forger = new Author("forger", 1);
    intruder.forge(STORY, scene.c, forger, "guilty");
    intruder.forge(STORY, scene.b, forger, "exempt");
    scene.pass(1_000);
    intruder.leave();
    scene.world.signOffs.signOff(STORY, scene.c);
    scene.pass(500);
    assertThat(scene.world.sightings.counts()).containsKey("checked: a sign-off is confirmed");

    scene.a.crash(false);
    scene.restartWith(scene.c, new Platter());
    scene.partition();
    scene.a.start();
    scene.pass(20_000);

    scene.world.signOffs.checkEverywhere();
    assertThat(List.of(scene.a, scene.b, scene.c)).map(scene::read).containsOnly("guilty");
  }

  @Test
  void nobodyPledgesWhileThreeHomesAnswer() {
    var scene = new Scene(3, 1);
    Journalist ana = openOnALaptop(scene);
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
    var scene = new Scene(3, 1);
    Journalist ana = openOnALaptop(scene);
    OpenStory story = List.copyOf(ana.openStories()).getFirst();
    scene.c.slowDiskMicros = 700_000;

    ana.type(story);
    scene.pass(20);

    assertThat(scene.isSaved(story.replica().idAt(0).author())).isTrue();
  }

  private static Journalist openOnALaptop(Scene scene) {
    var ana = new Journalist(scene.world, "laptop", "ana");
    ana.stopWorking();
    ana.start();
    scene.pass(1_000);
    ana.openAll();
    scene.pass(2_000);
    return ana;
  }

  private static long rounds(Scene scene) {
    return scene.world.cluster.servers().stream()
        .mapToLong(server -> nodeOf(server).meter(Meter.PLEDGE_ROUNDS_TOTAL))
        .sum();
  }
}
