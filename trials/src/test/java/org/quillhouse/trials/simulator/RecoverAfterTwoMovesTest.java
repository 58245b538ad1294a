package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.ScriptedCluster.Rules;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// Only `b` and `c` have the verdict. `d` takes the slot of `c`, and is given up for `e` before it
/// has copied anything. Then `b` loses its disk. So the one copy is on a node that the placement no
/// longer names.
@ParameterizedClass(name = "{0}")
@EnumSource(Rules.class)
class RecoverAfterTwoMovesTest {
  private static final Author FORGER = new Author("forger", 100);

  private final ScriptedCluster scene;
  private final HostileClient forger;
  private final SimServer a;
  private final SimServer b;
  private final SimServer c;
  private final SimServer d;
  private final SimServer e;

  RecoverAfterTwoMovesTest(Rules rules) {
    scene = new ScriptedCluster(9, 1, rules);
    forger = new HostileClient(scene.world);
    a = scene.a;
    b = scene.b;
    c = scene.c;
    d = scene.spareBeside(c);
    e = scene.spareBeside(c, d);
  }

  @ParameterizedTest(name = "it is switched off: {0}")
  @ValueSource(booleans = {false, true})
  void theFirstHomeOfASlotIsWaitedFor(boolean isOff) {
    moveTwiceAndLoseADisk();
    if (isOff) {
      c.crash(false);
    }

    scene.recover(List.of(a, b, e));
    scene.pass(5_000);

    assertThat(scene.read(a)).isEqualTo(NOT_NOW);
    if (isOff) {
      c.start();
    }
    scene.partition();
    scene.pass(5_000);
    assertThat(scene.read(a)).isEqualTo("guilty");
    assertThat(List.of(a, b, e)).allMatch(home -> scene.awaitInSync(home, 5_000));
  }

  @Test
  void aRebuiltShardKeepsTheSavedContentAgainstARival() {
    scene.partition(List.of(a));
    forger.equivocate(STORY, a, FORGER, "exempt");
    scene.pass(200);
    moveTwiceAndLoseADisk();

    scene.recover(List.of(a, b, e));
    scene.partition();
    scene.pass(5_000);

    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  @Test
  @KnownBug("it is still waiting")
  void oneLostDiskNeedsNoOperatorOnceEveryNodeIsBack() {
    moveTwiceAndLoseADisk();

    scene.partition();
    scene.pass(30_000);

    assertThat(scene.read(a)).as("it is still waiting").isNotEqualTo(NOT_NOW);
  }

  /// Leaves `c` cut off.
  private void moveTwiceAndLoseADisk() {
    scene.partition(List.of(a));
    forger.equivocate(STORY, b, FORGER, "guilty");
    scene.pass(2_000);
    assertThat(scene.isSaved(FORGER)).isTrue();
    forger.leave();
    // They forget that it is saved, and have only their pledges.
    List.of(b, c).forEach(home -> home.crash(false));
    List.of(b, c).forEach(SimServer::start);
    scene.partition();
    scene.cut(a, b);
    scene.cut(a, c);
    scene.pass(3_000);
    scene.partition(List.of(c));
    scene.cut(a, b);
    scene.join(d, c);
    d.crash(true);
    List.of(a, b, e).forEach(node -> nodeOf(node).learn(scene.granted()));
    scene.pass(3_000);
    scene.join(e, d);
    scene.restartWith(b, new DurableState());
    d.start();
    scene.partition(List.of(c));
    scene.pass(3_000);
    assertThat(scene.read(a)).isEqualTo(NOT_NOW);
  }
}
