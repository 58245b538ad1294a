package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quillhouse.sync.node.Meter;
import org.quillhouse.sync.node.Reading;
import org.quillhouse.text.Author;

/// R11. Two homes save an edit while the third is down. Both die, and one gets an old disk, which
/// six other nodes could tell it.
class OldDiskTest {
  private static final String STORY = "budget";

  private final Timeline time = new Timeline(null);
  private final World world = Stage.calm(STORY, time);
  private final Cluster cluster = world.cluster;
  private Server rolledBack;
  private Server behind;
  private Server witness;

  @BeforeEach
  void rollBackOneOfTwoWitnesses() {
    Simulation.silenceLogs();
    cluster.found(true);
    List<Server> homes = cluster.placementOf(STORY).names().stream().map(cluster::server).toList();
    rolledBack = homes.get(0);
    behind = homes.get(1);
    witness = homes.get(2);
    time.runFor(2 * Timeline.SECOND);
    Platter backup = rolledBack.platter().copy();
    behind.crash(true);
    new Intruder(world).forge(STORY, rolledBack, new Author("forger", 1), "stop press");
    time.runFor(Timeline.SECOND);
    witness.crash(true);
    rolledBack.crash(true);
    rolledBack.replaceDisk(backup);
  }

  static IntStream moments() {
    return IntStream.range(0, 40).map(step -> 200 * step);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void itIsFoundOutThoughItsFirstStartIsCutShort(int livesMicros) {
    rolledBack.start();
    time.runFor(livesMicros);
    rolledBack.crash(true);

    rolledBack.start();
    behind.start();
    time.runFor(3 * Timeline.SECOND);

    var answers = new ArrayList<Reading<List<byte[]>>>();
    behind.read(STORY, answers::add);
    time.runFor(5 * Timeline.SECOND);
    assertThat(answers).containsExactly(new Reading.NotNow<>());
  }

  @Test
  void onceItIsRefilledNoLatecomerHasItRefilledAgain() {
    Server latecomer =
        cluster.servers().stream().filter(it -> it.node().isPresent()).findFirst().orElseThrow();
    latecomer.crash(true);
    List.of(rolledBack, behind, witness).forEach(Server::start);
    time.runFor(3 * Timeline.SECOND);
    rolledBack.crash(true);

    rolledBack.start();
    latecomer.start();
    time.runFor(3 * Timeline.SECOND);

    assertThat(rolledBack.node().orElseThrow().meter(Meter.OLD_DISKS_TOTAL)).isZero();
  }
}
