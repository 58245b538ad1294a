package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.oracle.ReferenceText;
import org.quillhouse.trials.simulator.world.EventQueue;

/// R5 and R8. A laptop makes its edits again once all three homes have quarantined their author.
/// Later homes must keep that promise, or a late copy of the first edits would be saved as well.
class InheritedQuarantineTest {
  private static final String USER = ReferenceText.EQUIVOCATOR + "-clone";

  private final ScriptedCluster scene = new ScriptedCluster(6, 1);
  private final Author abandoned = typeOnThreeHomesThatAreCutOff();

  @BeforeEach
  void threeClonesMakeTheirEditsAgain() {
    for (SimServer home : List.of(scene.a, scene.b, scene.c)) {
      scene.world.time.runUntil(() -> scene.isOnDisk(home, abandoned), 30 * EventQueue.SECOND);
      assertThat(scene.isOnDisk(home, abandoned)).isTrue();
    }
    scene.partition();
    scene.pass(5_000);
    assertThat(scene.read(scene.a)).hasSize(3);
    assertThat(scene.isSaved(abandoned)).isFalse();
    scene.world.clones.forEach(ClonedLaptop::offline);
  }

  @Test
  void newcomersDoNotSaveALateCopy() {
    for (SimServer leaving : List.of(scene.a, scene.b)) {
      SimServer newcomer = scene.spareBeside(leaving);
      scene.join(newcomer, leaving);
      assertThat(scene.awaitInSync(newcomer, 10_000)).isTrue();
      scene.pass(2_000);
    }

    assertALateCopyIsNotSaved(scene.spareBeside(scene.a));
  }

  @Test
  void homesThatLostTheirDisksDoNotSaveALateCopy() {
    for (SimServer home : List.of(scene.a, scene.b)) {
      scene.restartWith(home, new DurableState());
      assertThat(scene.awaitInSync(home, 10_000)).isTrue();
      scene.pass(2_000);
    }

    assertALateCopyIsNotSaved(scene.a);
  }

  private void assertALateCopyIsNotSaved(SimServer home) {
    new HostileClient(scene.world).equivocate(STORY, home, abandoned, "x");
    scene.pass(3_000);

    assertThat(scene.read(home)).hasSize(3).containsOnlyOnce("x");
  }

  /// Returns the author that the three clones share.
  private Author typeOnThreeHomesThatAreCutOff() {
    List<ClonedLaptop> clones =
        Stream.of(scene.a, scene.b, scene.c).map(scene::startCloneAt).toList();
    scene.pass(30_000);
    scene.partition(List.of(scene.a), List.of(scene.b), List.of(scene.c));
    for (int i = 0; i < clones.size(); i++) {
      clones.get(i).story().insert(0, "xyz".substring(i, i + 1));
    }
    return clones.getFirst().story().replica().history().authorsOf(USER).iterator().next();
  }
}
