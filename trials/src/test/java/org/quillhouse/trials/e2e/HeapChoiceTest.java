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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void spareMemoryLeavesTheLimitsOnOneTextAsTheyAre() {
    assertThat(optionsFor(2, 20_000, ""))
        .contains("-Xmx1536m", "-XX:MaxNewSize=256m", "-Dquillhouse.limitsMegabytes=512");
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
        .doesNotContain("-Xmx", "limitsMegabytes");
  }

  @Test
  void anOperatorsHeapCountsHoweverItIsSpelled() {
    assertThat(optionsFor(2, 20_000, "-XX:MaxHeapSize=600m")).isEmpty();
    assertThat(optionsFor(2, 20_000, "-Xmx1258291200"))
        .contains("-XX:InitialHeapSize=1200m")
        .doesNotContain("-Xmx");
  }

  @ParameterizedTest
  @CsvSource({
    "0::/, memory.max",
    "0::/system.slice/quillhouse@n1.service, system.slice/quillhouse@n1.service/memory.max",
    "0::/system.slice/quillhouse@n1.service, system.slice/memory.max",
    "4:memory:/docker/f00d, memory/memory.limit_in_bytes",
    "'4:cpu,memory:/pods/a/b', memory/pods/a/memory.limit_in_bytes"
  })
  void theLimitOfAnyGroupAroundTheNodeIsFound(String group, String file) throws IOException {
    write("proc/self/cgroup", "9:name=systemd:/other\n" + group);
    write("sys/fs/cgroup/other/memory.max", "1048576");
    write("sys/fs/cgroup/memory.max", "max");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
    assertThat(run("", "container_limit '" + dir + "'")).isEmpty();

    write("sys/fs/cgroup/" + file, String.valueOf(640 << 20));

    assertThat(run("", "container_limit '" + dir + "'")).isEqualTo("640");
  }

  @ParameterizedTest
  @CsvSource({"1, 640, -Xmx384m", "1, 750, -Xmx450m", "1, 900, ''", "3, 4096, ''"})
  void nodesFitTheirContainer(int nodes, int limit, String options) {
    String choose = "choose_heap $(resident_share %d %d) %d".formatted(nodes, limit, limit);
    assertThat(run("", choose + "; echo ${options[*]}")).isEqualTo(options);
  }

  private void write(String file, String line) throws IOException {
    Files.createDirectories(dir.resolve(file).getParent());
    Files.writeString(dir.resolve(file), line + "\n");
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
