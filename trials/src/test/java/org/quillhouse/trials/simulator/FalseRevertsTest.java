package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R16. `a` is dead, so the story stops if `b` or `c` takes itself for reverted. Neither has missed
/// any time that the other has not.
class FalseRevertsTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final ScriptedCluster scene = new ScriptedCluster(6, 1);
  private final SimServer a = scene.a;
  private final SimServer b = scene.b;
  private final SimServer c = scene.c;

  /// No home of the story.
  private final SimServer other = scene.spareBeside(c);

  FalseRevertsTest() {
    scene.offer(a, "guilty");
    scene.pass(2_000);
    scene.hangUp();
    a.crash(true);
  }

  /// As a container does, on a host that has been up for longer and whose time is two seconds fast.
  @Test
  void aNodeThatReturnsEmptyOnAnotherMachineIsRefilled() {
    a.host.boot++;
    a.host.stoodStillMillis -= HOUR_MILLIS;
    a.host.clockErrorMillis += 2_000;

    scene.restartWith(a, new DurableState());

    assertThat(scene.awaitInSync(a, 5_000)).isTrue();
    assertThatTheStoryGoesOn();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1_500, 3_500, 30_000})
  void pausedProcessesAndTheirQueuedPings(int millis) {
    for (SimServer paused : List.of(b, c, other)) {
      paused.process().orElseThrow().pause();
      scene.pass(millis);
      paused.process().orElseThrow().resume();
      scene.pass(1_100);
    }

    assertThatTheStoryGoesOn();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_500, 3_500, 30_000})
  void pingsOrAnswersThatAreHeldUp(int millis) {
    scene.mute(b, c);
    scene.pass(millis);
    scene.partition();
    scene.mute(c, b);
    scene.pass(millis);
    scene.partition();

    assertThatTheStoryGoesOn();
  }

  @Test
  void theTimeOfDayJumpsBackAndForthWhileNodesRestart() {
    for (long jump : List.of(-HOUR_MILLIS, 2 * HOUR_MILLIS, -HOUR_MILLIS)) {
      b.host.clockErrorMillis += jump;
      scene.pass(2_000);
      c.crash(false);
      other.host.clockErrorMillis -= jump;
      c.start();
      scene.pass(2_000);
    }

    assertThatTheStoryGoesOn();
  }

  @Test
  void anotherMachineIsSuspendedAndThenGivenTheTime() {
    suspend(List.of(other));
    scene.pass(3_000);
    other.host.clockErrorMillis += 10_000;

    assertThatTheStoryGoesOn();
  }

  @Test
  void allMachinesAreSuspendedTogether() {
    List<SimServer> running = scene.world.cluster.servers().stream().filter(it -> it != a).toList();
    suspend(running);
    running.forEach(server -> server.host.clockErrorMillis += 10_000);

    assertThatTheStoryGoesOn();
  }

  /// NTP corrects a clock's frequency by at most one part in 2,000, and two may err in opposite
  /// ways.
  @Test
  void clocksDriftApartForAnHourWhileTheyAreCutOff() {
    scene.partition(List.of(other));
    scene.pass(5_000);
    other.crash(false);
    scene.world.cluster.servers().forEach(server -> runFast(server, HOUR_MILLIS));
    runFast(other, 3_600);
    scene.partition();
    other.start();

    assertThatTheStoryGoesOn();
  }

  /// By default, chrony corrects a wrong time by running the system's clocks up to a twelfth
  /// faster. `MachineClockTest` shows that the one by which nodes detect a revert is not among
  /// them.
  @Test
  void aClockIsSlewedBySecondsWhileItsMachineIsCutOff() {
    scene.partition(List.of(other));
    for (int i = 0; i < 30; i++) {
      scene.pass(1_000);
      other.host.clockErrorMillis += 80;
    }
    scene.partition();

    assertThatTheStoryGoesOn();
  }

  private void suspend(List<SimServer> servers) {
    servers.forEach(server -> server.process().orElseThrow().pause());
    scene.pass(10_000);
    for (SimServer server : servers) {
      runFast(server, -10_000);
      server.process().orElseThrow().resume();
    }
  }

  private static void runFast(SimServer server, long gainedMillis) {
    server.host.stoodStillMillis -= gainedMillis;
    server.host.clockErrorMillis += gainedMillis;
  }

  private void assertThatTheStoryGoesOn() {
    scene.pass(5_000);
    assertThat(scene.read(b)).as("it is still waiting").isNotEqualTo(NOT_NOW).isEqualTo("guilty");
  }
}
