package org.quillhouse.trials.bench;

import java.nio.file.Files;
import java.nio.file.Path;
import org.quillhouse.trials.bench.harness.CoreSplit;
import org.quillhouse.trials.cluster.Launcher;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Runs Hocuspocus with TLS under the load of `bench capacity`, by the kit in `trials/rivals`.
final class HocuspocusKit {
  private final Path kit = Launcher.root().resolve("trials/rivals/servers");
  private final int seconds;

  /// Installs the kit, unless that has been done.
  HocuspocusKit(int seconds) {
    this.seconds = seconds;
    if (!Files.exists(kit.resolve("data/merged-length.json"))) {
      run("npm", "run", "setup");
    }
  }

  CapacitySearch.Attempt attempt(int laptops) {
    JsonNode report =
        JsonMapper.shared()
            .readTree(
                run("node", "run.js", "desk", "" + laptops, "--tls", "--seconds", "" + seconds));
    // The kit prints "Infinity" if over one key in a hundred never came. It saves nothing before it
    // sends.
    JsonNode seen = report.at("/wire/steady/p99");
    return new CapacitySearch.Attempt(
        laptops,
        0,
        seen.isNumber() ? seen.asDouble() : 1000.0 * seconds,
        report.at("/generator/sendLateness/p99").asDouble(),
        report.path("serverCpuPct").asDouble() / 100,
        true);
  }

  private String run(String... command) {
    var process = new ProcessBuilder(command).directory(kit.toFile());
    process.environment().put("CORES", CoreSplit.all());
    return Launcher.run(process).orThrow();
  }
}
