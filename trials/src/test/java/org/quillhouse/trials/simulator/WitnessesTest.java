package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R18 on six nodes. The witnesses of each home are the spare nodes of the other two racks.
class WitnessesTest {
  private final ScriptedCluster scene = new ScriptedCluster(6, 1);
  private final SimServer a = scene.a;
  private final SimServer b = scene.b;
  private final SimServer c = scene.c;
  private final SimServer besideA = scene.spareBeside(a);
  private final SimServer besideB = scene.spareBeside(b);
  private final SimServer besideC = scene.spareBeside(c);
  private final DurableState snapshotOfA = a.durableState().copy();

  @Test
  void aPowerCutAfterWhichOneMachineStaysDeadNeedsNoOperator() {
    saveWithoutB();
    c.crash(true);
    scene.reboot(List.of(a, b, besideA, besideB, besideC));

    assertReadsAndSavesWithinFiveSeconds();
  }

  @Test
  void norDoesOneAfterWhichADiskIsEmpty() {
    saveWithoutB();
    scene.restartWith(c, new DurableState());
    scene.reboot(scene.world.cluster.servers());

    assertReadsAndSavesWithinFiveSeconds();
    assertThat(scene.awaitInSync(c, 0)).isTrue();
  }

  @Test
  void norDoesOneJustAfterANodeThatHasReturnedAsksForItsShardBack() {
    saveWithoutB();
    scene.pass(3_000);
    scene.cut(c, besideC);
    scene.join(besideC, c);
    scene.pass(5_000);
    scene.partition();
    scene.passUntil(() -> nodeOf(c).isReachable(besideC.name()));
    assertThat(nodeOf(c).shards().get(ScriptedWorld.SHARDS.of(STORY)).stored()).isTrue();

    scene.join(c, besideC);
    c.crash(true);
    List.of(a, b).forEach(home -> nodeOf(home).learn(scene.granted()));
    scene.pass(100);
    b.crash(true);
    scene.reboot(List.of(a, c, besideA, besideB, besideC));
    scene.pass(5_000);

    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  /// The newcomer's own pair has `a` in it, and `a` loses its disk.
  @Test
  void norDoesOneBeforeANewcomerHasHeardThatItMayJoin() {
    saveWithoutB();
    scene.pass(2_000);
    scene.world.cluster.assign(ScriptedWorld.SHARDS.of(STORY), besideC.member);
    scene.join(besideC, c);
    besideC.process().orElseThrow().pause();
    List.of(a, b, c).forEach(home -> nodeOf(home).learn(scene.granted()));
    scene.pass(100);

    scene.reboot(scene.world.cluster.servers());
    scene.restartWith(a, new DurableState());
    scene.pass(5_000);

    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  /// `a` has had no time to see either newcomer complete.
  @ParameterizedTest(name = "it costs the second newcomer: {0}")
  @ValueSource(booleans = {false, true})
  void norDoesOneAfterTwoMovesInARow(boolean costsTheSecond) {
    saveWithoutB();
    scene.pass(2_000);
    for (SimServer leaving : List.of(c, b)) {
      SimServer newcomer = scene.spareBeside(leaving);
      scene.world.cluster.assign(ScriptedWorld.SHARDS.of(STORY), newcomer.member);
      scene.join(newcomer, leaving);
      scene.cut(a, besideC);
      assertThat(scene.awaitInSync(newcomer, 5_000)).isTrue();
    }
    scene.pass(100);

    scene.partition();
    scene.reboot(scene.world.cluster.servers());
    (costsTheSecond ? besideB : besideC).crash(true);
    scene.pass(5_000);

    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  /// `a` meets the first newcomer only once that has been replaced, and never meets the second.
  @Test
  void norDoesOneAfterTwoMovesOfOneSlot() {
    var twelve = new ScriptedCluster(12, 1);
    int shard = ScriptedWorld.SHARDS.of(STORY);
    Author author = twelve.offer(twelve.a, "guilty");
    twelve.passUntil(() -> twelve.isSaved(author));
    SimServer first = twelve.spareBeside(twelve.c);
    SimServer second = twelve.spareBeside(twelve.c, first);
    twelve.world.cluster.assign(shard, first.member);
    twelve.join(first, twelve.c);
    twelve.cut(twelve.a, first);
    assertThat(twelve.awaitInSync(first, 5_000)).isTrue();
    twelve.world.cluster.assign(shard, second.member);
    twelve.join(second, first);
    twelve.cut(twelve.a, second);
    assertThat(twelve.awaitInSync(second, 5_000)).isTrue();
    twelve.mend(twelve.a, first);
    twelve.pass(4_000);

    twelve.partition();
    twelve.reboot(twelve.world.cluster.servers());
    twelve.b.crash(true);
    twelve.pass(5_000);

    assertThat(twelve.read(twelve.a)).isEqualTo("guilty");
  }

  @Test
  void norDoesOneThatTakesTheSwitchesFirst() {
    saveWithoutB();
    scene.partition(List.of(a), List.of(b), List.of(c), List.of(besideA), List.of(besideB));
    scene.pass(30_000);
    c.crash(true);
    scene.reboot(List.of(a, b, besideA, besideB, besideC));
    scene.partition();

    assertReadsAndSavesWithinFiveSeconds();
  }

  @Test
  void norDoRebootsLongAfterAFellowHomeHasDied() {
    saveWithoutB();
    c.crash(true);
    scene.pass(30_000);
    scene.reboot(List.of(a));
    scene.pass(3_000);
    scene.reboot(List.of(a, b));

    assertReadsAndSavesWithinFiveSeconds();
  }

  @Test
  void norDoesARebootInTheMiddleOfADispute() {
    var forger = new HostileClient(scene.world);
    var author = new Author("forger", 100);
    saveWithoutB();
    c.crash(true);
    scene.cut(a, b);
    forger.equivocate(STORY, a, author, "yes");
    forger.equivocate(STORY, b, author, "no!");
    scene.pass(200);
    forger.leave();
    scene.reboot(List.of(a));
    scene.partition();

    assertReadsAndSavesWithinFiveSeconds();
  }

  @Test
  void foldersWithoutAnyRecordOfWitnessesGainThem() {
    saveWithoutB();
    List<SimServer> all = scene.world.cluster.servers();
    for (SimServer server : all) {
      server.crash(true);
      server
          .durableState()
          .apply(
              List.of(
                  new Disk.DeleteRange(
                      DiskLayout.fact(Fact.WITNESSES), DiskLayout.fact(Fact.COVERED))));
    }
    scene.reboot(all);
    scene.pass(3_000);

    c.crash(true);
    scene.reboot(List.of(a, b));

    assertReadsAndSavesWithinFiveSeconds();
  }

  @Test
  void aDeadWitnessIsReplacedFromItsRack() {
    var nine = new ScriptedCluster(9, 1);
    nine.world.cluster.server(nine.a.witnesses().getFirst()).crash(true);
    nine.pass(7_000);

    nine.c.crash(true);
    nine.reboot(List.of(nine.a));

    assertThat(nine.awaitInSync(nine.a, 5_000)).isTrue();
  }

  /// The power fails before any heartbeat with the pledge in it can have been stored.
  @Test
  void aWitnessThatRebootedTooFindsOutASnapshot() {
    b.crash(true);
    scene.read(a);
    scene.pass(1_300);
    DurableState snapshot = a.durableState().copy();
    Author author = scene.offer(a, "guilty");
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();
    c.crash(true);

    scene.reboot(List.of(b, besideA, besideB, besideC));
    scene.restartWith(a, snapshot.markedAsRebooted());

    assertWaitsForC();
    assertThat(nodeOf(a).meter(Meter.OLD_DISKS_TOTAL)).isPositive();
  }

  /// A run with the same seed is the same machine with the same memory. There `a` is cut off, and
  /// goes on writing until it has made more writes than its witnesses have noted here.
  @ParameterizedTest
  @ValueSource(ints = {50, 17_000})
  void aWitnessFindsOutAMachineThatWasRevertedWithItsMemoryAndThenRebooted(int writes) {
    var reverted = new ScriptedCluster(6, 1);
    reverted.partition(List.of(reverted.a));
    reverted.offer(reverted.b, "guilty");
    for (int key = 0; key < 50; key++) {
      reverted.offer(reverted.a, "exempt");
      reverted.pass(10);
    }
    writeUntil(reverted, writes);
    DurableState disk = reverted.a.durableState().copy();

    saveUnseenByBesideBAndStop();

    scene.restartWith(a, disk.markedAsRebooted());
    scene.pass(10_000);
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);

    c.start();
    scene.pass(5_000);
    assertThat(scene.read(b)).contains("guilty");
  }

  @Test
  void oneWitnessClearsNobody() {
    saveUnseenByBesideBAndStop();
    besideC.crash(true);
    scene.restartWith(a, snapshotOfA.markedAsRebooted());

    assertWaitsForC();
  }

  @Test
  void norDoesAWitnessThatHasLostItsDisk() {
    saveUnseenByBesideBAndStop();
    scene.restartWith(besideC, new DurableState());
    scene.restartWith(a, snapshotOfA.markedAsRebooted());

    assertWaitsForC();
  }

  @Test
  void norOneThatIsKnownToHaveGoneBack() {
    DurableState earlier = besideC.durableState().copy();
    saveUnseenByBesideBAndStop();
    scene.restartWith(besideC, earlier.markedAsCopied());
    scene.restartWith(a, snapshotOfA.markedAsRebooted());

    assertWaitsForC();
  }

  @Test
  void aSnapshotTakesNoNewWitnessesInThePlaceOfOneThatKnowsBetter() {
    var nine = new ScriptedCluster(9, 1);
    DurableState snapshot = nine.a.durableState().copy();
    SimServer witness =
        nine.a.witnesses().stream()
            .filter(nine.c.witnesses()::contains)
            .map(nine.world.cluster::server)
            .findFirst()
            .orElseThrow();
    nine.partition(List.of(nine.a, nine.c, witness));
    Author author = nine.offer(nine.a, "guilty");
    nine.passUntil(() -> nine.isSaved(author));
    List.of(nine.a, nine.c, witness).forEach(server -> server.crash(true));
    nine.pass(3_000);
    nine.partition();

    nine.restartWith(nine.a, snapshot.markedAsRebooted());
    nine.pass(15_000);

    assertThat(nine.read(nine.b)).isEqualTo(NOT_NOW);
    assertThat(nine.a.witnesses()).contains(witness.name());
  }

  @Test
  @KnownBug("the answer of two racks")
  void twoRacksAnswerThoughAWitnessDiedJustBeforeTheThirdWasCutOff() {
    besideC.crash(true);
    scene.pass(1_000);
    scene.partition(List.of(b, besideB));

    scene.offer(a, "guilty");
    scene.pass(5_000);

    assertThat(scene.read(c)).as("the answer of two racks").isEqualTo("guilty");
  }

  /// Why those two racks must wait. Only `c` and rack A hear of the edit, and the rest is a power
  /// cut that costs `c`, which must be answered.
  @Test
  void anEditThatTheySavedWouldBeMissingAfterOneRacksSnapshot() {
    besideC.crash(true);
    scene.pass(1_000);
    List.of(b, besideB).forEach(server -> server.crash(true));
    DurableState ofA = a.durableState().copy();
    DurableState ofBesideA = besideA.durableState().copy();
    Author author = scene.offer(a, "guilty");
    scene.pass(10_000);
    assertThat(scene.isSaved(author)).isFalse();
    scene.hangUp();

    c.crash(true);
    scene.restartWith(a, ofA.markedAsRebooted());
    scene.restartWith(besideA, ofBesideA.markedAsRebooted());
    scene.reboot(List.of(b, besideB, besideC));
    scene.pass(5_000);

    assertThat(scene.read(a)).isEmpty();
  }

  /// If they saved, nobody could later tell a snapshot of one from a reboot.
  @Test
  void twoHomesThatAreSuddenlyAloneSaveOnlyWhenAWitnessIsBack() {
    scene.partition(List.of(a, c));
    Author author = scene.offer(a, "guilty");
    scene.pass(10_000);
    a.crash(false);
    a.start();
    assertThat(scene.read(c)).isEqualTo(NOT_NOW);
    assertThat(scene.isSaved(author)).isFalse();
    assertThat(ScriptedCluster.nodeOf(a).lostWitnesses())
        .containsExactlyInAnyOrder(besideB.name(), besideC.name());

    scene.partition(List.of(a, c, besideB));
    scene.pass(3_000);

    assertThat(scene.read(c)).isEqualTo("guilty");
  }

  @Test
  void butTheyGoOnAloneIfARackHadBeenGoneForSomeSeconds() {
    List.of(b, besideB).forEach(server -> server.crash(true));
    scene.pass(6_000);
    List.of(besideA, besideC).forEach(server -> server.crash(true));

    Author author = scene.offer(a, "guilty");
    scene.pass(1_000);

    assertThat(scene.isSaved(author)).isTrue();
  }

  /// That is the price: they have given up their witnesses, and so cannot be cleared.
  @Test
  void soARebootWithAWholeRackGoneWaitsForThatRack() {
    saveWithoutB();
    List.of(c, besideC).forEach(server -> server.crash(true));
    scene.pass(6_000);
    scene.reboot(List.of(a));
    besideC.start();

    assertWaitsForC();
  }

  @Test
  void threeHomesNeedNoWitness() {
    saveWithoutB();
    List.of(besideA, besideB, besideC).forEach(server -> server.crash(true));
    scene.reboot(List.of(a, b, c));

    assertReadsAndSavesWithinFiveSeconds();
  }

  /// `c` would drop its steps, and a snapshot of `a` could then be their third vote.
  @Test
  void anObjectionWaitsForAWitness() {
    var forger = new HostileClient(scene.world);
    var author = new Author("forger", 100);
    scene.partition(List.of(a), List.of(c));
    forger.equivocate(STORY, a, author, "exempt");
    forger.equivocate(STORY, c, author, "guilty");
    scene.pass(200);
    forger.leave();

    scene.partition(List.of(a, c));
    scene.pass(3_000);
    assertThat(List.of(a, c)).allMatch(home -> scene.isOnDisk(home, author));

    scene.partition(List.of(a, c, besideB));
    scene.pass(3_000);
    assertThat(scene.read(a)).isEmpty();
  }

  /// A snapshot of `a` would no longer tell others to forget the votes that `b` cast before (R15).
  @Test
  void soDoesASourcesWordThatItKnowsOfAReboot() {
    c.crash(true);
    List.of(besideB, besideC).forEach(witness -> scene.cut(a, witness));
    scene.reboot(List.of(b));
    assertThat(scene.awaitInSync(b, 4_000)).isFalse();

    scene.mend(a, besideB);

    assertThat(scene.awaitInSync(b, 5_000)).isTrue();
  }

  /// A snapshot of `a` from before the move would answer reads together with `c`.
  @Test
  void andSoDoesANewPlacementOfWhichTheReplacedHomeHasNotHeard() {
    var twelve = new ScriptedCluster(12, 1);
    SimServer[] witnesses =
        twelve.a.witnesses().stream()
            .limit(4)
            .map(twelve.world.cluster::server)
            .toArray(SimServer[]::new);
    SimServer newcomer = twelve.spareBeside(twelve.c, witnesses);
    twelve.partition(List.of(twelve.c));
    List.of(witnesses).forEach(witness -> twelve.cut(twelve.a, witness));
    twelve.join(newcomer, twelve.c);
    assertThat(twelve.awaitInSync(newcomer, 2_000)).isFalse();
    twelve.a.crash(false);
    twelve.a.start();
    assertThat(twelve.awaitInSync(newcomer, 3_000)).isFalse();

    twelve.mend(twelve.a, witnesses[0]);

    assertThat(twelve.awaitInSync(newcomer, 5_000)).isTrue();
  }

  /// Neither the newcomer nor the witnesses have heard of the disk that ran in the place of `a`.
  @Test
  void aDiskThatIsPutBackDoesNotRelyOnANewcomerThatItNeverSawComplete() {
    List<SimServer> unaware = List.of(besideA, besideB, besideC);
    scene.join(besideC, c);
    DurableState original = a.durableState().copy();
    scene.world.cluster.placementStore.setDown(true);
    scene.partition(unaware);
    scene.restartWith(a, new DurableState());
    assertThat(scene.awaitInSync(a, 5_000)).isTrue();
    scene.partition();
    unaware.forEach(other -> scene.cut(a, other));
    assertThat(scene.awaitInSync(besideC, 5_000)).isTrue();
    scene.partition(unaware);
    Author author = scene.offer(b, "guilty");
    scene.mend(b, besideA);
    scene.passUntil(() -> scene.isSaved(author));

    a.crash(true);
    scene.partition(List.of(b, c));
    scene.restartWith(a, original.markedAsRebooted());
    scene.pass(5_000);

    assertThat(scene.read(besideC)).isEqualTo(NOT_NOW);
  }

  @Test
  void aHomeThatLeftTwoMovesAgoDeletesItsCopyWithoutItsWitnessesOrTheLastToLeave() {
    var twelve = new ScriptedCluster(12, 1);
    Author author = twelve.offer(twelve.c, "guilty");
    twelve.passUntil(() -> twelve.isSaved(author));
    SimServer[] witnesses =
        twelve.c.witnesses().stream()
            .limit(4)
            .map(twelve.world.cluster::server)
            .toArray(SimServer[]::new);
    twelve.partition(List.of(twelve.c));
    for (SimServer leaving : List.of(twelve.c, twelve.b)) {
      SimServer newcomer = twelve.spareBeside(leaving, witnesses);
      twelve.world.cluster.assign(ScriptedWorld.SHARDS.of(STORY), newcomer.member);
      twelve.join(newcomer, leaving);
      assertThat(twelve.awaitInSync(newcomer, 5_000)).isTrue();
    }

    twelve.b.crash(true);
    List.of(witnesses).forEach(witness -> witness.crash(true));
    twelve.partition();
    twelve.pass(5_000);

    assertThat(twelve.isOnDisk(twelve.c, author)).isFalse();
  }

  /// An isolated node takes few edits, so each of these writes is another shard's placement.
  private static void writeUntil(ScriptedCluster isolated, int writes) {
    Node node = nodeOf(isolated.a);
    Placement other =
        node.shards().stream()
            .filter(it -> !it.stored())
            .map(ShardStatus::placement)
            .findFirst()
            .orElseThrow();
    while (node.meter(Meter.DISK_WRITES_TOTAL) < writes) {
      other = other.renumber();
      node.learn(other);
      isolated.pass(1);
    }
  }

  private void saveWithoutB() {
    scene.partition(List.of(b));
    Author author = scene.offer(a, "guilty");
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();
    scene.partition();
  }

  private void saveUnseenByBesideBAndStop() {
    scene.partition(List.of(b), List.of(besideB));
    scene.cut(a, besideA);
    Author author = scene.offer(a, "guilty");
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();
    List.of(a, c).forEach(home -> home.crash(true));
    scene.pass(3_000);
    scene.partition();
  }

  private void assertWaitsForC() {
    scene.pass(10_000);
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);

    c.start();
    scene.pass(5_000);
    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  private void assertReadsAndSavesWithinFiveSeconds() {
    scene.pass(4_000);
    Author author = scene.offer(b, "!");
    scene.pass(1_000);
    assertThat(scene.isSaved(author)).isTrue();
    assertThat(scene.read(b)).contains("guilty");
  }
}
