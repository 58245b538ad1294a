package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;

/// R16 with the default settings. Only `a` and `c` have the verdict, and no other node hears of it.
/// They have given up their witnesses, of which `WitnessesTest` has the cases.
class OldDisksTest {
  private static final int SHARD = ScriptedWorld.SHARDS.of(STORY);
  private static final Author FORGER = new Author("forger", 100);

  private final ScriptedCluster scene = new ScriptedCluster(6, 1);
  private final HostileClient forger = new HostileClient(scene.world);
  private final SimServer a = scene.a;
  private final SimServer b = scene.b;
  private final SimServer c = scene.c;
  private DurableState earlierA = a.durableState().copy();
  private DurableState earlierC = c.durableState().copy();
  private long snapshotMillis;

  @Test
  void aSnapshotWaitsForTheHomeThatHasTheVerdict() {
    saveOnTwoHomesAndStopThem();
    scene.restartWith(c, earlierC.markedAsRebooted());
    scene.pass(5_000);
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);

    a.start();
    scene.pass(5_000);
    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  /// If `a` were a snapshot too, two disks would be lost, and nothing else would show it.
  @Test
  void aRebootWhileAnotherHomeHasLostItsDiskNeedsTheOperatorsWord() {
    saveOnTwoHomesAndStopThem();
    scene.restartWith(c, new DurableState());
    restartAfterReboot(a);
    scene.pass(5_000);
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);

