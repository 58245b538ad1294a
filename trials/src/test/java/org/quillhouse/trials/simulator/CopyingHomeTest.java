package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.inEachThatCanBeStaged;
import static org.quillhouse.trials.simulator.ScriptedCluster.inEachThatNeedsNoWitness;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R5 and R15: what a home may conclude from its sources while it copies, when an author has given
/// one id two contents.
class CopyingHomeTest {
  private static final Author EQUIVOCATOR = new Author("forger", 100);

  /// `d` never copied the story, so that it lacks the words shows nothing about their votes.
  @Test
  void aNewcomerThatWasGivenUpIsNoEvidenceForTheHomeThatReturns() {
    inEachThatCanBeStaged(
        6,
        8,
        scene -> {
          var forger = new HostileClient(scene.world);
          SimServer a = scene.a;
          SimServer b = scene.b;
          SimServer c = scene.c;
          SimServer d = scene.spareBeside(c);

          saveByThreeVotesAndGiveUpANewcomer(scene, d);

          // `c` takes its slot back, and then `b` is down for a while.
          scene.join(c, d);
          b.crash(true);
          scene.pass(1_500);
          scene.stagedIf(
              List.of(a, b, c).stream().allMatch(home -> scene.isOnDisk(home, EQUIVOCATOR)));

          // `d` is offered other words under the same ids. `c` hears of them before it hears `a`
          // again.
          nodeOf(d).learn(scene.granted());
          forger.equivocate(STORY, d, EQUIVOCATOR, "exempt");
          scene.pass(200);
          scene.cut(a, c);
          scene.pass(5_000);
          scene.mend(c, d);
          scene.pass(3_000);
          scene.partition();
          scene.pass(5_000);
          assertThat(scene.read(a)).isIn(NOT_NOW, "guilty");

          b.start();
          scene.pass(5_000);
          assertThat(List.of(a, b, c)).map(scene::read).containsOnly("guilty");
        });
  }

  @Test
  void aNewcomerThatWasGivenUpIsNoEvidenceForTheNextNewcomer() {
    inEachThatCanBeStaged(
        9,
        8,
        scene -> {
          SimServer a = scene.a;
          SimServer b = scene.b;
          SimServer d = scene.spareBeside(scene.c);
          SimServer e = scene.spareBeside(scene.c, d);
          saveByThreeVotesAndGiveUpANewcomer(scene, d);
          scene.join(e, d);
          scene.partition(List.of(e, d, a));
          scene.cut(a, d);
          nodeOf(d).learn(scene.granted());
          new HostileClient(scene.world).equivocate(STORY, d, EQUIVOCATOR, "exempt");
          scene.pass(5_000);

          scene.mend(e, b);
          scene.pass(5_000);

          assertThat(List.of(a, b)).allMatch(home -> scene.isOnDisk(home, EQUIVOCATOR));
          assertThat(scene.read(e)).isIn(NOT_NOW, "guilty");
        });
  }

  /// The newcomer hears of a quarantine at `a` before it has downloaded what `a` has saved.
  @Test
  void aNewcomerThatInheritsAQuarantineMidDownloadDoesNotGoWithoutSavedSteps() {
    inEachThatCanBeStaged(
        6,
        10,
        scene -> {
          var forger = new HostileClient(scene.world);
          SimServer a = scene.a;
          SimServer b = scene.b;
          SimServer c = scene.c;
          SimServer d = scene.spareBeside(c);
          SimServer guest = scene.spareBeside(a);
          // A story of several pages.
          for (int i = 0; i < 16; i++) {
            scene.offer(a, "x".repeat(16_000));
            scene.pass(100);
          }
          scene.hangUp();
          scene.pass(25_000);

          // A guest takes other words just after it is cut off.
          scene.read(guest);
          scene.partition(List.of(guest));
          forger.equivocate(STORY, guest, EQUIVOCATOR, "exempt");

          // Three votes save the words. Only `a` still knows that, since the other two have
          // restarted.
          forger.equivocate(STORY, a, EQUIVOCATOR, "guilty");
          scene.pass(300);
          scene.stagedIf(scene.isSaved(EQUIVOCATOR) && scene.isOnDisk(c, EQUIVOCATOR));
          scene.partition(List.of(a, d, guest));
          List.of(b, c).forEach(home -> home.crash(false));
          List.of(b, c).forEach(SimServer::start);
          scene.mend(d, b);
          scene.mend(d, c);

          // The guest gets the saved words, and is offered more. It asks `a` to quarantine the
          // author.
          scene.pass(800);
          forger.equivocate(STORY, guest, EQUIVOCATOR, "guilty as charged");
          scene.pass(3_000);
          scene.stagedIf(hasQuarantine(a));

          scene.join(d, c);
          scene.passUntil(() -> hasQuarantine(d));
          a.crash(true);
          scene.cut(a, d);
          scene.pass(8_000);

          assertThat(scene.read(b).replace("x", "")).isIn(NOT_NOW, "guilty");
        });
  }

