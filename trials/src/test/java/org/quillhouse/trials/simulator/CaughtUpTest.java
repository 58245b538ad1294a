package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;

/// The proof on which a home calls its part of a search whole.
class CaughtUpTest {
  private static final int SHARD = ScriptedWorld.SHARDS.of(ScriptedCluster.STORY);

  @Test
  void afterACutAHomeClaimsToHaveCaughtUpOnlyOnceItHasWhatItMissed() {
    var scene = new ScriptedCluster(3, 1);
    scene.partition(List.of(scene.a, scene.b), List.of(scene.c));
    scene.pass(5_000);
    long lastProofMillis = 0;
    while (nodeOf(scene.c).caughtUpAt(SHARD, lastProofMillis).isPresent()) {
      lastProofMillis++;
    }
    Author missed = scene.offer(scene.a, "Guilty");
    scene.pass(3_000);
    assertThat(scene.isSaved(missed)).isTrue();
    assertThat(nodeOf(scene.c).shards().get(SHARD).vouches()).as("still in sync").isTrue();

    scene.partition(List.of(scene.a, scene.b, scene.c));
    for (int ms = 0; nodeOf(scene.c).caughtUpAt(SHARD, lastProofMillis).isEmpty(); ms++) {
      assertThat(ms).isLessThan(5_000);
      scene.pass(1);
    }

    assertThat(scene.isOnDisk(scene.c, missed)).isTrue();
  }
}
