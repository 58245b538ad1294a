package org.quillhouse.trials.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BenchOptions;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.OutageMachines;
import org.quillhouse.trials.bench.load.OutageRun;
import org.quillhouse.trials.bench.load.OutageRun.Fault;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LoadBalancer;
import org.quillhouse.trials.faults.rig.NetworkNamespaces;
import org.quillhouse.trials.faults.rig.Volumes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/// `quillhouse bench failover`: how long edits wait while a node or a rack fails. See [OutageRun].
@Command(
    name = "failover",
    description = {
      "desk, while the busiest node fails and returns, and then a whole rack does.",
      "With --dir, run each node under trials/outages, which causes the faults."
    })
public final class FailoverBench extends ClusterBenchmark {
  private static final String ISOLATED = "--isolated";

  @Option(
      names = "--fault",
      split = ",",
      description =
          "Some of kill, pause, cut, power, disk and loss (default: the first two)."
              + " The others need root.")
  List<Fault> faults = List.of(Fault.KILL, Fault.PAUSE);

  @Option(
      names = "--balancer",
      arity = "0..1",
      paramLabel = "URL",
      description = "Laptops dial only the load balancer at URL, or one that is started here.")
  @Nullable String balancer;

  @Option(
      names = "--begin-at",
      paramLabel = "EPOCH_SECOND",
      description = "With --dir: when the first fault's measuring begins.")
  @Nullable Long beginAt;

  @Option(
      names = "--every",
      paramLabel = "SECONDS",
      description = "With --dir: the time from one fault's beginning to the next (default: 90).")
  int everySeconds = 90;

  /// No choice of the user's: the command sets it when it runs itself again in its own namespaces.
  @Option(names = ISOLATED, hidden = true)
  boolean isolated;

  private @Nullable OutageMachines machines;
  private long faultsRun;

  public FailoverBench() {
    options.laptops = BenchOptions.Laptops.LIGHT;
    options.nodes = 6;
    options.coresPerNode = 2;
    options.seconds = OutageRun.DEFAULT_SECONDS;
  }

  @Override
  public Integer call() throws IOException {
    if (isolated || options.dir != null || faults.stream().allMatch(Fault::isSignal)) {
      return super.call();
    }
    Optional<List<String>> isolation = NetworkNamespaces.isolation();
    if (isolation.isEmpty() || !Volumes.arePossible()) {
      throw new ParameterException(
          spec.commandLine(),
          "those faults need " + NetworkNamespaces.NEEDS + "; " + Volumes.NEEDS);
    }
    var arguments = new ArrayList<>(spec.root().commandLine().getParseResult().originalArgs());
    arguments.add(ISOLATED);
    ProcessBuilder again = Launcher.quillhouse(List.of(Launcher.inheritedJvmOptions()), arguments);
    again.command().addAll(0, isolation.get());
    return Launcher.start(again.inheritIO()).onExit().join().exitValue();
  }

  @Override
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    if (!isolated || !barrier.isLeader()) {
      return onCluster(barrier, options.nodes(), this::repeatBehindAnyBalancer);
    }
    try (var own = new OutageMachines(options.nodes(), options.scratch)) {
      machines = own;
      options.housing = own::house;
      return onCluster(
          barrier,
          options.nodes(),
          testbed -> {
            try {
              return repeatBehindAnyBalancer(testbed);
            } finally {
              own.unmount();
            }
          });
    }
  }

  private List<Measurements> repeatBehindAnyBalancer(Testbed testbed) {
    try (var own = "".equals(balancer) ? new LoadBalancer(testbed.cluster()) : null) {
      testbed.useBalancer(own == null ? balancer : own.asNode().url());
      return repeat(testbed);
    }
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    for (Fault fault : faults) {
      Long at = beginAt == null ? null : Long.valueOf(beginAt + everySeconds * faultsRun++);
      new OutageRun(testbed, fault, machines).run(measurements, null, at);
    }
  }
}
