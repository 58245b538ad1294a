package org.quillhouse.trials.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.bench.harness.HardwareBaseline;
import org.quillhouse.trials.bench.load.NodeWaits;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.load.RunRecording;

class NodeWaitsTest {
  private static final int KEYS = 200;
  private static final RunRecording.Writer ANA = new RunRecording.Writer("hot", "ana");

  @Test
  void aSlowSaveIsChargedToTheTypistsNodeAndASlowSightToTheLastWatchers() {
    long[] saved = times(1_500);
    int[] savedOn = nodes(0);
    saved[7] = 90_000;
    savedOn[7] = 1;
    long[] farSeen = times(1_600);
    farSeen[9] = 70_000;
    var typed =
        new RunRecording.Typed(ANA, true, times(1_000), times(1_000), saved, savedOn, new long[0]);
    var run =
        new RunLatencies(
            List.of(part(List.of(typed), times(1_700), 1), part(List.of(), farSeen, 2)),
            0,
            1,
            HardwareBaseline.of(List.of()),
            List.of());

    assertThat(NodeWaits.of(run, List.of("a", "b", "c")))
        .extracting(
            NodeWaits::keys, NodeWaits::slowestSaves, NodeWaits::seenLast, NodeWaits::slowestSeen)
        .containsExactly(tuple(199L, 0L, 0L, 0L), tuple(1L, 1L, 199L, 0L), tuple(0L, 0L, 1L, 1L));
  }

  private static RunRecording part(List<RunRecording.Typed> typed, long[] seen, int node) {
    return new RunRecording(
        typed, List.of(new RunRecording.Seen(ANA, seen, nodes(node))), List.of(), 0, 0, 0, 0);
  }

  private static long[] times(long micros) {
    long[] times = new long[KEYS];
    Arrays.fill(times, micros);
    return times;
  }

  private static int[] nodes(int node) {
    int[] nodes = new int[KEYS];
    Arrays.fill(nodes, node);
    return nodes;
  }
}
