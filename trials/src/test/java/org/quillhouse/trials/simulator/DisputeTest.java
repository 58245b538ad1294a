package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R5: any two homes settle a dispute between themselves. That is safe only because no home ever
/// objects to steps that three votes have saved, whatever has happened to its disk.
class DisputeTest {
  private static final Author EQUIVOCATOR = new Author("forger", 100);

  private final ScriptedCluster scene = new ScriptedCluster(6, 1);
  private final HostileClient hostileClient = new HostileClient(scene.world);
  private final SimServer a = scene.a;
  private final SimServer b = scene.b;
  private final SimServer c = scene.c;
  private final SimServer d = scene.spareBeside(c);

  @Test
  void twoHomesWithTwoContentsMatchWhileTheThirdIsDead() {
    c.crash(true);
    scene.cut(a, b);
    offer(a, "guilty");
    offer(b, "exempt");

    scene.partition();
    scene.pass(5_000);

    assertThat(List.of(a, b)).noneMatch(this::hasSteps);
    assertThat(List.of(a, b)).map(scene::read).containsOnly("");
  }

  /// After a crash `b` could take the other content, and cast the third vote for it.
  @Test
  void aHomeDoesNotObjectUntilItsQuarantineIsDurable() {
    c.crash(true);
    scene.offer(b, "Verdict: ");
    scene.pass(2_000);
    b.diskIsStuck = true;
    scene.mute(b, a);
    offer(b, "exempt");
    offer(a, "guilty");

    scene.mend(b, a);
    scene.pass(1_000);
    assertThat(hasSteps(a)).isTrue();

    b.diskIsStuck = false;
    scene.pass(5_000);
    assertThat(List.of(a, b)).noneMatch(this::hasSteps);
  }

  /// A second guest has other content, and asks the empty disk to quarantine the author.
  @Test
  void aHomeThatIsRefilledDoesNotObjectToWhatItsLostDiskHelpedToSave() {
    saveByThreeVotesThatOnlyAGuestCounts();
    scene.restartWith(c, new DurableState());
    SimServer otherGuest = scene.spareBeside(a);
    scene.pass(3_000);
    offer(otherGuest, "exempt");
    offer(otherGuest, "exempt");

    assertThatTheWordsOutliveCatchingUp();
  }

  /// The first disk quarantined the author, the second voted, and then the first is restored.
  @Test
  void anOldQuarantineDoesNotOverruleThreeVotes() {
    DurableState empty = c.durableState().copy();
    scene.partition(List.of(c, d));
    offer(c, "exempt");
    offer(d, "denied");
    offer(d, "denied");
    hostileClient.leave();
    DurableState quarantined = c.durableState().copy();
    scene.world.cluster.servers().forEach(server -> server.crash(true));
    c.replaceDisk(empty.markedAsCopied());
    scene.world.cluster.servers().forEach(SimServer::start);
    scene.partition();
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    scene.pass(5_000);
    scene.world.oracle.onAllRecovered();
    saveByThreeVotesThatOnlyAGuestCounts();

    scene.restartWith(c, quarantined.markedAsCopied());

    assertThatTheWordsOutliveCatchingUp();
  }

  /// Neither source can settle it, so the newcomer must see for itself that they differ.
  @Test
  void aNewcomerIsCompleteThoughTheHomeThatLeftDisagreesWithTheOnlyOther() {
    scene.cut(a, b);
    scene.cut(a, c);
    scene.cut(b, c);
    offer(a, "guilty");
    offer(c, "exempt");
    scene.join(d, c);
    b.crash(true);

    assertThat(scene.awaitInSync(d, 5_000)).isTrue();
    scene.pass(2_000);
    assertThat(scene.read(d)).isEmpty();
    assertThat(List.of(a, d)).noneMatch(this::hasSteps);
  }

  /// The newcomer has seen that `b` differs from the other two, and then `b` loses its disk.
  @Test
  void aNewcomerDoesNotWaitForStepsThatOnlyTheHomeThatLeftCouldHaveSaved() {
    scene.cut(a, b);
    scene.cut(a, c);
    scene.cut(b, c);
    offer(a, "guilty");
    offer(c, "guilty");
    offer(b, "exempt");
    scene.join(d, c);
    // Without the home that left, it is not complete for a second.
    scene.cut(c, d);
    scene.pass(400);
    scene.restartWith(b, new DurableState());
    scene.restartWith(d, d.durableState().copy());

    scene.partition();

    assertThat(scene.awaitInSync(d, 5_000)).isTrue();
    assertThat(scene.awaitInSync(b, 5_000)).isTrue();
  }

  /// The homes stay cut off from each other, so each has the words as unsaved and unpledged.
  private void saveByThreeVotesThatOnlyAGuestCounts() {
    scene.read(d);
    scene.pass(1_000);
    scene.cut(a, b);
    scene.cut(a, c);
    scene.cut(b, c);
    assertThat(scene.isSaved(EQUIVOCATOR)).isFalse();
    offer(d, "guilty");
    assertThat(scene.isSaved(EQUIVOCATOR)).isTrue();
    assertThat(nodeOf(d).meter(Meter.PLEDGE_ROUNDS_TOTAL)).isZero();
    d.crash(false);
  }

  private void assertThatTheWordsOutliveCatchingUp() {
    scene.mend(c, a);
    scene.mend(c, b);
    scene.pass(5_000);
    b.crash(true);
    assertThat(scene.read(a)).isIn(NOT_NOW, "guilty");

    b.start();
    scene.partition();
    scene.pass(5_000);
    assertThat(List.of(a, b, c)).allMatch(this::hasSteps).map(scene::read).containsOnly("guilty");
  }

  private void offer(SimServer server, String words) {
    hostileClient.equivocate(STORY, server, EQUIVOCATOR, words);
    scene.pass(200);
  }

  private boolean hasSteps(SimServer server) {
    return scene.isOnDisk(server, EQUIVOCATOR);
  }
}
