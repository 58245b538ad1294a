package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R15. While a node's clock is behind, two of its disks each count on from the same last
/// incarnation. Peers must still tell their incarnations apart.
class ClockSetBackTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theOriginalDiskIsFoundOldAfterAnotherHasSavedInItsPlace(int seed) {
    var scene = new ScriptedCluster(3, seed);
    scene.a.host.clockErrorMillis = -3_600_000;
    DurableState original = scene.a.durableState().copy();
    scene.restartWith(scene.a, new DurableState());
    assertThat(scene.awaitInSync(scene.a, 5_000)).isTrue();
    scene.partition(List.of(scene.b));
    Author author = scene.offer(scene.a, "not guilty");
    scene.pass(1_000);
    assertThat(scene.isSaved(author)).isTrue();

    scene.partition(List.of(scene.c));
    scene.restartWith(scene.a, original);
    scene.pass(5_000);

    assertThat(scene.read(scene.b)).isEqualTo(ScriptedCluster.NOT_NOW);
    assertThat(ScriptedCluster.nodeOf(scene.a).meter(Meter.OLD_DISKS_TOTAL)).isOne();
    scene.partition();
    scene.pass(5_000);
    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }
}
