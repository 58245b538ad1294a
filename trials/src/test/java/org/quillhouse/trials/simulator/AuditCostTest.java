package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.simulator.actors.SimServer;

/// Every open of a story adds a line to its audit, so that must cost little.
class AuditCostTest {
  private static final String AUDIT = Names.auditOf(ScriptedCluster.STORY);

  private final ScriptedCluster scene = new ScriptedCluster(6, 1);

  @Test
  void aHomesLineWakesNoOtherHome() {
    save(scene.a, "ana opened it", 100);
    scene.pass(5_000);

    assertThat(sumOf(Meter.PASSIVE_HOME_WAKES_TOTAL)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theAuditSoonLeavesEveryNodeAndKeepsItsLines(boolean isWrittenOnAHome) {
    SimServer writer = isWrittenOnAHome ? scene.a : scene.spareBeside(scene.a);
    for (String line : List.of("ana opened it", "ben opened it")) {
      save(writer, line, 100);
      scene.pass(5_000);

      assertThat(sumOf(Meter.STORIES_LOADED)).isZero();
    }
    assertThat(linesOn(scene.b)).containsExactlyInAnyOrder("ana opened it", "ben opened it");
  }

  @Test
  void aLineIsSavedAsSoonWithAHomeDown() {
    scene.c.crash(false);
    scene.pass(3_000);

    save(scene.a, "ana opened it", 100);
  }

  private void save(SimServer server, String line, int withinMillis) {
    var answers = new ArrayList<Boolean>();
    ScriptedCluster.nodeOf(server).statements().append(AUDIT, line, answers::add);
    scene.pass(withinMillis);
    assertThat(answers).containsExactly(true);
  }

  private List<String> linesOn(SimServer server) {
    var lines = new ArrayList<String>();
    ScriptedCluster.nodeOf(server)
        .statements()
        .read(
            AUDIT,
            result -> {
              if (result instanceof ReadResult.Found<List<Edit.SignOff>>(var found)) {
                found.forEach(it -> lines.add(it.statement()));
              }
            });
    scene.pass(1_000);
    return lines;
  }

  private long sumOf(Meter meter) {
    return scene.world.cluster.servers().stream()
        .mapToLong(it -> ScriptedCluster.nodeOf(it).meter(meter))
        .sum();
  }
}