  @Test
  void whatASourcePledgesBeforeItKnowsOfTheNewDiskIsTakenOver() {
    inEachThatNeedsNoWitness(
        6,
        3,
        scene -> {
          var forger = new HostileClient(scene.world);
          SimServer a = scene.a;
          SimServer b = scene.b;
          SimServer c = scene.c;
          SimServer guest = scene.spareBeside(c);
          scene.read(guest);
          scene.pass(1_000);

          // `b` and `c` vote for the guest's words. `c` pledges them, and the pledge of `b` is
          // slow.
          scene.partition(List.of(guest, b, c));
          scene.cut(b, c);
          forger.equivocate(STORY, a, EQUIVOCATOR, "exempt");
          forger.equivocate(STORY, guest, EQUIVOCATOR, "guilty");
          scene.passUntil(() -> scene.isOnDisk(b, EQUIVOCATOR));
          b.diskIsStuck = true;
          scene.pass(50);
          scene.stagedIf(hasPledged(c) && !hasPledged(b) && !scene.isSaved(EQUIVOCATOR));

          // The guest keeps that pledge, while `c` loses its disk and hears from both other homes.
          scene.cut(c, guest);
          scene.restartWith(c, new DurableState());
          scene.partition(List.of(guest, b, c, a));
          List.of(a, c).forEach(other -> scene.cut(guest, other));
          scene.cut(a, b);
          scene.pass(20);
          nodeOf(c).reads().readText(STORY, _ -> {});
          scene.pass(50);

          b.diskIsStuck = false;
          scene.passUntil(() -> scene.isSaved(EQUIVOCATOR));
          scene.pass(10);
          b.crash(true);
          scene.pass(3_000);

          assertThat(scene.read(a)).isIn(NOT_NOW, "guilty");
        });
  }

  @Test
  void aNewcomerThatRestartsWhileItCopiesStillTakesOverThePledges() {
    inEachThatCanBeStaged(6, 3, CopyingHomeTest::missAPledge);
  }

  /// After a blackout the homes believe each other, though one may be old. `c` is, and has taken
  /// the words and the quarantine from the others when its disk stalls.
  @ParameterizedTest(name = "it is known to be a copy: {0}")
  @ValueSource(booleans = {false, true})
  void anOldDiskThatIsStillWritingTheWordsIsNoEvidenceAgainstThem(boolean isCopy) {
    inEachThatNeedsNoWitness(
        6,
        4,
        scene -> {
          SimServer a = scene.a;
          SimServer b = scene.b;
          SimServer c = scene.c;
          DurableState earlier = saveByThreeVotesAndQuarantineTheAuthor(scene);

          scene.world.cluster.servers().forEach(server -> server.crash(true));
          scene.partition();
          List.of(a, b).forEach(home -> home.durableState().markedAsRebooted());
          List.of(a, b).forEach(SimServer::start);
          // Neither is a source until it has met the other.
          scene.pass(500);
          scene.cut(a, b);
          c.replaceDisk(isCopy ? earlier.markedAsCopied() : earlier.markedAsRebooted());
          c.start();
          scene.passUntil(
              () -> c.node().filter(it -> it.meter(Meter.UNSAVED_BYTES) > 0).isPresent());
          c.diskIsStuck = true;
          scene.pass(900);
          c.diskIsStuck = false;
          scene.partition();
          scene.pass(5_000);

          assertThat(List.of(a, b, c)).map(scene::read).containsOnly("guilty");
        });
  }

  /// With a quarantine, `c` would refuse the words that it once voted for.
  @Test
  void anOldDiskQuarantinesNobodyOnRequest() {
    inEachThatCanBeStaged(
        6,
        2,
        scene -> {
          List<SimServer> homes = List.of(scene.a, scene.b, scene.c);
          SimServer guest = scene.spareBeside(scene.b);
          DurableState earlier = saveByThreeVotesAndQuarantineTheAuthor(scene);
          homes.forEach(home -> home.crash(false));
          scene.c.replaceDisk(earlier.markedAsRebooted());
          scene.c.start();
          scene.pass(2_000);

          new HostileClient(scene.world).equivocate(STORY, guest, EQUIVOCATOR, "exempt");
          scene.pass(500);

          assertThat(hasQuarantine(scene.c)).isFalse();
          scene.partition();
          homes.forEach(SimServer::start);
          scene.pass(5_000);
          assertThat(homes).map(scene::read).containsOnly("guilty");
        });
  }

