package org.quillhouse.trials.bench;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BenchOptions;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.OutageRun;
import org.quillhouse.trials.bench.load.OutageRun.Fault;
import org.quillhouse.trials.cluster.LoadBalancer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench failover`: how long edits wait while a node or a rack fails. See [OutageRun].
@Command(
    name = "failover",
    description = {
      "desk, while the busiest node fails and returns, and then a whole rack does.",
      "With --dir, run each node under trials/outages, which causes the faults.",
      "trials/outages-here sets that up on one machine."
    })
public final class FailoverBench extends ClusterBenchmark {
  @Option(
      names = "--fault",
      split = ",",
      description = "kill, pause or both (the default). With --dir also cut, power, disk and loss.")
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

  private long faultsRun;

  public FailoverBench() {
    options.laptops = BenchOptions.Laptops.LIGHT;
    options.nodes = 6;
    options.coresPerNode = 2;
    options.seconds = OutageRun.DEFAULT_SECONDS;
  }

  @Override
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    if (options.dir == null && !faults.stream().allMatch(Fault::isLocal)) {
      throw new BenchFailure("--fault is kill or pause, or any fault with --dir");
    }
    return onCluster(
        barrier,
        options.nodes(),
        testbed -> {
          try (var own = "".equals(balancer) ? new LoadBalancer(testbed.cluster()) : null) {
            testbed.useBalancer(own == null ? balancer : own.asNode().url());
            return repeat(testbed);
          }
        });
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    for (Fault fault : faults) {
      Long at = beginAt == null ? null : Long.valueOf(beginAt + everySeconds * faultsRun++);
      new OutageRun(testbed, fault).run(measurements, null, at);
    }
  }
}
