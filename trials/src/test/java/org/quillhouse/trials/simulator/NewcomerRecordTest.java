package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;
import static org.quillhouse.trials.simulator.ScriptedWorld.SHARDS;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.protocol.NewcomerStage;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.ScriptedCluster.Rules;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R13. `d` takes the place of `c`. What it may have done decides when the shard may go on without
/// its disk, and `StalledShardTest` has the cases in which it has done nothing.
@ParameterizedClass(name = "{0}")
@EnumSource(Rules.class)
class NewcomerRecordTest {
  private static final int SHARD = SHARDS.of(STORY);

  /// A story that no source can give, so that a newcomer is never complete while they list it.
  private static final String NEIGHBOUR =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> "story-" + i)
          .filter(id -> SHARDS.of(id) == SHARD)
          .findFirst()
          .orElseThrow();

  private final Rules rules;
  private final ScriptedCluster scene;
  private final SimServer a;
  private final SimServer b;
  private final SimServer c;
  private final SimServer d;

  NewcomerRecordTest(Rules rules) {
    this.rules = rules;
    scene = new ScriptedCluster(6, 1, rules);
    a = scene.a;
    b = scene.b;
    c = scene.c;
    d = scene.spareBeside(c);
  }

  @Test
  void aWipedNewcomerThatHadVotedDoesNotCopyFromTheHomeThatItReplaces() {
    joinAndVote();
    saveOnlyOnBAndD();
    scene.world.oracle.onTwoDisksLost();
    List.of(b, d).forEach(home -> scene.restartWith(home, new DurableState()));
    List.of(a, c).forEach(SimServer::start);
    scene.pass(10_000);

    assertThat(scene.read(a)).isEqualTo(NOT_NOW);
  }

  @Test
  void aSlotIsNotTakenBackFromADeadNewcomerThatHadVoted() {
    joinAndVote();
    saveOnlyOnBAndD();
    List.of(a, c).forEach(SimServer::start);

    for (int i = 0; i < 50; i++) {
      scene.pass(200);
      nodeOf(c).proposeJoin(SHARD, d.name(), 0);
    }

    assertThat(scene.read(a)).isEqualTo(NOT_NOW);
  }

  /// `d` has caught up with `c`, and does not notice that it has been cut off from it. `a` helps
  /// `c` to take the slot back, saves a verdict with it, and loses its disk. If the empty disk's
  /// record completed `d`, then `b` and `d` would answer without the verdict.
  @Test
  void anEmptyDiskDoesNotStandInForASourceThatHasTakenItsSlotBack() {
    ScriptedCluster scene = new ScriptedCluster(6, 1, rules.withoutWitnesses());
    SimServer a = scene.a;
    SimServer b = scene.b;
    SimServer c = scene.c;
    SimServer d = scene.spareBeside(c);
    scene.partition(List.of(scene.spareBeside(a), scene.spareBeside(b)));
    List.of(a, c).forEach(home -> scene.cut(home, b));
    scene.join(d, c);
    List.of(a, b).forEach(home -> scene.cut(home, d));
    scene.pass(1_200);
    Placement second = scene.granted();
    scene.cut(c, d);
    scene.mend(b, d);
    scene.join(c, d);
    assertThat(scene.awaitInSync(c, 2_000)).isTrue();
    Author author = scene.offer(c, "guilty");
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();
    assertThat(scene.recordedStage(b)).isEqualTo(NewcomerStage.COMPLETE);

    scene.partition(List.of(a, b, d));
    a.crash(false);
    scene.restartWith(a, new DurableState());
    scene.pass(5_000);

    assertThat(nodeOf(d).placementOf(STORY)).isEqualTo(second);
    assertThat(scene.read(b)).isEqualTo(NOT_NOW);
    scene.partition();
    scene.pass(5_000);
    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  @Test
  void afterABlackoutANewcomerThatHadVotedNeedsNoOperator() {
    joinAndVote();
    saveOnlyOnBAndD();

    List.of(a, b, c, d).forEach(this::reboot);
    scene.pass(5_000);

    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  @ParameterizedTest(name = "the snapshot is of the newcomer: {0}")
  @ValueSource(booleans = {false, true})
  void afterABlackoutThreeDisksWaitForTheFourthSinceOneMayBeASnapshot(boolean isNewcomer) {
    joinAndVote();
    SimServer restored = isNewcomer ? d : b;
    DurableState snapshot = restored.durableState().copy();
    removeNeighbour(snapshot);
    saveOnlyOnBAndD();
    restored.replaceDisk(snapshot);

    List.of(a, c, restored).forEach(this::reboot);
    scene.pass(5_000);

    assertThat(scene.read(a)).isEqualTo(NOT_NOW);
  }

  @Test
  void aRebootedNewcomerThatHadVotedNeedsTheOperatorsWordIfAnotherDiskIsLost() {
    joinAndVote();
    saveOnlyOnBAndD();
    scene.restartWith(b, new DurableState());
    List.of(a, c).forEach(SimServer::start);
    reboot(d);
    scene.pass(5_000);
    assertThat(scene.read(a)).isEqualTo(NOT_NOW);
    assertThat(nodeOf(d).shards().get(SHARD).copied()).isTrue();

    nodeOf(d).trustCopy();
    scene.pass(5_000);

    assertThat(scene.read(a)).isEqualTo("guilty");
  }

  /// Once it has been complete, `c` may have pledges and quarantines that its slot went without.
  @Test
  void aSnapshotOfANewcomerThatWasCompleteSinceIsNoNewcomer() {
    scene.partition(List.of(scene.spareBeside(a), scene.spareBeside(b)));
    scene.pass(1_000);
    scene.join(d, c);
    DurableState snapshot = d.durableState().copy();
    scene.cut(c, d);
    assertThat(scene.awaitInSync(d, 5_000)).isTrue();
    scene.world.cluster.servers().forEach(server -> server.crash(true));
    scene.partition();
    d.replaceDisk(snapshot);

    List.of(a, b, c, d).forEach(this::reboot);

    assertThat(scene.awaitInSync(d, 10_000)).isFalse();
  }

  /// If it did, and were replaced, its successor would need its pledges, which may be stale (R5).
  @Test
  void anUncleanNewcomerCastsNoVoteUntilItIsComplete() {
    rejoinWithoutHavingDeleted(true);
    scene.read(c);
    scene.partition(List.of(a, c));

    Author author = scene.offer(a, "guilty");
    scene.pass(5_000);

    assertThat(nodeOf(c).shards().get(SHARD).fit()).isFalse();
    assertThat(scene.isSaved(author)).isFalse();
  }

  @Test
  void aBlackoutWhileANodeRejoinsNeedsNoOperator() {
    blackOutWhileCRejoins(List.of());

    assertThat(scene.read(a)).isEqualTo("Verdict: ");
  }

  @Test
  void aBlackoutWhileANodeRejoinsNeedsNoOperatorThoughTheWitnessesStayDown() {
    blackOutWhileCRejoins(List.of(scene.spareBeside(a), scene.spareBeside(b)));

    assertThat(scene.read(a)).isEqualTo("Verdict: ");
    assertThat(List.of(a, b, c)).allMatch(home -> scene.awaitInSync(home, 0));
  }

  /// Only `a` and `c` have the verdict, as pledges. Then `a` forgets it, and `d` loses its disk
  /// before it has voted.
  @Test
  void aSnapshotGetsItsWordsBackFromTheHomeThatANewcomerWithNoVoteReplaces() {
    ScriptedCluster scene = new ScriptedCluster(6, 1, rules.withoutWitnesses());
    SimServer a = scene.a;
    SimServer b = scene.b;
    SimServer c = scene.c;
    SimServer d = scene.spareBeside(c);
    DurableState snapshot = a.durableState().copy();
    scene.join(d, c);
    d.crash(true);
    scene.partition(List.of(a, c));
    Author author = scene.offer(a, "guilty");
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();
    List.of(a, c).forEach(home -> home.crash(true));
    nodeOf(b).learn(scene.granted());
    scene.pass(3_000);
    scene.partition();
    var memory = new Disk.Delete(DiskLayout.fact(DiskLayout.Fact.PEER_PROGRESS, a.name()));
    c.durableState().apply(List.of(memory));

    scene.restartWith(a, snapshot.markedAsRebooted());
    scene.restartWith(d, new DurableState());
    scene.reboot(List.of(b, c));

    // The oracle checks each answer, of which the first is the likeliest to be old.
    for (int millis = 0; millis < 3_000; millis += 20) {
      List.of(a, b).forEach(home -> home.read(STORY, _ -> {}));
      scene.pass(20);
    }
    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  /// Only `c` still knows that `d` has voted, and both disks that had the verdict are lost.
  @Test
  void twoOldHomesDoNotShowThatANewcomerHasNeverVoted() {
    addNeighbour(a, b, c);
    scene.join(d, c);
    scene.cut(a, d);
    List.of(a, b).forEach(home -> nodeOf(home).learn(scene.granted()));
    scene.pass(500);
    DurableState snapshot = b.durableState().copy();
    removeNeighbour(snapshot);
    assertThat(scene.recordedStage(b)).isEqualTo(NewcomerStage.JOINED);
    scene.read(d);
    scene.passUntil(() -> scene.recordedStage(c) == NewcomerStage.VOTING);
    scene.pass(1_000);
    a.crash(true);
    saveOnlyOnBAndD();
    assertThat(scene.recordedStage(a)).isEqualTo(NewcomerStage.JOINED);
    scene.world.oracle.onTwoDisksLost(SHARD);
    b.replaceDisk(snapshot);
    d.replaceDisk(new DurableState());
    var memory = new Disk.Delete(DiskLayout.fact(DiskLayout.Fact.PEER_PROGRESS, b.name()));
    List.of(a, c).forEach(home -> home.durableState().apply(List.of(memory)));
    List.of(scene.spareBeside(a), scene.spareBeside(b)).forEach(it -> it.crash(true));

    List.of(a, b, c, d).forEach(this::reboot);
    scene.pass(5_000);

    assertThat(scene.read(a)).isEqualTo(NOT_NOW);
  }

  @Test
  @KnownBug("it is still waiting")
  void aBlackoutWhileANodeRejoinsNeedsNoOperatorThoughAFellowHomeStaysDown() {
    blackOutWhileCRejoins(List.of(b));

    assertThat(scene.read(a)).as("it is still waiting").isNotEqualTo(NOT_NOW);
  }

  private void blackOutWhileCRejoins(List<SimServer> stayDown) {
    rejoinWithoutHavingDeleted(false);
    c.crash(true);
    List.of(a, b).forEach(home -> nodeOf(home).learn(scene.granted()));
    scene.pass(1_000);
    List.of(a, b).forEach(home -> home.crash(true));

    stayDown.forEach(server -> server.crash(true));
    Stream.of(a, b, c, d).filter(it -> !stayDown.contains(it)).forEach(this::reboot);
    scene.pass(10_000);
  }

  /// `c` asks for its slot back from `d`, which is complete. It has not been able to hand over.
  private void rejoinWithoutHavingDeleted(boolean neverCompletes) {
    scene.offer(a, "Verdict: ");
    scene.pass(2_000);
    scene.cut(c, d);
    scene.join(d, c);
    assertThat(scene.awaitInSync(d, 5_000)).isTrue();
    scene.pass(1_000);
    if (neverCompletes) {
      addNeighbour(a, b, d);
    }
    assertThat(nodeOf(c).shards().get(SHARD).stored()).isTrue();
    d.crash(true);
    scene.pass(2_000);
    scene.join(c, d);
    if (neverCompletes) {
      scene.pass(2_000);
    }
    scene.partition();
  }

  private void joinAndVote() {
    addNeighbour(a, b, c);
    scene.join(d, c);
    scene.pass(1_000);
    assertThat(scene.read(d)).isEmpty();
    scene.pass(1_000);
    assertThat(nodeOf(d).shards().get(SHARD).fit()).isFalse();
  }

  /// Leaves all four down, and no longer keeps `d` from finishing.
  private void saveOnlyOnBAndD() {
    // This one node is a witness of both. It dies with them, so that nobody remembers more.
    List<SimServer> witness = b.witnesses().isEmpty() ? List.of() : List.of(scene.spareBeside(a));
    scene.partition(Stream.concat(Stream.of(b, d), witness.stream()).toList());
    Author author = scene.offer(d, "guilty");
    scene.pass(2_000);
    assertThat(scene.isSaved(author)).isTrue();
    scene.hangUp();
    witness.forEach(server -> server.crash(true));
    for (SimServer home : List.of(a, b, c, d)) {
      home.crash(true);
      removeNeighbour(home.durableState());
    }
    scene.partition();
  }

  private void addNeighbour(SimServer... homes) {
    for (SimServer home : homes) {
      home.crash(false);
      home.durableState()
          .apply(
              List.of(
                  DiskLayout.digest(SHARDS, NEIGHBOUR, 42),
                  DiskLayout.put(brokenKey(), out -> out.writeVarint(5))));
      home.start();
    }
    scene.pass(3_000);
  }

  private static void removeNeighbour(DurableState disk) {
    disk.apply(
        List.of(
            new Disk.Delete(DiskLayout.digestKey(SHARDS, NEIGHBOUR)),
            new Disk.Delete(brokenKey())));
  }

  private static byte[] brokenKey() {
    return DiskLayout.batch(NEIGHBOUR, DiskLayout.Section.PLEDGED, 0);
  }

  private void reboot(SimServer server) {
    server.durableState().markedAsRebooted();
    server.start();
  }
}
