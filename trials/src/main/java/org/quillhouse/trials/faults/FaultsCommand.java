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
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LoadBalancer;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.nemesis.DurabilityAudit;
import org.quillhouse.trials.faults.nemesis.Nemesis;
import org.quillhouse.trials.faults.nemesis.ShardMoveFaults;
import org.quillhouse.trials.faults.rig.Fault;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.NetworkNamespaces;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.Volumes;
import org.quillhouse.trials.faults.watchers.WatchersCommand;
import org.quillhouse.trials.faults.workload.FaultContext;
import org.quillhouse.trials.faults.workload.Workload;
import org.quillhouse.trials.faults.workload.WorkloadShape;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// `quillhouse faults`: a whole fault run on this machine.
///
/// Each round is one kind of fault under load, then healing, then a quiet period in which all
/// copies must come to match. A seed repeats the order of the faults and each person's choices, not
/// the timing.
@Command(
    name = "faults",
    description = "Runs real nodes under a desk's load, does them harm, and checks every promise.",
    subcommands = {LoadCommand.class, CheckCommand.class, WatchersCommand.class})
public final class FaultsCommand implements Callable<Integer> {
  private static final String ISOLATED = "--isolated";

  private record Round(String name, boolean touchesOldStories, Runnable action) {}

  @Spec private CommandSpec spec;
  @Mixin private WorkloadShape shape;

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

  /// Runs what production runs. It is off because handshakes take processor time from nodes that
  /// share one machine: a restarted rack was ready in 18 to 22 s, and without TLS in 15
  /// (journal/decisions/restarting.md). Turn it on after a change to connections, and before a
  /// release.
  @Option(names = "--tls", description = "Uses TLS everywhere.")
  private boolean tls;

  @Option(
      names = "--dir",
      description =
          "A new folder for the record and logs (default: a temporary one, kept on failure).")
  private @Nullable Path keptDir;

  /// No choice of the user's: the command sets it when it runs itself again in its own namespaces.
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
    if (nodes < 3 || nodes > 250 || shape.laptops() < 8) {
      throw new ParameterException(spec.commandLine(), "It takes 3 to 250 nodes, and 8 laptops.");
    }
    List<Fault> rounds = rounds();
    if (!isolated && rounds.stream().anyMatch(fault -> fault.dropsPackets() || fault.cutsPower())) {
      Optional<List<String>> isolation = NetworkNamespaces.isolation();
      if (isolation.isPresent()) {
        return runAgainUnder(isolation.get());
      }
      skip(rounds, Fault::dropsPackets, NetworkNamespaces.NEEDS);
    }
    if (rounds.stream().anyMatch(Fault::cutsPower) && !(isolated && Volumes.arePossible())) {
      skip(rounds, Fault::cutsPower, Volumes.NEEDS);
    }
    if (!Machines.canFailDisks()) {
      skip(rounds, Fault::failsWrites, "prlimit");
    }
    if (!Machines.canConfine()) {
      skip(rounds, Fault.SATURATION::equals, "taskset");
    }
    if (!LoadBalancer.isInstalled()) {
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
    Path record = Files.createFile(dir.resolve("record.jsonl.gz"));
    System.out.printf("%d nodes, %,d laptops, seed %d%n", nodes, shape.laptops(), shape.seed());
    try (NetworkNamespaces network = isolated ? new NetworkNamespaces(nodes) : null;
        var volumes = rounds.stream().anyMatch(Fault::cutsPower) ? new Volumes(dir) : Volumes.NONE;
        LocalCluster cluster = options(dir, network).init()) {
      try (var recorder = new Recorder(record);
          LoadBalancer balancer = LoadBalancer.isInstalled() ? new LoadBalancer(cluster) : null;
          var workload = new Workload(cluster, balancer, shape, dir, volumes, recorder)) {
        var machines = new Machines(cluster, network, volumes, recorder);
        machines.start(machines.all());
        machines.awaitReady(machines.all());
        try {
          play(rounds, machines, workload, recorder);
        } catch (RuntimeException e) {
          recorder.incident(Guarantee.STAYS_UP, "the run could not go on: " + e);
        }
      }
      return DurabilityAudit.conclude(record, cluster);
    }
  }

  private void play(List<Fault> rounds, Machines machines, Workload workload, Recorder recorder) {
    var nemesis =
        new Nemesis(
            new FaultContext(workload, recorder, new Random(shape.seed()), seconds), machines);
    workload.open();
    workload.pause();
    new ConvergenceProbe(machines.cluster(), workload, recorder, 0).run();
    for (int round = 0; round < rounds.size(); round++) {
      Fault fault = rounds.get(round);
      if (recorder.nowMicros() > minutes * 60e6) {
        skip(rounds.subList(round, rounds.size()), _ -> true, "time");
        return;
      }
      var harm =
          new Round(fault.toString(), fault.touchesOldStories(), () -> nemesis.inflict(fault));
      play(harm, machines, workload, recorder);
      if (workload.stories().hot().isFull()) {
        // The typing stopped early, so the round is played again on a new story.
        var renewal = new Round("new-hot-story", false, workload::replaceHotStory);
        play(renewal, machines, workload, recorder);
        play(harm, machines, workload, recorder);
        if (workload.stories().hot().isFull()) {
          System.out.println("NOT TESTED, for want of code points: the hot story in " + fault);
        }
      }
    }
  }

  private static void play(Round round, Machines machines, Workload workload, Recorder recorder) {
    long startMicros = recorder.nowMicros();
    recorder.add(new HistoryEntry.Round(startMicros, round.name()));
    recorder.note(
        "== %s, with %,d characters typed into the hot story"
            .formatted(round.name(), workload.stories().hot().codePointsUsed()));
    workload.resume();
    round.action().run();
    workload.pause();
    machines.checkRunning(machines.all());
    long sinceMicros = round.touchesOldStories() ? 0 : startMicros;
    if (!new ConvergenceProbe(machines.cluster(), workload, recorder, sinceMicros).run()) {
      throw new IllegalStateException("the desk did not settle after " + round.name());
    }
  }

  private LocalCluster.Options options(Path dir, @Nullable NetworkNamespaces network) {
    var options =
        LocalCluster.of(nodes)
            .in(dir.resolve("cluster"))
            .jvmOptions(Launcher.inheritedJvmOptions())
            .initOptions(
                "--replace-after", Integer.toString(ShardMoveFaults.REPLACE_AFTER_SECONDS));
    if (network != null) {
      options.hosts(NetworkNamespaces::address).wrapper(network::enter);
    }
    return tls ? options.tls() : options;
  }

  private List<Fault> rounds() {
    if (!chosen.isEmpty()) {
      return new ArrayList<>(chosen);
    }
    var all = new ArrayList<>(List.of(Fault.values()));
    // The last few leave much text behind, which would weigh on every later round.
    Collections.shuffle(all.subList(1, all.indexOf(Fault.STUCK_DISK)), new Random(shape.seed()));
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
