package org.quillhouse.trials.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quillhouse.trials.Trials;
import org.quillhouse.trials.simulator.world.FaultKind;

/// Runs the same 5,000 seeds on every machine, and checks that a seed replays exactly.
class SimulationTest {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int SEEDS = 5_000;

  @BeforeAll
  static void silenceLogs() {
    Simulation.silenceLogs();
  }

  @Test
  void aClonesStepsArePublishedWithoutAGap() throws InterruptedException {
    assertPasses(70_018_035);
  }

  @Test
  void aFormerHomeDeletesItsCopyThoughThreeNodesDiedTogether() throws InterruptedException {
    assertPasses(93_005_661);
  }

  /// Any change to the protocol's messages or timers makes a seed another run.
  private static void assertPasses(long pinned) throws InterruptedException {
    var seedRunner = new SeedRunner(seed -> Simulation.run(seed, null), 1, _ -> {});

    seedRunner.run(pinned, 1, 1);

    assertThat(seedRunner.failures()).map(Simulation.Outcome::report).isEmpty();
  }

  @Test
  void everyPromiseIsKeptWhateverGoesWrong() throws InterruptedException {
    var seedRunner = new SeedRunner(seed -> Simulation.run(seed, null), 1, _ -> {});

    seedRunner.run(0, SEEDS, CORES);

    assertThat(seedRunner.failures()).map(Simulation.Outcome::report).isEmpty();
    assertThat(seedRunner.caps())
        .as("%s", seedRunner.waits())
        .noneMatch(SeedRunner.Cap::isExceeded);
    // Two lost disks, and a reboot with one, are ordinary draws. No other call for help is.
    assertThat(callsForHelp(seedRunner, _ -> true)).isLessThan(SEEDS / 6);
    assertThat(callsForHelp(seedRunner, what -> what.startsWith("open bug")))
        .isLessThan(SEEDS / 100);
    assertThat(callsForHelp(seedRunner, what -> what.contains("both witnesses")))
        .isLessThan(SEEDS / 100);
    assertThat(
            callsForHelp(
                seedRunner, what -> !what.matches(".*(reboot|two lost disks|both witnesses).*")))
        .as("%s", seedRunner.waits())
        .isLessThanOrEqualTo(seedRunner.caps().getFirst().most());
    // A run that passes shows nothing about the paths that it never took.
    assertThat(seedRunner.seedsWith())
        .containsKeys(
            "checked: a ledger takes an entry",
            "checked: a long paste is read while it is sealed",
            "checked: a power cut may cost one machine",
            "checked: a sign-off is confirmed",
            "checked: nodes fall idle",
            "checked: two lost disks",
            "checked: two lost disks give no old answer",
            "checked: two racks answer without the third",
            "disk: a crash during a covered refill",
            "disk: a node stops for its disk",
            "disk: a shard is deleted",
            "disk: doubted after a reboot",
            "disk: gone with its node",
            "disk: one of two is a snapshot",
            "disk: rolled back",
            "disk: rolled back to a snapshot",
            "disk: the original is put back",
            "disk: two lost in one rack",
            "disk: two lost in two racks",
            "disk: wiped",
            "meter: disputes_total",
            "meter: flushes_total",
            "meter: old_disks_total",
            "meter: range_stories_total",
            "meter: slow_readers_total",
            "meter: passive_home_wakes_total",
            "meter: stories_repaired_total",
            "operator: a reboot without witnesses, and a lost disk",
            "operator: two lost disks",
            "sent: a page",
            "sent: an acknowledgement by a standby",
            "sent: busy",
            "sent: company",
            "sent: edits from a standby",
            "sent: forked",
            "sent: go elsewhere",
            "sent: new members",
            "sent: not now",
            "sent: try again");
    for (FaultKind fault : FaultKind.values()) {
      assertThat(seedRunner.seedsWith())
          .containsKey("trouble: " + fault.name().toLowerCase(Locale.ROOT));
    }
  }

