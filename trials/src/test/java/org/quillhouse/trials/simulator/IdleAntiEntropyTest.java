package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.text.edit.Author;

/// R12. In most seeds somebody has the story open, and its subscriptions repair it before
/// anti-entropy is needed. Here nobody has.
class IdleAntiEntropyTest {
  @Test
  void aHomeThatWasCutOffGetsAStoryThatNobodyHasOpen() {
    var scene = new ScriptedCluster(3, 1);
    scene.partition(List.of(scene.b));
    Author author = scene.offer(scene.a, "not guilty");
    scene.pass(2_000);
    scene.hangUp();
    scene.pass(60_000);
    assertThat(ScriptedCluster.nodeOf(scene.a).meter(Meter.STORIES_LOADED)).isZero();
    assertThat(scene.isOnDisk(scene.b, author)).isFalse();

    scene.partition();
    scene.pass(5_000);

    assertThat(scene.isOnDisk(scene.b, author)).isTrue();
  }
}
