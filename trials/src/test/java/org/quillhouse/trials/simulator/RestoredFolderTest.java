package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.Violation;

/// R16. While `b` is down, `a` and `c` save a correction. Then `a` dies, `c` goes back to an
/// earlier disk, and `b` returns. No node that runs has ever heard of what `c` has lost.
class RestoredFolderTest {
  private final ScriptedCluster scene = new ScriptedCluster(3, 1);
  private DurableState backup;

  @BeforeEach
  void saveOnTwoHomesAndLoseOne() {
    scene.b.crash(true);
    backup = scene.c.durableState().copy();
    scene.offer(scene.c, "not guilty");
    scene.pass(2_000);
    scene.a.crash(true);
    scene.c.crash(true);
    scene.b.start();
  }

  @Test
  void aCopyWaitsForTheHomeThatHasTheCorrection() {
    scene.restartWith(scene.c, backup.markedAsCopied());
    scene.pass(5_000);
    assertThat(scene.read(scene.c)).isEqualTo(NOT_NOW);
    assertThat(scene.read(scene.b)).isEqualTo(NOT_NOW);

    assertThatAllIsWellOnceTheThirdIsBack();
  }

  /// `b` may have moved on since, leaving `a` to be restored in its turn. The model found that.
  @Test
  void aCopyDoesNotAddWhatOneHomeSaidToWhatAnotherSaysLater() {
    scene.restartWith(scene.c, scene.c.durableState().copy().markedAsCopied());
    scene.pass(3_000);
    scene.cut(scene.b, scene.c);

    scene.a.start();

    assertThat(scene.awaitInSync(scene.c, 5_000)).isFalse();
  }

  /// With a log on the copy, its first round already waits for the second home.
  @Test
  void aCopyWithNoLogDoesNotAddWhatOneHomeSaidToWhatAnotherSaysLater() {
    var quiet = new ScriptedCluster(3, 1);
    quiet.a.crash(true);
    quiet.restartWith(quiet.c, quiet.c.durableState().copy().markedAsCopied());
    quiet.pass(3_000);
    quiet.cut(quiet.b, quiet.c);

    quiet.a.start();

    assertThat(quiet.awaitInSync(quiet.c, 5_000)).isFalse();
  }

  @Test
  void twoCopiesThatTheThirdHomeKnowsToBeOldAreTwoLostDisks() {
    DurableState otherBackup = scene.b.durableState().copy();
    scene.a.start();
    scene.c.start();
    scene.pass(3_000);

    scene.restartWith(scene.b, otherBackup.markedAsCopied());
    scene.restartWith(scene.c, backup.markedAsCopied());
    scene.pass(3_000);

    assertThat(scene.read(scene.a)).isEqualTo(NOT_NOW);
  }

  /// Another disk may have been lost by then, and the shard would need an operator.
  @Test
  void aCopyThatHasCaughtUpIsNotRefilledWhenALatePeerRemembersMore() {
    var six = new ScriptedCluster(6, 1);
    DurableState earlier = six.c.durableState().copy();
    SimServer latecomer = six.spareBeside(six.c);
    // Only the latecomer hears of the incarnation that is lost.
    six.partition(List.of(six.c, latecomer));
    six.c.crash(true);
    six.c.start();
    six.pass(2_000);
    six.partition(List.of(latecomer));
    six.restartWith(six.c, earlier.markedAsCopied());
    assertThat(six.awaitInSync(six.c, 5_000)).isTrue();

    six.partition();
    six.pass(5_000);

    assertThat(ScriptedCluster.nodeOf(six.c).meter(Meter.OLD_DISKS_TOTAL)).isZero();
  }

  @Test
  void anOrdinaryRestartDoesNotWait() {
    scene.c.start();
    scene.pass(3_000);

    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }

  /// With `restoresSnapshots` at `never`, or after a machine was reverted with its memory.
  @Test
  void aSnapshotOfTheDeviceGivesAnOldReadButLosesNothing() {
    scene.restartWith(scene.c, backup);
    scene.pass(3_000);
    assertThatThrownBy(() -> scene.read(scene.c))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("lacks what was saved before");

    assertThatAllIsWellOnceTheThirdIsBack();
  }

  private void assertThatAllIsWellOnceTheThirdIsBack() {
    scene.a.start();
    scene.pass(5_000);
    assertThat(scene.read(scene.c)).isEqualTo("not guilty");
    assertThat(scene.world.cluster.unsettledReason()).isEmpty();
  }
}
