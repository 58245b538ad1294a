package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.oracle.ReferenceText;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SimNetwork;

/// R5 and R8. A laptop makes its edits again once all three homes have quarantined their author.
/// Later homes must keep that promise, or a late copy of the first edits would be saved as well.
class InheritedQuarantineTest {
  private static final String USER = ReferenceText.EQUIVOCATOR + "-clone";
  private static final long SAME_AUTHORS = 7;

  private final ScriptedCluster scene = new ScriptedCluster(6, 1);
  private final Author abandoned = typeOffline(scene.a, "x");

  @BeforeEach
  void threeClonesMakeTheirEditsAgain() {
    typeOffline(scene.b, "y");
    typeOffline(scene.c, "z");
    scene.partition(List.of(scene.a), List.of(scene.b), List.of(scene.c));
    scene.world.clones.forEach(ClonedLaptop::online);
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

  /// Starts a laptop that can reach only `server`, and returns the author of its `words`.
  private Author typeOffline(SimServer server, String words) {
    var laptop = new ClonedLaptop(scene.world, STORY, USER);
    for (SimServer other : scene.world.cluster.servers()) {
      if (other != server) {
        scene.world.network.cut(new SimNetwork.Cut(List.of(laptop.host), List.of(other.host)));
      }
    }
    laptop.start(SAME_AUTHORS, true);
    scene.pass(1_000);
    laptop.story().insert(0, words);
    return laptop.story().replica().history().authorsOf(USER).iterator().next();
  }
}
