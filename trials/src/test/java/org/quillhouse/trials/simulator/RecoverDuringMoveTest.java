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
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.protocol.NewcomerStage;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.ScriptedCluster.Rules;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// Only `b` and `c` have the verdict. `d` takes the slot of `c`, and then `b` and `d` lose their
/// disks. So the operator rebuilds the shard while the one copy is on a node that is no home.
@ParameterizedClass(name = "{0}")
@EnumSource(Rules.class)
class RecoverDuringMoveTest {
  private static final Author FORGER = new Author("forger", 100);

  private final ScriptedCluster scene;
  private final HostileClient forger;
  private final SimServer a;
  private final SimServer b;
  private final SimServer c;
  private final SimServer d;

  RecoverDuringMoveTest(Rules rules) {
    scene = new ScriptedCluster(6, 1, rules);
    forger = new HostileClient(scene.world);
    a = scene.a;
    b = scene.b;
    c = scene.c;
    d = scene.spareBeside(c);
  }

  @Test
  void aRebuiltShardHasWhatOnlyTheFormerHomeHad() {
    loseTwoDisks();

    recover();

    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  @Test
  void aRebuiltShardKeepsTheSavedContentAgainstARival() {
    scene.partition(List.of(a));
    forger.equivocate(STORY, a, FORGER, "exempt");
    scene.pass(200);
    loseTwoDisks();

    recover();

    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  @Test
  void aFormerHomeThatIsDeadHoldsUpTheRebuildingOnlyUntilItIsGivenUp() {
    loseTwoDisks();
    c.crash(true);
    scene.pass(2_000);
    recover();
    assertThat(scene.awaitInSync(b, 5_000)).isFalse();

    recover(c);

    assertThat(scene.awaitInSync(b, 5_000)).isTrue();
  }

  /// `c` is back just in time to answer the command, and is cut off before anybody has copied it.
  @Test
  void aFormerHomeThatFallsSilentAfterTheHomesAreToldIsWaitedFor() {
    loseTwoDisks(List.of(c));
    scene.partition();
    scene.passUntil(() -> nodeOf(b).isReachable(c.member.name()));
    assertThat(List.of(a, b, d)).noneMatch(home -> scene.isOnDisk(home, FORGER));

    recover();
    scene.partition(List.of(c));
    scene.pass(5_000);

    assertThat(scene.read(a)).isIn(NOT_NOW, "guilty");
    scene.partition();
    scene.pass(5_000);
    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  /// The rebuild is stopped at each of its stages in turn, and must then be finished or wait.
  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {0, 2, 5, 10, 20, 50, 100, 150, 200, 300, 500, 1_000})
  void aRebuildThatWasStoppedCanBeOrderedAgain(int millis) {
    loseTwoDisks();
    recover();
    scene.pass(millis);

    List.of(a, b, d).forEach(home -> nodeOf(home).stopRecovery(ScriptedWorld.SHARDS.of(STORY)));
    scene.pass(5_000);

    assertThat(scene.read(a)).isIn(millis == 0 ? List.of(NOT_NOW) : List.of(NOT_NOW, "guilty"));
    recover();
    assertThat(List.of(b, d)).allMatch(home -> scene.awaitInSync(home, 5_000));
    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  /// The shard then has two complete homes, so another `cluster recover` would pass it over.
  @Test
  void aFormerHomeThatDiesOnceOneHomeIsRebuiltHoldsUpNoOther() {
    loseTwoDisks();
    scene.cut(d, c);
    recover();
    assertThat(scene.awaitInSync(b, 5_000)).isTrue();

    c.crash(true);

    assertThat(scene.awaitInSync(d, 5_000)).as("the last home is rebuilt").isTrue();
    assertThat(scene.read(d)).isEqualTo("guilty");
  }

  private void loseTwoDisks() {
    loseTwoDisks(List.of());
  }

  /// @param away the nodes that stay cut off when the empty disks start
  private void loseTwoDisks(List<SimServer> away) {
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
    scene.cut(d, c);
    scene.join(d, c);
    List.of(b, d).forEach(home -> home.crash(true));
    List.of(a, c).forEach(home -> nodeOf(home).learn(scene.granted()));
    scene.pass(1_000);
    // If `a` and `c` both knew that `d` has never voted, the shard would need no operator (R13).
    a.crash(false);
    a.durableState()
        .apply(
            List.of(
                DiskLayout.newcomerStage(ScriptedWorld.SHARDS.of(STORY), NewcomerStage.VOTING)));
    a.start();
    List.of(b, d).forEach(home -> scene.restartWith(home, new DurableState()));
    scene.partition(away);
    scene.pass(3_000);
    assertThat(scene.read(a)).isEqualTo(NOT_NOW);
  }

  private void recover(SimServer... givenUp) {
    scene.recover(List.of(a, b, d), givenUp);
  }
}
