package org.quillhouse.trials.planted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.TestClassRunner;
import org.quillhouse.trials.Trials;

/// Shows that the tests can fail. For each bug in `trials/planted`, it compiles only the files that
/// the bug changes, and runs what should catch it with those classes ahead of the real ones.
///
/// `-Dplanted=NAME,NAME` takes only those.
final class PlantedBugsTest {
  private static final Path ROOT = Path.of(System.getProperty("quillhouse.root"));
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /// The seeds that `SimulationTest` runs. A search ends at its first failure.
  private static final int SEEDS = 5_000;

  private static final Pattern SIMULATOR = Pattern.compile("simulator(?: (with|aimed at) (\\w+))?");
  private static final Pattern SEED_FAILS = Pattern.compile("The first to fail: Seed (\\d+) .*");

  /// Each runs the simulator on two threads.
  private final ExecutorService workers = Executors.newFixedThreadPool(Math.max(1, CORES / 2));

  @TempDir Path scratch;

  @TestFactory
  Stream<DynamicTest> eachPlantedBugIsCaught() throws IOException {
    String chosen = System.getProperty("planted");
    List<String> names = chosen == null ? PlantedBug.names(ROOT) : List.of(chosen.split(",", -1));
    assertThat(names).isNotEmpty();
    var tests = new ArrayList<DynamicTest>();
    for (String name : names) {
      Future<List<String>> verdicts = workers.submit(() -> plantAndCatch(name));
      tests.add(dynamicTest(name, () -> verdicts.get().forEach(System.out::println)));
    }
    return tests.stream();
  }

  @AfterEach
  void awaitWorkers() {
    workers.close();
  }

  private List<String> plantAndCatch(String name) throws IOException, InterruptedException {
    PlantedBug bug = PlantedBug.read(ROOT, name);
    Path classes = scratch.resolve(name);
    bug.patch().compile(ROOT, classes);
    var verdicts = new ArrayList<String>();
    for (String catcher : bug.catchers()) {
      long startNanos = System.nanoTime();
      String output = run(classes, programFor(catcher));
      List<String> failures =
          output
              .lines()
              .filter(line ->
                  SEED_FAILS.matcher(line).matches() || line.startsWith(TestClassRunner.FAILS))
              .toList();
      assertThat(failures)
          .as("%s is caught by %s, which says:%n%s", name, catcher, output)
          .isNotEmpty();
      checkSeedPassesWithoutTheBug(failures.getFirst(), catcher);
      verdicts.add(
          "%-26s %3.0f s  %.160s"
              .formatted(name, (System.nanoTime() - startNanos) / 1e9, failures.getFirst()));
    }
    return verdicts;
  }

  /// A test class needs no such check, since the suite runs it anyway.
  private void checkSeedPassesWithoutTheBug(String failure, String catcher)
      throws IOException, InterruptedException {
    Matcher seed = SEED_FAILS.matcher(failure);
    if (seed.matches()) {
      var replay = new ArrayList<>(programFor(catcher));
      replay.add("--seed=" + seed.group(1));
      assertThat(run(scratch, replay)).contains("fingerprint").doesNotContain("fails at");
    }
  }

  private static List<String> programFor(String catcher) {
    Matcher simulator = SIMULATOR.matcher(catcher);
    if (!simulator.matches()) {
      return List.of(TestClassRunner.class.getName(), catcher);
    }
    var program =
        new ArrayList<>(
            List.of(Trials.class.getName(), "simulate", "--threads=2", "--seeds=" + SEEDS));
    if (simulator.group(1) != null) {
      program.add((simulator.group(1).equals("with") ? "--with=" : "--aim=") + simulator.group(2));
    }
    return program;
  }

  private static String run(Path classes, List<String> program)
      throws IOException, InterruptedException {
    var classPath = new ArrayList<>(List.of(classes.toString(), CLASS_PATH));
    SourcePatch.MODULES.forEach(
        module -> classPath.add(ROOT.resolve(module) + "/target/test-classes"));
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx2g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-Dquillhouse.root=" + ROOT));
    command.addAll(List.of("-cp", String.join(File.pathSeparator, classPath)));
    command.addAll(program);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }
}
