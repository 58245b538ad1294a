package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.Launcher;

/// The heap that `release/heap.sh` chooses.
final class HeapChoiceTest {
  @TempDir Path dir;

  @Test
  void nodesAreCountedByHostAndAllOfLoopbackIsOneHost() throws IOException {
    assertThat(nodesOnAHost(30, i -> "http://127.0.0." + (i + 1) + ":7400")).isEqualTo("30");
    assertThat(nodesOnAHost(30, i -> "https://n" + i + ".example:7400")).isEqualTo("1");
    assertThat(nodesOnAHost(12, i -> "https://[fd00::" + i % 3 + "]:" + (7400 + i))).isEqualTo("4");
    assertThat(run("", "nodes_on_a_host --help")).isEqualTo("1");
  }

  @Test
  void thirtyNodesOnAnyMachineKeepTheSmallHeap() {
    assertThat(run("", "choose_heap $(resident_share 30); echo ${options[*]}")).isEmpty();
  }

  @Test
  void spareMemoryIsRoomForGarbageAndLeavesTheLimitsAsTheyAre() {
    assertThat(optionsFor(2, 20_000, ""))
        .contains("-Xmx1536m", "-XX:MaxNewSize=256m", "-Dquillhouse.budgetMegabytes=512");
    assertThat(optionsFor(2, 1_400, "")).contains("-Xmx1100m");
  }

  @Test
  void aNodeWithOneProcessorHasASmallerYoungGeneration() {
    assertThat(optionsFor(1, 20_000, "")).contains("-Xmx1536m", "-XX:MaxNewSize=128m");
  }

  @Test
  void anOperatorsHeapIsLeftAloneAndAllCountsForTheLimits() {
    assertThat(optionsFor(2, 20_000, "-Xmx4g -Xmx200m")).isEmpty();
    assertThat(optionsFor(2, 600, "-Xmx4g"))
        .contains("-XX:MaxNewSize=256m")
        .doesNotContain("-Xmx", "budgetMegabytes");
  }

  private String nodesOnAHost(int nodes, IntFunction<String> url) throws IOException {
    String members =
        IntStream.range(0, nodes)
            .mapToObj(i -> "{\"url\" : \"" + url.apply(i) + "\"}")
            .collect(Collectors.joining(",\n"));
    Path config = dir.resolve("node.json");
    Files.writeString(config, "{\"members\":[%s], \"founders\":[%s]}".formatted(members, members));
    return run("", "nodes_on_a_host '" + config + "'");
  }

  private static String optionsFor(int processors, int megabytes, String own) {
    return run(
        own,
        "nproc() { echo %d; }; choose_heap %d; echo ${options[*]}"
            .formatted(processors, megabytes));
  }

  private static String run(String own, String script) {
    var bash =
        new ProcessBuilder(
            List.of(
                "bash",
                "-c",
                "set -eo pipefail; options=(); source \"$0\"; " + script,
                Launcher.root().resolve("release/heap.sh").toString()));
    bash.environment().put("QUILLHOUSE_JAVA_OPTS", own);
    return Launcher.run(bash).orThrow().strip();
  }
}
