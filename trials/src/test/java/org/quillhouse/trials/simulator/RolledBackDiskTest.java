package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimCluster;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;

/// R11. Two homes save an edit while the third is down. Both die, and one's disk is rolled back,
/// which six other nodes could tell it.
class RolledBackDiskTest {
  private static final String STORY = "budget";

  private final EventQueue time = new EventQueue(null);
  private final World world = ScriptedWorld.calm(STORY, time);
  private final SimCluster cluster = world.cluster;
  private SimServer rolledBack;
  private SimServer behind;
  private SimServer witness;

  @BeforeEach
  void rollBackOneOfTwoWitnesses() {
    Simulation.silenceLogs();
    cluster.found(true);
    List<SimServer> homes =
        cluster.placementOf(STORY).names().stream().map(cluster::server).toList();
    rolledBack = homes.get(0);
    behind = homes.get(1);
    witness = homes.get(2);
    time.runFor(2 * EventQueue.SECOND);
    DurableState backup = rolledBack.durableState().copy();
    behind.crash(true);
    new HostileClient(world).equivocate(STORY, rolledBack, new Author("forger", 1), "stop press");
    time.runFor(EventQueue.SECOND);
    witness.crash(true);
    rolledBack.crash(true);
    rolledBack.replaceDisk(backup);
  }

  static IntStream moments() {
    return IntStream.range(0, 40).map(step -> 200 * step);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aRollbackIsDetectedThoughTheFirstStartIsCutShort(int livesMicros) {
    rolledBack.start();
    time.runFor(livesMicros);
    rolledBack.crash(true);

    rolledBack.start();
    behind.start();
    time.runFor(3 * EventQueue.SECOND);

    var answers = new ArrayList<ReadResult<List<byte[]>>>();
    behind.read(STORY, answers::add);
    time.runFor(5 * EventQueue.SECOND);
    assertThat(answers).containsExactly(new ReadResult.NotNow<>());
  }

  @Test
  void onceItIsRefilledNoLatecomerHasItRefilledAgain() {
    SimServer latecomer =
        cluster.servers().stream().filter(it -> it.node().isPresent()).findFirst().orElseThrow();
    latecomer.crash(true);
    List.of(rolledBack, behind, witness).forEach(SimServer::start);
    time.runFor(3 * EventQueue.SECOND);
    rolledBack.crash(true);

    rolledBack.start();
    latecomer.start();
    time.runFor(3 * EventQueue.SECOND);

    assertThat(rolledBack.node().orElseThrow().meter(Meter.OLD_DISKS_TOTAL)).isZero();
  }
}
