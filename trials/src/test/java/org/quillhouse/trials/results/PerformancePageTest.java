package org.quillhouse.trials.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.bench.harness.BenchReport.Row;
import org.quillhouse.trials.bench.harness.Measurements.Figure;
import org.quillhouse.trials.cluster.Launcher;
import tools.jackson.databind.json.JsonMapper;

final class PerformancePageTest {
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
  void aMissAndALossAreShownThoughTheTemplateAsksForNeither() throws IOException {
    write("current/hot-1.json", "abc", "tally: seen p99", 19);
    write("current/hot-2.json", "abc", "tally: seen p99", 31);
    write("current/hot-3.json", "abc", "tally: seen p99", 24);
    write("hocuspocus/hot-1.json", "4.8", "seen p99", 12);

    assertThat(page("{{table hot cores}}"))
        .contains("3 runs of abc with TLS, on a laptop")
        .contains("| tally: seen p99 | ms | 20 | 24 | 31 | 12 | 12 | **missed** |");
  }

  @Test
  void runsOfTwoCommitsAreNotMixed() throws IOException {
    write("current/hot-1.json", "abc", "seen p99", 19);
    write("current/hot-2.json", "def", "seen p99", 9);

    assertThatThrownBy(() -> page("{{table hot}}")).hasMessageContaining("runs of hot differ");
  }

  @Test
  void aCurrentResultCannotBeLeftOffThePage() throws IOException {
    write("current/desk-1.json", "abc", "seen p99", 99);

    assertThatThrownBy(() -> page("{{table hot}}")).hasMessage("no table shows desk");
  }

  private String page(String template) throws IOException {
    Files.writeString(results.resolve("performance.template"), template);
    return PerformancePage.generate(results).getOrDefault("performance.md", "");
  }

  private void write(String path, String commit, String figure, double millis) throws IOException {
    var setup = Map.of("commit", commit, "machines", "a laptop", "tls", true);
    Row row = Row.of(List.of(new Figure(figure, "ms", millis, false, 20.0)));
    Files.createDirectories(results.resolve(path).getParent());
    JsonMapper.shared()
        .writeValue(results.resolve(path), Map.of("setup", setup, "figures", List.of(row)));
  }
}
