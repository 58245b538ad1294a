package org.quillhouse.trials.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.bench.harness.BenchReport.Row;
import org.quillhouse.trials.bench.harness.Measurements.Figure;
import org.quillhouse.trials.cluster.Launcher;
import tools.jackson.databind.json.JsonMapper;

final class PerformancePageTest {
  private static final Path TEMPLATE =
      Launcher.root().resolve("trials/results/performance.template");

  @TempDir Path results;

  @Test
  void thePageSaysWhatTheCommittedResultsSay() throws IOException {
    PerformancePage.generate(Launcher.root().resolve("trials/results"))
        .forEach((path, content) ->
            assertThat(Launcher.root().resolve("docs").resolve(path))
                .as("%s is out of date: run ./quillhouse bench page", path)
                .content()
                .isEqualTo(content));
  }

  @Test
  void eachLoadThatHocuspocusRanHasATargetThatALossToItWouldMiss() throws IOException {
    assertThat(machinesBySeries().keySet())
        .filteredOn(it -> it.startsWith("hocuspocus-"))
        .isNotEmpty()
        .map(it -> it.substring("hocuspocus-".length()))
        .allSatisfy(load ->
            assertThat(TEMPLATE)
                .content()
                .containsPattern(
                    "; %1$s (.*p99; 0[.]\\d+|.*laptops.*; [1-9][.\\d]*) x hocuspocus-%1$s "
                        .formatted(load)));
  }

  @Test
  void thePageNamesTheMachinesAndSaysWhichRunsHadTls() throws IOException {
    assertThat(TEMPLATE)
        .content()
        .contains("machine of 32 cores unless a row says otherwise", "have no TLS");
    machinesBySeries()
        .forEach((series, machines) -> {
          if (!machines.startsWith("one machine of 32 cores")) {
            assertThat(TEMPLATE)
                .content()
                .containsPattern("[{]row [^;\n]* machines\\b.* " + series + " ");
          }
        });
  }

  @Test
  void aRowHasTheMedianTheWorstAndTheLastRelease() throws IOException {
    write("current/hot-1.json", "abc", Map.of("tally: seen p99", 19, "scattered: seen p99", 3));
    write("current/hot-2.json", "abc", Map.of("tally: seen p99", 3, "scattered: seen p99", 31));
    write("current/hot-3.json", "abc", Map.of("tally: seen p99", 24));
    write("release/hot-1.json", "def", Map.of("tally: seen p99", 12));

    assertThat(page("{{row Seen; hot .*seen p99}}\n{{commits}}"))
        .contains("| Seen | 20 | 24 | 31 | 3 | 12 | **missed** |")
        .contains("Measured at abc (`hot`).");
  }

  @Test
  void aTargetOrARatioCanFollowAnotherSeries() throws IOException {
    write("current/hot-1.json", "abc", Map.of("seen p99", 30));
    write("current/rival-1.json", "4.8", Map.of("seen p99", 90));

    assertThat(
            page(
                """
                {{row Seen; hot seen p99; 0.5 x rival seen p99}}
                {{row Times; rival seen p99 / hot seen p99; 4}}
                {{row Absent; desk seen p99; 60}}
                """))
        .contains("| Seen | 45 | 30 | 30 | 1 |  | met |")
        .contains("| Times | 4 | 3 | 3 | 1 |  | **missed** |")
        .contains("| Absent | 60 |  |  |  |  | not measured |");
  }

  @Test
  void aRunWithALateGeneratorIsLeftOutAndMeetsNothing() throws IOException {
    write("current/hot-1.json", "abc", Map.of("seen p99", 7, "generator's lateness p99", 21));
    assertThat(page("{{row Seen; hot seen p99}}")).contains("| (7) | (7) | 0 of 1 |  | void |");

    write("current/hot-2.json", "abc", Map.of("seen p99", 9, "generator's lateness p99", 1));
    assertThat(page("{{row Seen; hot seen p99}}")).contains("| 9 | 9 | 1 of 2 |  | met |");
  }

  @Test
  void aMissIsShownThoughNoRowAsksForIt() throws IOException {
    write("current/hot-1.json", "abc", Map.of("seen p99", 21, "saved p99", 22, "saved p50", 2));

    assertThat(page("{{row Seen; hot seen p99}}\n{{misses}}"))
        .contains("| `hot`, saved p99, ms | 20 | 22 |")
        .doesNotContain("`hot`, seen p99", "p50");
  }

  @Test
  void runsOfTwoCommitsAreNotMixed() throws IOException {
    write("current/hot-1.json", "abc", Map.of("seen p99", 19));
    write("current/hot-2.json", "def", Map.of("seen p99", 9));

    assertThatThrownBy(() -> page("")).hasMessageContaining("runs of hot differ");
  }

  @Test
  void aCurrentResultCannotBeLeftOffThePage() throws IOException {
    write("current/desk-1.json", "abc", Map.of("seen p99", 99));

    assertThatThrownBy(() -> page("{{row Seen; hot seen p99}}")).hasMessage("no table shows desk");
  }

  private static Map<String, String> machinesBySeries() throws IOException {
    try (var runs = Files.list(TEMPLATE.resolveSibling("current"))) {
      return runs.collect(
          Collectors.toMap(
              it -> it.getFileName().toString().replaceFirst("-\\d+[.]json$", ""),
              it -> JsonMapper.shared().readTree(it).at("/setup/machines").asString(),
              (first, _) -> first));
    }
  }

  private String page(String template) throws IOException {
    Files.writeString(results.resolve("performance.template"), template);
    return PerformancePage.generate(results).getOrDefault("performance.md", "");
  }

  /// Every figure has a target of 20 ms.
  private void write(String path, String commit, Map<String, Integer> millis) throws IOException {
    List<Row> rows =
        millis.entrySet().stream()
            .map(it -> Row.of(List.of(new Figure(it.getKey(), "ms", it.getValue(), false, 20.0))))
            .toList();
    Files.createDirectories(results.resolve(path).getParent());
    JsonMapper.shared()
        .writeValue(
            results.resolve(path), Map.of("setup", Map.of("commit", commit), "figures", rows));
  }
}
