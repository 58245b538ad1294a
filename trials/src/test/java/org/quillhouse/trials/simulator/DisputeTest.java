package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.ScriptedCluster.Rules;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R5: any two homes settle a dispute between themselves. That is safe only because no home ever
/// objects to steps that three votes have saved, whatever has happened to its disk.
@ParameterizedClass(name = "{0}")
@EnumSource(Rules.class)
class DisputeTest {
  private static final Author EQUIVOCATOR = new Author("forger", 100);

  private final ScriptedCluster scene;
  private final HostileClient hostileClient;
  private final SimServer a;
  private final SimServer b;
  private final SimServer c;
  private final SimServer d;

  DisputeTest(Rules rules) {
    scene = new ScriptedCluster(6, 1, rules);
    hostileClient = new HostileClient(scene.world);
    a = scene.a;
    b = scene.b;
    c = scene.c;
    d = scene.spareBeside(c);
  }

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

  /// The guest still has the vote of `a`, which has since dropped the words on the word of `c`. No
  /// disk has a step then, so only the quarantine can tell the empty disk to copy the story.
  @Test
  void aHomeThatIsRefilledInheritsAQuarantineFromAStoryWithNoSteps() {
    scene.read(d);
    scene.pass(1_000);
    List.of(a, c, d).forEach(other -> scene.cut(b, other));
    scene.cut(c, d);
    scene.cut(a, c);
    offer(c, "exempt");
    offer(d, "guilty");
    scene.cut(a, d);
    scene.mend(a, c);
    scene.passUntil(() -> !hasSteps(a) && !hasSteps(c));
    assertThat(List.of(a, b, c)).noneMatch(this::hasSteps);

    scene.restartWith(c, new DurableState());
    scene.mend(b, c);
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    scene.cut(a, c);
    scene.cut(b, c);
    // Each is offered the words, and neither hears the guest ask for pledges.
    b.diskIsStuck = true;
    scene.mend(b, d);
    scene.pass(1_000);
    scene.mute(d, b);
    scene.mend(c, d);
    for (int step = 0; step < 10_000 && !hasSteps(c); step++) {
      scene.world.time.runFor(100);
    }
    scene.mute(d, c);
    b.diskIsStuck = false;
    scene.pass(500);
    d.crash(true);
    scene.mend(a, c);
    scene.pass(5_000);

    assertThat(List.of(a, c)).map(scene::read).containsOnly("");
    assertThat(scene.isSaved(EQUIVOCATOR)).isFalse();
  }

  /// The same when nobody has the story in memory, so that only its digest can lead to it.
  @Test
  void aHomeThatIsRefilledHasTheQuarantinesOfClosedStoriesBeforeItIsInSync() {
    c.crash(true);
    scene.cut(a, b);
    offer(a, "guilty");
    offer(b, "exempt");
    scene.partition();
    scene.pass(5_000);
    hostileClient.leave();
    scene.pass(60_000);
    assertThat(List.of(a, b)).noneMatch(this::hasSteps);

    scene.restartWith(c, new DurableState());

    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    assertThat(DiskLayout.quarantined(c.durableState().read(DiskLayout.storyPrefix(STORY))))
        .containsExactly(EQUIVOCATOR);
  }

  /// `c` comes back to the shard with an old quarantine. The restored folder lacks the words, and
  /// that does not show that they had fewer than three votes.
  @Test
  void aRestoredFolderIsNoEvidenceThatTheSourcesDiffer() {
    SimServer guest = scene.spareBeside(a);
    quarantineOnlyAtC(guest);
    scene.join(d, c);
    assertThat(scene.awaitInSync(d, 5_000)).isTrue();
    scene.spareBeside(b).crash(false);
    guest.start();
    scene.mend(c, a);
    scene.mend(c, b);
    scene.pass(3_000);
    scene.join(c, d);
    scene.partition(List.of(c));
    scene.read(guest);
    scene.pass(1_000);
    DurableState backup = cutOffAndSave(guest, d);

    scene.restartWith(b, backup.markedAsCopied());
    List.of(a, b, d).forEach(source -> scene.mend(c, source));
    scene.pass(5_000);

    assertThat(hasSteps(a)).isTrue();
    assertThat(scene.read(a)).isIn(NOT_NOW, "guilty");
  }

  /// The guest has met other content on a disk that `c` then lost. It leaves `c` cut off.
  private void quarantineOnlyAtC(SimServer guest) {
    scene.partition(List.of(c, guest));
    offer(c, "exempt");
    offer(guest, "denied");
    scene.restartWith(c, new DurableState());
    scene.mend(c, a);
    scene.mend(c, b);
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    scene.pass(5_000);
    scene.world.oracle.onAllRecovered();
    scene.cut(c, a);
    scene.cut(c, b);
    offer(guest, "denied");
    hostileClient.leave();
    guest.crash(false);
  }

  /// The homes stay cut off from each other, so each has the words as unsaved and unpledged.
  private void saveByThreeVotesThatOnlyAGuestCounts() {
    scene.read(d);
    scene.pass(1_000);
    cutOffAndSave(d, c);
  }

  /// Returns the disk of `b` as it was just before it voted.
  private DurableState cutOffAndSave(SimServer guest, SimServer thirdHome) {
    scene.cut(a, b);
    scene.cut(a, thirdHome);
    scene.cut(b, thirdHome);
    DurableState before = b.durableState().copy();
    assertThat(scene.isSaved(EQUIVOCATOR)).isFalse();
    offer(guest, "guilty");
    assertThat(scene.isSaved(EQUIVOCATOR)).isTrue();
    assertThat(nodeOf(guest).meter(Meter.PLEDGE_ROUNDS_TOTAL)).isZero();
    guest.crash(false);
    return before;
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