  private static long callsForHelp(SeedRunner seedRunner, Predicate<String> cause) {
    return seedRunner.waits().entrySet().stream()
        .filter(each -> cause.test(each.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  @Test
  void everyPromiseIsKeptInDenseDisputes() throws InterruptedException {
    var seedRunner = new SeedRunner(seed -> Simulation.runDisputes(seed, null), 1, _ -> {});

    seedRunner.run(0, SEEDS / 5, CORES);

    assertThat(seedRunner.failures()).map(Simulation.Outcome::report).isEmpty();
    assertThat(seedRunner.seedsWith())
        .containsKeys("disputes: a move", "meter: disputes_total", "sent: forked");
  }

  @Test
  void oneFailureAtATimeNeedsNoOperatorThoughShardsMove() throws InterruptedException {
    var seedRunner = new SeedRunner(seed -> Simulation.runSingleFailures(seed, null), 1, _ -> {});

    seedRunner.run(0, SEEDS / 25, CORES);

    assertThat(seedRunner.failures()).map(Simulation.Outcome::report).isEmpty();
    assertThat(seedRunner.seedsWith())
        .containsKeys("trouble: costly_power_cut", "trouble: wiped_disk", "trouble: moved_shard");
  }

  @Test
  void nothingLandsAfterAKeyThirtySecondsOrAnArchiving() throws InterruptedException {
    var seedRunner = new SeedRunner(seed -> Simulation.runWrites(seed, null), 1, _ -> {});

    seedRunner.run(0, SEEDS / 10, CORES);

    assertThat(seedRunner.failures()).map(Simulation.Outcome::report).isEmpty();
    for (String reason : List.of("a key", "30 s", "an archiving")) {
      assertThat(seedRunner.seedsWith())
          .containsKey("checked: an edit that one disk has stays out after " + reason);
    }
  }

  /// The planted bugs that ordinary seeds seldom catch are caught in these runs.
  @ParameterizedTest
  @EnumSource(
      names = {"LONE_WITNESS", "LOSS_DURING_MOVE", "SPLIT_VOTE", "SIGN_OFF", "LAPTOP_OFFLINE"})
  void everyPromiseIsKeptInRunsThatAreAimedAtOneFault(FaultKind fault) throws InterruptedException {
    var seedRunner = new SeedRunner(seed -> Simulation.runAimed(fault, seed, null), 1, _ -> {});

    seedRunner.run(0, SEEDS / 50, CORES);

    assertThat(seedRunner.failures()).map(Simulation.Outcome::report).isEmpty();
  }

  @Test
  void everyPromiseIsKeptInRunsThatCrashAHomeDuringACoveredRefill() throws InterruptedException {
    var seedRunner =
        new SeedRunner(
            seed -> Simulation.runAimed(FaultKind.REBOOT_DURING_REFILL, seed, null), 1, _ -> {});

    seedRunner.run(0, SEEDS / 50, CORES);

    assertThat(seedRunner.failures()).map(Simulation.Outcome::report).isEmpty();
    assertThat(seedRunner.seedsWith()).containsKey("disk: a crash during a covered refill");
  }

  @Test
  void aSeedGivesTheSameRunInAnotherProcess() throws IOException, InterruptedException {
    int seeds = 60;
    var seedRunner = new SeedRunner(seed -> Simulation.run(seed, null), 1, _ -> {});
    seedRunner.run(0, seeds, CORES);

    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Trials.class.getName()));
    command.addAll(List.of("simulate", "--seeds", Integer.toString(seeds)));
    Process other = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(other.getInputStream().readAllBytes(), UTF_8))
        .contains(seedRunner.summary());
    assertThat(other.waitFor()).isZero();
  }

  @Test
  void tracingARunDoesNotChangeIt() {
    for (long seed = 0; seed < 10; seed++) {
      var trace = new ArrayList<String>();

      assertThat(Simulation.run(seed, trace::add).fingerprint())
          .isEqualTo(Simulation.run(seed, null).fingerprint());
      assertThat(trace).isNotEmpty();
    }
  }
}
