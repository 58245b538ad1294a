package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;

/// A home stays in sync through a pause or a cut, but `status` must not count it as a copy until it
/// has what it missed.
class LaggingHomeTest {
  private static final int SHARD = ScriptedWorld.SHARDS.of(ScriptedCluster.STORY);

  private final ScriptedCluster scene = new ScriptedCluster(3, 1);

  @Test
  void aHomeThatWakesLagsUntilItHasWhatItMissed() {
    assertThat(nodeOf(scene.c).mayLag(SHARD)).isFalse();
    scene.c.process().orElseThrow().pause();

    assertLagsUntilItHasAnEdit(() -> scene.c.process().orElseThrow().resume());
  }

  @Test
  void soDoesOneThatWasCutOff() {
    scene.partition(List.of(scene.c));

    assertLagsUntilItHasAnEdit(scene::partition);
  }

  private void assertLagsUntilItHasAnEdit(Runnable heal) {
    Author author = scene.offer(scene.a, "guilty");
    scene.pass(2_500);
    assertThat(scene.isSaved(author)).isTrue();
    assertThat(nodeOf(scene.a).mayLag(SHARD)).isFalse();

    heal.run();

    assertThat(nodeOf(scene.c).mayLag(SHARD)).isTrue();
    scene.passUntil(() -> !nodeOf(scene.c).mayLag(SHARD));
    assertThat(scene.isOnDisk(scene.c, author)).isTrue();
  }
}
