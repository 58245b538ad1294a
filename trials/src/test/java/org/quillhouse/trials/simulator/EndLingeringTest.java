package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.world.EventQueue;

/// A story that nobody is expected to want, as after an import, leaves memory without a sweep.
class EndLingeringTest {
  private final ScriptedCluster scene = new ScriptedCluster(6, 1);
  private final List<SimServer> homes = List.of(scene.a, scene.b, scene.c);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSavedStoryLeavesEveryNodeWithinAFifthOfASecond(boolean isWrittenOnAHome) {
    Author author = save(isWrittenOnAHome ? scene.a : scene.spareBeside(scene.a));
    scene.hangUp();
    scene.pass(20);

    endLingeringEverywhere();
    scene.pass(200);

    assertThat(scene.world.cluster.servers()).noneMatch(EndLingeringTest::hasItInMemory);
    assertThat(homes).allMatch(home -> scene.isOnDisk(home, author));
    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }

  @Test
  void itStaysForALaptopThatHasItOpen() {
    save(scene.a);

    endLingeringEverywhere();
    scene.pass(3_000);

    assertThat(homes).allMatch(EndLingeringTest::hasItInMemory);
  }

  @Test
  void aLaterReadHasItLingerAgain() {
    save(scene.a);
    scene.hangUp();
    scene.pass(20);

    endLingeringEverywhere();
    scene.read(scene.a);
    scene.pass(1_000);

    assertThat(hasItInMemory(scene.a)).isTrue();
  }

  private Author save(SimServer server) {
    Author author = scene.offer(server, "not guilty");
    scene.world.time.runUntil(() -> scene.isSaved(author), EventQueue.SECOND);
    scene.pass(20);
    return author;
  }

  private void endLingeringEverywhere() {
    for (SimServer server : scene.world.cluster.servers()) {
      ScriptedCluster.nodeOf(server).reads().endLingering(ScriptedCluster.STORY);
    }
  }

  private static boolean hasItInMemory(SimServer server) {
    return ScriptedCluster.nodeOf(server).meter(Meter.STORIES_LOADED) > 0;
  }
}