  /// `a` objects to what the old disk has pledged. That is no reason to go without the further
  /// steps that `b` has pledged, since the later disk pledged them too.
  @ParameterizedTest(name = "it is known to be a copy: {0}")
  @ValueSource(booleans = {false, true})
  void anOldDiskWhosePledgeIsInDisputeStillTakesOverLongerPledges(boolean isCopy) {
    inEachThatCanBeStaged(
        3,
        4,
        scene -> {
          var forger = new HostileClient(scene.world);
          SimServer a = scene.a;
          SimServer b = scene.b;
          SimServer c = scene.c;
          scene.partition(List.of(a));
          forger.equivocate(STORY, a, EQUIVOCATOR, "fined");
          forger.equivocate(STORY, b, EQUIVOCATOR, "guilty");
          scene.pass(2_000);
          DurableState earlier = c.durableState().copy();
          forger.equivocate(STORY, b, EQUIVOCATOR, "guilty as charged");
          // Too short for `b` to record how far the disk of `c` has got.
          scene.pass(50);
          scene.stagedIf(scene.read(b).equals("guilty as charged"));
          forger.leave();

          List.of(b, c).forEach(home -> home.crash(false));
          scene.partition();
          scene.restartWith(c, isCopy ? earlier.markedAsCopied() : earlier.markedAsRebooted());
          scene.pass(100);
          b.start();
          // It heeds no objection until it has heard from both homes.
          scene.passUntil(() -> hasQuarantine(c));
          scene.pass(350);
          b.crash(false);
          scene.pass(3_000);
          assertThat(scene.read(a)).isIn(NOT_NOW, "guilty as charged");

          b.start();
          scene.pass(5_000);
          assertThat(List.of(a, b, c)).map(scene::read).containsOnly("guilty as charged");
        });
  }

  /// Only a guest counts the votes. Returns the disk of `c` as it was before.
  private static DurableState saveByThreeVotesAndQuarantineTheAuthor(ScriptedCluster scene) {
    var forger = new HostileClient(scene.world);
    SimServer guest = scene.spareBeside(scene.a);
    SimServer otherGuest = scene.spareBeside(scene.b);
    List.of(guest, otherGuest).forEach(scene::read);
    scene.pass(1_000);
    scene.cut(scene.a, scene.b);
    scene.cut(scene.a, scene.c);
    scene.cut(scene.b, scene.c);
    DurableState earlier = scene.c.durableState().copy();
    forger.equivocate(STORY, guest, EQUIVOCATOR, "guilty");
    scene.pass(200);
    scene.stagedIf(scene.isSaved(EQUIVOCATOR));
    for (int offers = 0; offers < 2; offers++) {
      forger.equivocate(STORY, otherGuest, EQUIVOCATOR, "exempt");
      scene.pass(200);
    }
    forger.leave();
    scene.stagedIf(hasQuarantine(scene.a) && !hasPledged(scene.a) && !hasPledged(scene.b));
    return earlier;
  }

  /// Digests leave out pledges, and after the restart those of `d` equal its sources'.
  private static void missAPledge(ScriptedCluster scene) {
    var forger = new HostileClient(scene.world);
    SimServer a = scene.a;
    SimServer b = scene.b;
    SimServer c = scene.c;
    SimServer d = scene.spareBeside(c);

    // Two pledges save the words while `b` cannot hear the other homes. Then those two restart.
    scene.cut(a, b);
    scene.cut(c, b);
    scene.pass(1_500);
    forger.equivocate(STORY, a, EQUIVOCATOR, "guilty");
    forger.equivocate(STORY, b, EQUIVOCATOR, "exempt");
    scene.pass(1_000);
    scene.stagedIf(scene.isSaved(EQUIVOCATOR));
    forger.leave();
    List.of(a, c).forEach(home -> home.crash(false));
    List.of(a, c).forEach(SimServer::start);
    scene.pass(3_000);

    // `d` takes the place of `c`, and is restarted when it has the words and not yet the pledge.
    scene.join(d, c);
    b.crash(true);
    scene.passUntil(() -> scene.isOnDisk(d, EQUIVOCATOR));
    d.crash(false);
    scene.stagedIf(!hasPledged(d));
    scene.pass(30_000);
    d.start();
    scene.stagedIf(scene.awaitInSync(d, 5_000));

    // `a` is down for a while, and `b` is back.
    a.crash(true);
    c.crash(true);
    scene.partition();
    b.start();
    scene.pass(5_000);

    assertThat(scene.read(d)).isIn(NOT_NOW, "guilty");
  }

  /// The slot of `c` goes to `d`, which falls silent.
  private static void saveByThreeVotesAndGiveUpANewcomer(ScriptedCluster scene, SimServer d) {
    var forger = new HostileClient(scene.world);
    SimServer a = scene.a;
    SimServer b = scene.b;
    SimServer c = scene.c;
    // Three votes save the words. After a restart a log does not say so.
    forger.equivocate(STORY, a, EQUIVOCATOR, "guilty");
    scene.pass(500);
    scene.stagedIf(scene.isSaved(EQUIVOCATOR));
    scene.stagedIf(nodeOf(a).meter(Meter.PLEDGE_ROUNDS_TOTAL) == 0);
    forger.leave();
    List.of(a, b, c).forEach(home -> home.crash(false));
    List.of(a, b, c).forEach(SimServer::start);
    scene.pass(3_000);

    scene.join(d, c);
    scene.partition(List.of(d));
    nodeOf(c).learn(scene.granted());
    nodeOf(d).learn(scene.granted());
    scene.pass(3_000);
  }

  private static boolean hasPledged(SimServer server) {
    return server.durableState().has(DiskLayout.batch(STORY, DiskLayout.Section.PLEDGED, 0));
  }

  private static boolean hasQuarantine(SimServer server) {
    return !DiskLayout.quarantined(server.durableState().read(DiskLayout.storyPrefix(STORY)))
        .isEmpty();
  }
}
