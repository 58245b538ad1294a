package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.oracle.DurableState;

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

  @Test
  void aRefilledHomeNamesNoTimeAtWhichItStillLackedASavedStory() {
    var scene = new ScriptedCluster(3, 1);
    scene.partition(List.of(scene.a, scene.c), List.of(scene.b));
    Author saved = scene.offer(scene.a, "Guilty");
    scene.pass(3_000);
    assertThat(scene.isSaved(saved)).isTrue();
    scene.partition(List.of(scene.a), List.of(scene.b, scene.c));
    scene.restartWith(scene.c, new DurableState());
    scene.pass(3_000);

    scene.partition(List.of(scene.a, scene.b, scene.c));
    int onDiskForMillis = 0;
    for (int ms = 0; nodeOf(scene.c).caughtUpAt(SHARD, 0).isEmpty(); ms++) {
      assertThat(ms).isLessThan(10_000);
      scene.pass(1);
      onDiskForMillis += scene.isOnDisk(scene.c, saved) ? 1 : 0;
    }

    // Every round of this incarnation began after the save. Time stands still from here on.
    long first = nodeOf(scene.c).caughtUpAt(SHARD, 0).orElseThrow();
    long last = first;
    for (long since = first; since < first + 10_000; since += 10) {
      last = Math.max(last, nodeOf(scene.c).caughtUpAt(SHARD, since).orElse(last));
    }
    assertThat(scene.isOnDisk(scene.c, saved)).isTrue();
    assertThat(last - first).as("claimed to have had it for").isLessThanOrEqualTo(onDiskForMillis);
  }
}
