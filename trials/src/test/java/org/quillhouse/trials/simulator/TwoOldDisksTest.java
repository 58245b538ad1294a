package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// Two lost disks must stop the shard if the third home can tell that either of them is old (R16).
class TwoOldDisksTest {
  private final ScriptedCluster scene = new ScriptedCluster(3, 1);
  private final SimServer a = scene.a;
  private final SimServer b = scene.b;
  private final SimServer c = scene.c;

  /// Only `b` remembers more of `a` than its backup has, and nobody more of `c`. `a` meets `b`
  /// last.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSnapshotDoesNotRelyOnAnOldDiskThatHasYetToMeetTheThirdHome(boolean isCopy) {
    c.crash(false);
    DurableState earlierA = a.durableState().copy();
    DurableState earlierC = c.durableState().copy();
    a.crash(false);
    a.start();
    scene.pass(2_000);
    scene.partition(List.of(a, c));
    c.start();
    scene.pass(3_000);
    Author author = scene.offer(a, "guilty");
    scene.pass(2_000);
    assertThat(scene.isSaved(author)).isTrue();
    scene.hangUp();
    List.of(a, c).forEach(home -> home.crash(true));
    scene.pass(2_000);
    scene.partition();

    scene.cut(a, b);
    scene.restartWith(a, isCopy ? earlierA.markedAsCopied() : earlierA.markedAsRebooted());
    scene.restartWith(c, earlierC.markedAsRebooted());
    scene.pass(3_000);
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);

    scene.partition();
    scene.pass(3_000);
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);
  }
}