    nodeOf(a).trustCopy();
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    assertThat(scene.read(c)).isEqualTo("guilty");
  }

  @Test
  void aSnapshotAndAForgerLoseNothingThatWasShown() {
    scene.partition(List.of(a, c));
    forger.equivocate(STORY, b, FORGER, "exempt");
    scene.pass(200);
    saveOnTwoHomesAndStopThem();
    scene.restartWith(c, earlierC.markedAsRebooted());
    scene.pass(5_000);

    a.start();
    scene.pass(5_000);

    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  @Test
  void afterABlackoutThreeRebootedHomesNeedNoOperator() {
    saveOnTwoHomesAndStopThem();

    List.of(a, b, c).forEach(this::restartAfterReboot);
    scene.pass(5_000);

    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  @Test
  void oneCopiedFolderCatchesUpWithTwoThatRebooted() {
    saveOnTwoHomesAndStopThem();

    scene.restartWith(c, c.durableState().copy().markedAsCopied());
    List.of(a, b).forEach(this::restartAfterReboot);
    scene.pass(5_000);

    assertThat(scene.read(b)).isEqualTo("guilty");
    assertThat(scene.awaitInSync(c, 0)).isTrue();
  }

  @Test
  void twoRestoredHomesAnswerNotNowUntilAnOperatorAcceptsTheLoss() {
    saveOnTwoHomesAndStopThem();
    scene.restartWith(a, earlierA.markedAsCopied());
    scene.restartWith(c, earlierC.markedAsCopied());
    scene.pass(5_000);
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);

    restartAfterReboot(a);
    scene.pass(5_000);
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);

    List.of(a, c).forEach(home -> nodeOf(home).recover(SHARD, List.of()));
    assertThat(scene.awaitInSync(a, 5_000)).isTrue();
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
  }

  @Test
  void twoRestoredHomesWaitAgainIfTheOperatorTakesThatBack() {
    saveOnTwoHomesAndStopThem();
    scene.restartWith(a, earlierA.markedAsCopied());
    scene.restartWith(c, earlierC.markedAsCopied());
    scene.partition(List.of(b));
    scene.pass(5_000);
    List.of(a, c).forEach(home -> nodeOf(home).recover(SHARD, List.of()));
    scene.pass(5_000);

    List.of(a, c).forEach(home -> nodeOf(home).stopRecovery(SHARD));
    scene.partition();
    scene.pass(5_000);

    assertThat(scene.read(b)).isEqualTo(NOT_NOW);
    List.of(a, c).forEach(home -> nodeOf(home).recover(SHARD, List.of()));
    assertThat(List.of(a, c)).allMatch(home -> scene.awaitInSync(home, 5_000));
  }

  /// `c` has a rival, and has been replaced without knowing it. The snapshot of `a` does not know
  /// either. If it took the rival, the two good disks would drop what three votes have saved.
  @ParameterizedTest(name = "the snapshot has the steps, and `c` objects: {0}")
  @ValueSource(booleans = {false, true})
  void aSnapshotFromBeforeAMoveTakesNoRivalFromTheFormerHome(boolean hasTheSteps) {
    SimServer d = scene.spareBeside(c);
    SimServer guest = scene.spareBeside(a);
    var forger = new HostileClient(scene.world);
    var author = new Author("forger", 100);
    scene.spareBeside(b).crash(true);
    scene.partition(List.of(c));
    forger.equivocate(ScriptedCluster.STORY, c, author, "exempt");
    scene.pass(2_000);
    forger.leave();
    scene.join(d, c);
    assertThat(scene.awaitInSync(d, 5_000)).isTrue();
    scene.read(guest);
    scene.pass(1_000);
    scene.cut(a, b);
    scene.cut(a, d);
    scene.cut(b, d);
    forger.equivocate(ScriptedCluster.STORY, guest, author, "guilty");
    scene.pass(200);
    assertThat(scene.isSaved(author)).isTrue();
    forger.leave();
    List.of(a, b, d, guest).forEach(server -> server.crash(true));
    if (hasTheSteps) {
      for (byte[] prefix :
          List.of(
              DiskLayout.storyPrefix(ScriptedCluster.STORY),
              DiskLayout.digestKey(ScriptedWorld.SHARDS, ScriptedCluster.STORY))) {
        a.durableState()
            .read(prefix)
            .forEach(entry -> earlierA.apply(List.of(new Disk.Put(entry.key(), entry.value()))));
      }
    }
    // As if the power had failed before they had stored how far `a` had got.
    var memory = new Disk.Delete(DiskLayout.fact(DiskLayout.Fact.PEER_PROGRESS, a.name()));
    List.of(b, d).forEach(home -> home.durableState().apply(List.of(memory)));

    scene.partition(List.of(a, c));
    scene.restartWith(a, earlierA.markedAsRebooted());
    scene.pass(3_000);
    scene.partition(List.of(c));
    List.of(b, d).forEach(this::restartAfterReboot);
    scene.pass(5_000);

    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  /// Such a machine is in the same boot, with the same mount, so its disk gets no mark.
  @Test
  void aMachineRevertedWithItsMemoryGivesNoOldAnswerThoughNobodyRemembersMore() {
    saveOnTwoHomesAndStopThem();
    revertC();
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);

    a.start();
    scene.pass(5_000);
    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  @Test
  void aRevertIsNoticedThoughEveryOtherNodeHasRestartedSince() {
    saveOnTwoHomesAndStopThem();
    for (SimServer other : scene.world.cluster.servers()) {
      if (other != a && other != c) {
        other.crash(false);
        other.start();
      }
    }
    revertC();

    assertThat(scene.read(b)).isEqualTo(NOT_NOW);
  }

  /// This is all that a node which was running at the snapshot can see of a revert.
  @Test
  void aRunningMachineThatHasMissedTimeWaitsForBothOtherHomes() {
    pauseCAndKillA();
    c.host.stoodStillMillis += 10_000;
    c.process().orElseThrow().resume();
    scene.pass(5_000);
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);

    a.start();
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
  }

  @Test
  void aPausedProcessAndAClockThatIsSetForwardWaitForNobody() {
    pauseCAndKillA();
    b.host.clockErrorMillis += 3_600_000;
    c.process().orElseThrow().resume();
    scene.pass(5_000);

    assertThat(scene.read(b)).isEmpty();
  }

  /// Here the hypervisor gives the machine the time that it has missed, as if it had been running.
  @Test
  @KnownBug("lacks what was saved before")
  void aRevertThatEvenTheMachinesOwnClockHidesGivesNoOldAnswer() {
    saveOnTwoHomesAndStopThem();
    scene.restartWith(c, earlierC);
    scene.pass(5_000);

    assertThat(scene.read(b)).isIn(NOT_NOW, "guilty");
  }

  /// To `a`, `b` and `c` this is the very same as if `a` and `c` had lost power before the verdict.
  @Test
  @KnownBug("lacks what was saved before")
  void twoSnapshotsGiveNoOldAnswerThoughNobodyRemembersMore() {
    saveOnTwoHomesAndStopThem();
    scene.restartWith(a, earlierA.markedAsRebooted());
    scene.restartWith(c, earlierC.markedAsRebooted());
    scene.pass(5_000);

    assertThat(scene.read(b)).isEqualTo(NOT_NOW);
  }

  @Test
  void aBlackoutDuringAMoveNeedsNoOperator() {
    blackOutDuringAMove();

    assertThat(scene.read(b)).as("it is still waiting").isEqualTo("guilty");
  }

  @Test
  void afterABlackoutDuringAMoveTheOperatorsWordBringsEverythingBack() {
    SimServer newcomer = blackOutDuringAMove();

    scene.world.cluster.servers().forEach(server -> nodeOf(server).trustCopy());

    assertThat(scene.awaitInSync(newcomer, 5_000)).isTrue();
    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  /// One disk is lost. `a` and `c` are complete, alive and connected.
  @Test
  void aRebootedNewcomerAndOneLostDiskNeedNoOperator() {
    SimServer newcomer = stopANewcomer();
    scene.restartWith(b, new DurableState());
    restartAfterReboot(newcomer);
    scene.pass(60_000);

    String text = scene.read(a);
    assertThat(text).as("it is still waiting").isNotEqualTo(NOT_NOW);
    assertThat(text).isEqualTo("guilty");
  }

  @Test
  void aNewcomerThatOnlyRestartedAndOneLostDiskNeedNoOperator() {
    SimServer newcomer = stopANewcomer();
    scene.restartWith(b, new DurableState());
    newcomer.start();
    scene.pass(60_000);

    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  /// With the rack of `a` gone nobody is cleared, and the newcomer's second source has to be the
  /// former home.
  @Test
  void aFormerHomeThatRebootedIsNamedAsWaitingForTheOperator() {
    SimServer newcomer = stopANewcomer();
    List.of(a, scene.spareBeside(a)).forEach(server -> server.crash(true));
    List.of(b, c).forEach(this::restartAfterReboot);
    newcomer.start();
    scene.pass(5_000);

    for (SimServer home : List.of(b, c)) {
      assertThat(nodeOf(home).shards().get(SHARD).copied()).as(home.name()).isTrue();
      nodeOf(home).trustCopy();
    }

    assertThat(scene.awaitInSync(newcomer, 5_000)).isTrue();
    restartAfterReboot(a);
    assertThat(scene.awaitInSync(a, 5_000)).isTrue();
  }

  private void revertC() {
    c.host.stoodStillMillis += scene.world.time.nowMicros() / EventQueue.MILLI - snapshotMillis;
    scene.restartWith(c, earlierC);
    scene.pass(5_000);
  }

  private void pauseCAndKillA() {
    c.process().orElseThrow().pause();
    a.crash(true);
    scene.pass(10_000);
  }

  private SimServer blackOutDuringAMove() {
    SimServer newcomer = stopANewcomer();
    scene.world.cluster.servers().forEach(this::restartAfterReboot);
    scene.pass(10_000);
    return newcomer;
  }

  /// Returns the node that has taken the place of `c`, and has copied nothing.
  private SimServer stopANewcomer() {
    forger.equivocate(STORY, a, FORGER, "guilty");
    scene.pass(2_000);
    forger.leave();
    SimServer newcomer = scene.spareBeside(c);
    scene.join(newcomer, c);
    newcomer.crash(true);
    List.of(a, b, c).forEach(home -> nodeOf(home).learn(scene.granted()));
    scene.pass(1_000);
    return newcomer;
  }

  /// They lose the rack of `b` first, and so go on without witnesses (R18).
  private void isolateTwoHomesAndTakeSnapshots() {
    scene.partition(List.of(b, scene.spareBeside(b)));
    scene.pass(8_000);
    scene.partition(List.of(a, c));
    earlierA = a.durableState().copy();
    earlierC = c.durableState().copy();
    snapshotMillis = scene.world.time.nowMicros() / EventQueue.MILLI;
  }

  private void saveOnTwoHomesAndStopThem() {
    isolateTwoHomesAndTakeSnapshots();
    forger.equivocate(STORY, a, FORGER, "guilty");
    scene.pass(2_000);
    assertThat(scene.isSaved(FORGER)).isTrue();
    forger.leave();
    List.of(a, c).forEach(home -> home.crash(true));
    scene.pass(2_000);
    scene.partition();
  }

  private void restartAfterReboot(SimServer server) {
    server.crash(true);
    server.durableState().markedAsRebooted();
    server.start();
  }
}
