package org.quillhouse.trials.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.Balancer;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.check.Entry;
import org.quillhouse.trials.faults.check.Promise;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// `quillhouse faults`: a whole fault run on this machine.
///
/// Each round is one kind of fault under load, then healing, then a quiet in which all copies must
/// come to match. A seed repeats the order of the faults and each person's choices, not the timing.
@Command(
    name = "faults",
    description = "Runs real nodes under a desk's load, does them harm, and checks every promise.",
    subcommands = {LoadCommand.class, CheckCommand.class})
public final class FaultsCommand implements Callable<Integer> {
  private static final String ISOLATED = "--isolated";

  @Spec private CommandSpec spec;
  @Mixin private DeskShape shape;

  @Option(names = "--nodes", description = "How many nodes, in three racks (default: 30).")
  private int nodes = 30;

  @Option(
      names = "--faults",
      split = ",",
      converter = FaultName.class,
      description =
          "The rounds, in order (default: each once, shuffled): ${COMPLETION-CANDIDATES}.")
  private List<Fault> chosen = new ArrayList<>();

  @Option(names = "--seconds", description = "How long most faults last (default: 10).")
  private double seconds = 10;

  @Option(names = "--minutes", description = "Starts no round after this long (default: no limit).")
  private double minutes = Double.POSITIVE_INFINITY;

  @Option(names = "--tls", description = "Uses TLS everywhere.")
  private boolean tls;

  @Option(
      names = "--dir",
      description =
          "A new folder for the record and logs (default: a temporary one, kept on failure).")
  private @Nullable Path keptDir;

  @Option(names = ISOLATED, hidden = true)
  private boolean isolated;

  static final class FaultName implements CommandLine.ITypeConverter<Fault> {
    @Override
    public Fault convert(String name) {
      return Fault.named(name);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodes < 3 || nodes > 250 || shape.laptops < 8) {
      throw new ParameterException(spec.commandLine(), "It takes 3 to 250 nodes, and 8 laptops.");
    }
    List<Fault> rounds = rounds();
    if (!isolated && rounds.stream().anyMatch(fault -> fault.dropsPackets() || fault.cutsPower())) {
      Optional<List<String>> isolation = Network.isolation();
      if (isolation.isPresent()) {
        return runAgainUnder(isolation.get());
      }
      skip(rounds, Fault::dropsPackets, Network.NEEDS);
    }
    if (rounds.stream().anyMatch(Fault::cutsPower) && !(isolated && Volumes.arePossible())) {
      skip(rounds, Fault::cutsPower, Volumes.NEEDS);
    }
    if (!Machines.canFailDisks()) {
      skip(rounds, Fault::failsWrites, "prlimit");
    }
    if (!Balancer.isInstalled()) {
      System.out.println("NOT TESTED, for want of haproxy: laptops behind a load balancer");
      rounds.removeIf(Fault.BALANCER_CUT::equals);
    }
    if (nodes < 6) {
      skip(rounds, Fault::needsARackMate, "a second node in each rack");
    }
    Path dir = keptDir == null ? Files.createTempDirectory("quillhouse-faults") : keptDir;
    Files.createDirectories(dir);
    boolean held = run(rounds, dir);
    if (held && keptDir == null) {
      Folders.delete(dir);
    } else {
      System.out.println("The record and the logs are in " + dir);
    }
    return held ? 0 : 1;
  }

  private boolean run(List<Fault> rounds, Path dir) throws IOException {
    Path record = Files.createFile(dir.resolve("record.jsonl"));
    System.out.printf("%d nodes, %,d laptops, seed %d%n", nodes, shape.laptops, shape.seed);
    try (Network network = isolated ? new Network(nodes) : null;
        var volumes = rounds.stream().anyMatch(Fault::cutsPower) ? new Volumes(dir) : Volumes.NONE;
        LocalCluster cluster = options(dir, network).init()) {
      try (var recorder = new Recorder(record);
          Balancer balancer = Balancer.isInstalled() ? new Balancer(cluster) : null;
          var desk = new Desk(cluster, balancer, shape, dir, volumes, recorder)) {
        var machines = new Machines(cluster, network, volumes, recorder);
        machines.start(machines.all());
        machines.awaitReady(machines.all());
        try {
          play(rounds, machines, desk, recorder);
        } catch (RuntimeException e) {
          recorder.incident(Promise.STAYS_UP, "the run could not go on: " + e);
        }
      }
      return Audit.conclude(record, cluster);
    }
  }

  private void play(List<Fault> rounds, Machines machines, Desk desk, Recorder recorder) {
    var saboteur =
        new Saboteur(new Scene(desk, recorder, new Random(shape.seed), seconds), machines);
    desk.open();
    desk.hush();
    new RollCall(machines.cluster(), desk, recorder, 0).run();
    for (int round = 0; round < rounds.size(); round++) {
      Fault fault = rounds.get(round);
      long startMicros = recorder.nowMicros();
      if (startMicros > minutes * 60e6) {
        skip(rounds.subList(round, rounds.size()), _ -> true, "time");
        return;
      }
      recorder.add(new Entry.Round(startMicros, fault.toString()));
      recorder.note("== " + fault);
      desk.resume();
      saboteur.inflict(fault);
      desk.hush();
      if (desk.stories().hot().isUsedUp()) {
        System.out.println("NOT TESTED, for want of code points: the hot story in " + fault);
      }
      machines.checkRunning(machines.all());
      long sinceMicros = fault.touchesOldStories() ? 0 : startMicros;
      if (!new RollCall(machines.cluster(), desk, recorder, sinceMicros).run()) {
        throw new IllegalStateException("the desk did not settle after " + fault);
      }
    }
  }

  private LocalCluster.Options options(Path dir, @Nullable Network network) {
    var options =
        LocalCluster.of(nodes)
            .in(dir.resolve("cluster"))
            .jvmOptions(Launcher.inheritedJvmOptions())
            .initOptions("--replace-after", Integer.toString(Moves.REPLACE_AFTER_SECONDS));
    if (network != null) {
      options.hosts(Network::address).wrapper(network::enter);
    }
    return tls ? options.tls() : options;
  }

  private List<Fault> rounds() {
    if (!chosen.isEmpty()) {
      return new ArrayList<>(chosen);
    }
    var all = new ArrayList<>(List.of(Fault.values()));
    // The last few leave much text behind, which would weigh on every later round.
    Collections.shuffle(all.subList(1, all.indexOf(Fault.STUCK_DISK)), new Random(shape.seed));
    return all;
  }

  private static void skip(List<Fault> rounds, Predicate<Fault> needing, String need) {
    List<Fault> skipped = rounds.stream().filter(needing).toList();
    if (!skipped.isEmpty()) {
      System.out.println("NOT TESTED, for want of " + need + ": " + skipped);
    }
    rounds.removeAll(skipped);
  }

  private int runAgainUnder(List<String> isolation) throws InterruptedException {
    var arguments = new ArrayList<>(spec.root().commandLine().getParseResult().originalArgs());
    arguments.add(ISOLATED);
    ProcessBuilder again = Launcher.quillhouse(List.of(Launcher.inheritedJvmOptions()), arguments);
    again.command().addAll(0, isolation);
    return Launcher.start(again.inheritIO()).waitFor();
  }
}
