package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;

class RetiredFoundersTest {
  private final ScriptedCluster scene = new ScriptedCluster(3, 1);

  @Test
  void retiredFoundersThatStartWithEmptyDisksDoNotFoundASecondCluster() {
    assertNoOldReadWhenTheyStartAgain(List.of(), SimServer::reinstallIfGone);
  }

  @ParameterizedTest
  @ValueSource(longs = {8, 3_000, -8})
  void overAWeekFromInitTheyFoundNoneThoughTheClusterCannotReachThem(long days) {
    assertNoOldReadWhenTheyStartAgain(
        List.of(scene.a, scene.b, scene.c),
        founder -> {
          founder.host.clockErrorMillis = Duration.ofDays(days).toMillis();
          founder.reinstallIfGone();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void foundersThatAreAllInstalledAgainAfterAWeekAnswerNothingUntilAnOperatorRecovers(
      boolean hasFolderOfInit) {
    List<SimServer> founders = scene.world.cluster.servers();
    Author author = scene.offer(scene.a, "guilty");
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();
    founders.forEach(server -> server.crash(true));

    for (SimServer founder : founders) {
      var disk = new DurableState();
      if (hasFolderOfInit) {
        disk.apply(
            DiskLayout.firstCompletions(
                founder.name(),
                ScriptedWorld.SHARDS,
                founders.stream().map(it -> it.member).toList()));
      }
      founder.host.clockErrorMillis = Duration.ofDays(8).toMillis();
      scene.restartWith(founder, disk);
    }

    for (int start = 0; start < 2; start++) {
      scene.pass(10_000);
      assertThat(scene.read(scene.a)).isEqualTo(NOT_NOW);
      assertThat(founders).allMatch(it -> ScriptedCluster.nodeOf(it).isLateFounder());
      scene.reboot(founders);
    }
    scene.pass(5_000);
    scene.recover(founders);
    assertThat(founders).allMatch(it -> scene.awaitInSync(it, 10_000));
  }

  /// Without `has-run` beside their `node.json`, they have a first start's very files and messages.
  @Test
  @KnownBug("the founders of a second cluster")
  void foundersThatAreAllInstalledAgainWithinTheWeekFoundNoSecondCluster() {
    List<SimServer> founders = scene.world.cluster.servers();
    founders.forEach(server -> server.crash(true));

    for (SimServer founder : founders) {
      founder.host.clockErrorMillis = Duration.ofDays(6).toMillis();
      scene.restartWith(founder, new DurableState());
    }

    assertThat(founders)
        .as("the founders of a second cluster")
        .noneMatch(it -> scene.awaitInSync(it, 10_000));
  }

  @Test
  void aFounderThatLosesItsDiskAfterAWeekIsRefilledWithNoOperator() {
    Author author = scene.offer(scene.a, "guilty");
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();

    scene.a.host.clockErrorMillis = Duration.ofDays(8).toMillis();
    scene.restartWith(scene.a, new DurableState());

    assertThat(scene.awaitInSync(scene.a, 5_000)).isTrue();
    assertThat(scene.isOnDisk(scene.a, author)).isTrue();
    assertThat(ScriptedCluster.nodeOf(scene.a).meter(Meter.OLD_DISKS_TOTAL)).isOne();
  }

  @Test
  void threeOfSixFoundersThatLoseTheirDisksBehindACutAnswerNothing() {
    var six = new ScriptedCluster(6, 1);
    List<SimServer> homes = List.of(six.a, six.b, six.c);
    Author author = six.offer(six.a, "guilty");
    six.passUntil(() -> six.isSaved(author));
    six.hangUp();

    six.partition(homes);
    homes.forEach(home -> six.restartWith(home, new DurableState()));
    six.pass(10_000);

    assertThat(six.read(six.a)).isEqualTo(NOT_NOW);
  }

  /// These five cannot tell this from a first start at which the sixth is late.
  @Test
  void fiveOfSixFoundersWithEmptyDisksWaitForTheLast() {
    var six = new ScriptedCluster(6, 1);
    SimServer last = six.spareBeside(six.c);
    List<SimServer> rest = six.world.cluster.servers().stream().filter(it -> it != last).toList();
    Author author = six.offer(six.a, "guilty");
    six.passUntil(() -> six.isSaved(author));
    six.hangUp();

    six.world.cluster.servers().forEach(server -> server.crash(true));
    rest.forEach(server -> six.restartWith(server, new DurableState()));
    six.pass(10_000);

    assertThat(six.read(six.a)).isEqualTo(NOT_NOW);
    assertThat(ScriptedCluster.nodeOf(six.a).awaitedAtFirstStart()).containsExactly(last.name());
  }

  private void assertNoOldReadWhenTheyStartAgain(
      List<SimServer> cutOff, Consumer<SimServer> start) {
    var cluster = scene.world.cluster;
    List<SimServer> founders = cluster.servers();
    Author author = scene.offer(scene.a, "guilty");
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();
    founders.forEach(founder -> cluster.add(founder.member.rack()));
    founders.forEach(cluster::evacuate);
    assertThat(
            scene.world.time.runUntil(
                () -> cluster.unsettledReason().isEmpty(), 60 * EventQueue.SECOND))
        .isTrue();
    founders.forEach(founder -> founder.leaveForGood(false));
    founders.forEach(cluster::forget);
    scene.pass(10_000);

    scene.partition(cutOff);
    // Real ones would have a ZooKeeper of their own.
    cluster.placementStore.setDown(true);
    founders.forEach(start);

    for (int read = 0; read < 10; read++) {
      scene.pass(500);
      assertThat(scene.read(scene.a)).isIn(NOT_NOW, "guilty");
    }
  }
}
