package org.quillhouse.trials.simulator;

import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.simulator.world.FaultKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse simulate`: runs seeds, or replays one.
@Command(
    name = "simulate",
    description = "Runs nodes and laptops through simulated faults, and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int SEEDS_PER_LINE = 5_000;

  @Option(names = "--seed", description = "Runs this one seed.")
  private @Nullable Long seed;

  /// Shows how a seed failed. It is off because it prints every event. Turn it on to replay a
  /// failure. There is no gain to measure. journal/decisions/simulator.md describes the simulator.
  @Option(names = "--trace", description = "With --seed, prints all that happens.")
  private boolean trace;

  @Option(names = "--from", description = "The first seed. Default: 0, or with --endless any.")
  private @Nullable Long from;

  @Option(names = "--seeds", description = "How many to run. Default: ${DEFAULT-VALUE}.")
  private long seeds = 2_000;

  @Option(
      names = "--with",
      paramLabel = "FAULT",
      description = "Skips the seeds that lack this fault, such as wiped_disk, or a long_paste.")
  private @Nullable String with;

  /// Reaches the rules for disputes more often than ordinary seeds do; by how much was not
  /// measured. It is off because one story leaves most else untested. Turn it on after changing
  /// those rules, which journal/decisions/disputes.md describes.
  @Option(
      names = "--disputes",
      description = "Runs scenes of one story that are dense with forgers, clones and moves.")
  private boolean disputes;

  /// Finds a write that lands too late, which ordinary seeds cannot, since they make no writes. It
  /// is off because one story leaves most else untested. Turn it on after changing R22 or R23,
  /// which journal/decisions/writes-are-decided-from-the-disk.md describes.
  @Option(
      names = "--writes",
      description = "Runs scenes of one story with scripts' writes, typing and an archiving.")
  private boolean writes;

  /// Shows that one failure needs no operator, which ordinary seeds hardly try, since their
  /// failures overlap. It is off because it mixes no failures. Turn it on after changing the rules
  /// for moves or reboots. The counts are in journal/decisions/one-failure-at-a-time.md.
  @Option(
      names = "--single-failures",
      description = "Runs scenes in which shards move, and no two failures overlap.")
  private boolean singleFailures;

  /// Gets to the end of a staged fault far more often than ordinary seeds do. It is off because it
  /// mixes no faults. Turn it on after changing the rules that this fault tries. The gains are in
  /// journal/decisions/aimed-runs.md.
  @Option(
      names = "--aim",
      paramLabel = "FAULT",
      description = "Runs small scenes that have this fault, such as lone_witness, and no other.")
  private @Nullable String aim;

  /// Finds failures that take 100,000 seeds to show (journal/decisions/simulator.md). It is off
  /// because a run that finds none never ends. Turn it on on a spare machine.
  @Option(names = "--endless", description = "Goes on until a seed fails.")
  private boolean endless;

  @Option(names = "--failures", description = "Stops after this many. Default: ${DEFAULT-VALUE}.")
  private int maxFailures = 1;

  @Option(names = "--threads", description = "Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  /// Shows which rare paths the seeds never took. It is off because it lengthens the report and
  /// changes no verdict. Turn it on after adding a rule or a fault. There is no gain to measure.
  /// See journal/decisions/simulator.md.
  @Option(names = "--sightings", description = "Lists how many seeds took each rare path.")
  private boolean sightings;

  private long finished;

  @Override
  public Integer call() throws InterruptedException {
    Simulation.silenceLogs();
    return (seed != null ? replay(seed) : runMany()) ? 0 : 1;
  }

  private Simulation.Outcome run(long one, @Nullable Consumer<String> notes) {
    if (aim != null) {
      return Simulation.runAimed(faultNamed(aim), one, notes);
    } else if (writes) {
      return Simulation.runWrites(one, notes);
    } else if (singleFailures) {
      return Simulation.runSingleFailures(one, notes);
    }
    return disputes ? Simulation.runDisputes(one, notes) : Simulation.run(one, notes);
  }

  private boolean replay(long one) {
    Simulation.Outcome outcome = run(one, trace ? System.out::println : null);
    System.out.printf(
        "Seed %d: %d steps, fingerprint %016x%n", one, outcome.steps(), outcome.fingerprint());
    Throwable failure = outcome.failure();
    if (failure != null) {
      failure.printStackTrace(System.out);
      System.out.println(outcome.report());
    }
    return failure == null;
  }

  private boolean runMany() throws InterruptedException {
    long first = from != null ? from : endless ? new SplittableRandom().nextLong(1L << 48) : 0;
    System.out.println("Starting at seed " + first);
    long startNanos = System.nanoTime();
    var seedRunner = new SeedRunner(each -> run(each, null), maxFailures, this::onOutcome);
    seedRunner.run(first, endless ? Long.MAX_VALUE : seeds, threads, wanted());
    (sightings ? seedRunner.seedsWith() : seedRunner.waits())
        .forEach((what, count) -> System.out.printf("%,9d  %s%n", count, what));
    for (SeedRunner.Cap cap : seedRunner.caps()) {
      System.out.printf(
          "%,d %s, which is %s the cap of %,d%n",
          cap.used(), cap.what(), cap.isExceeded() ? "OVER" : "within", cap.most());
    }
    System.out.printf(
        "%s; %.0f s on %d threads%n",
        seedRunner.summary(), (System.nanoTime() - startNanos) / 1e9, threads);
    if (!seedRunner.failures().isEmpty()) {
      System.out.println("The first to fail: " + seedRunner.failures().getFirst().report());
    }
    return seedRunner.failures().isEmpty()
        && seedRunner.caps().stream().noneMatch(SeedRunner.Cap::isExceeded);
  }

  private LongPredicate wanted() {
    if (with == null || disputes || writes || singleFailures || aim != null) {
      return _ -> true;
    } else if (with.equals("long_paste")) {
      return each -> Simulation.shapeOf(each).hasLongPaste();
    }
    FaultKind fault = faultNamed(with);
    return each -> Simulation.shapeOf(each).allows(fault);
  }

  private static FaultKind faultNamed(String name) {
    return FaultKind.valueOf(name.toUpperCase(Locale.ROOT));
  }

  private void onOutcome(Simulation.Outcome outcome) {
    if (outcome.failure() != null) {
      System.out.println(outcome.report());
    }
    if (++finished % SEEDS_PER_LINE == 0) {
      System.out.printf("%,d seeds%n", finished);
    }
  }
}
