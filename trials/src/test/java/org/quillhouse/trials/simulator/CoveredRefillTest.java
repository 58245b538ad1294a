package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R19 on three nodes, which have no witnesses. Only `a` and `b` have the verdict when `b` loses
/// its disk. Its refill gets nowhere at first, as if the shard were large.
class CoveredRefillTest {
  private static final int SHARD = ScriptedWorld.SHARDS.of(STORY);

  private final ScriptedCluster scene = new ScriptedCluster(3, 1);
  private final SimServer a = scene.a;
  private final SimServer b = scene.b;
  private final SimServer c = scene.c;
  private final DurableState snapshotOfA = a.durableState().copy();

  @Test
  void aHomeThatRebootsDuringARefillNeedsNoOperator() {
    beginSlowRefill();
    awaitCover();

    scene.reboot(List.of(a));
    b.crash(false);
    b.start();

    assertThat(scene.awaitInSync(a, 5_000)).isTrue();
    assertThat(scene.read(c)).isEqualTo("guilty");
    assertThat(scene.awaitInSync(b, 5_000)).isTrue();
  }

  @Test
  void theCoverOutlastsAPowerCutAndASnapshotThenLosesNothing() {
    beginSlowRefill();
    awaitCover();

    scene.reboot(List.of(b, c));
    restoreSnapshotThatNobodyDetects();

    assertThat(scene.awaitInSync(b, 5_000)).isTrue();
    assertThat(scene.read(b)).isEqualTo("guilty");
  }

  @Test
  void aRefillIsNotCoveredWhileOneHomeLacksWhatTheOtherHas() {
    c.readsHang = true;
    beginSlowRefill();
    scene.pass(3_000);

    b.readsHang = false;
    c.readsHang = false;
    scene.reboot(List.of(b, c));
    restoreSnapshotThatNobodyDetects();
    scene.pass(5_000);

    assertThat(scene.read(c)).isEqualTo(NOT_NOW);
  }

  @Test
  void norIsOneThatMeetsItsSourcesOnlyInTurn() {
    refillFromOneSourceAtATime();

    scene.reboot(List.of(a, b, c));
    scene.pass(10_000);

    assertThat(scene.read(c)).isEqualTo(NOT_NOW);
  }

  @Test
  void butTwoSecondsWithBothAreEnough() {
    refillFromOneSourceAtATime();
    a.start();
    scene.pass(2_000);

    scene.reboot(List.of(a, b, c));
    scene.pass(5_000);

    assertThat(scene.read(c)).isEqualTo("guilty");
  }

  private void refillFromOneSourceAtATime() {
    beginSlowRefill();
    c.crash(false);
    b.readsHang = false;
    scene.pass(5_000);
    a.crash(false);
    c.start();
    scene.pass(5_000);
  }

  private void awaitCover() {
    scene.passUntil(() -> b.durableState().has(DiskLayout.fact(Fact.COVERED, SHARD)));
    assertThat(b.facts().isComplete(SHARD)).isFalse();
    b.readsHang = false;
  }

  private void restoreSnapshotThatNobodyDetects() {
    var memory = new Disk.Delete(DiskLayout.fact(Fact.PEER_PROGRESS, a.name()));
    List.of(b, c).forEach(home -> home.durableState().apply(List.of(memory)));
    scene.restartWith(a, snapshotOfA.markedAsRebooted());
  }

  private void beginSlowRefill() {
    scene.partition(List.of(c));
    Author author = scene.offer(a, "guilty");
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();
    scene.restartWith(b, new DurableState());
    scene.partition();
    scene.passUntil(() -> b.node().isPresent());
    b.readsHang = true;
  }
}
