package org.quillhouse.trials.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// One run of the desk while nodes fail, as `failover` and `aged` make it.
///
/// On its own cluster the busiest node fails and returns, then a rack does, and then a second rack
/// fails and returns only once the typing has stopped, so that its catching up can be timed. With
/// `--dir` the operator causes the faults, and all nodes must be back by the end.
public final class OutageRun {
  /// A kind of failure, with the longest that it may keep any edit from being saved.
  public enum Fault {
    KILL(250),
    PAUSE(500),
    POWER(500),
    DISK(500),
    PARTITION(1_000);

    private final double worstSaveMillis;

    Fault(double worstSaveMillis) {
      this.worstSaveMillis = worstSaveMillis;
    }

    /// Whether a signal can cause it.
    public boolean isLocal() {
      return this == KILL || this == PAUSE;
    }
  }

  private static final int SECONDS = 60;

  /// The moments are in seconds of the measured time.
  record Outage(String what, List<String> nodes, double from, double to) {}

  private final Testbed testbed;
  private final Fault fault;
  private final String label;
  private final List<Outage> outages = new ArrayList<>();

  public OutageRun(Testbed testbed, Fault fault) {
    this.testbed = testbed;
    this.fault = fault;
    label = fault.name().toLowerCase(Locale.ROOT) + ": ";
  }

  /// @param readyMillis the target for a node's start, if there is one
  public void run(Measurements measurements, @Nullable Double readyMillis) {
    try (var run = new LoadRun(testbed, LoadShape.desk().scaled(testbed.options().scale()))) {
      run.arrive();
      RunLatencies latencies;
      if (testbed.cluster() instanceof LocalCluster cluster) {
        latencies = withOwnFaults(cluster, run, measurements, readyMillis);
      } else {
        run.begin(testbed.options().seconds());
        measurements.attach(label + "began, epoch ms", System.currentTimeMillis());
        latencies = run.end();
        run.answerCheck().checkAll();
      }
      measurements.atMost(
          label + "worst save of any edit",
          "ms",
          latencies.of(_ -> true).saved().worst(),
          fault.worstSaveMillis);
      measurements.atMost(
          label + "worst wait of any watcher",
          "ms",
          latencies.of(_ -> true).seen().worst(),
          2_000.0);
      outages.forEach(outage -> add(measurements, outage, latencies));
      latencies.addLatencies(measurements, label + "hot story, ", true, null);
      latencies.addLatencies(measurements, label + "other stories, ", false, null);
      measurements.add(label + "refusals", "", latencies.refusals());
      latencies.addCosts(measurements, label, null);
      measurements.attach(label + "outages", outages);
    }
  }

  private RunLatencies withOwnFaults(
      LocalCluster cluster, LoadRun run, Measurements measurements, @Nullable Double readyMillis) {
    run.begin(SECONDS);
    List<Node> busiest = List.of(cluster.node(run.warmUpLoads().getFirst().node()));
    fail(cluster, run, "the busiest node", busiest, 3, 22);
    run.sleepUntil(10);
    double nodeReadyMillis = bringBack(cluster, busiest);
    List<Node> rack = rackOf(cluster.nodes().getFirst());
    fail(cluster, run, "a rack", rack, 22, 55);
    run.sleepUntil(30);
    bringBack(cluster, rack);
    if (run.second() > 50) {
      throw new BenchFailure(
          "a rack took over 20 s to return, which leaves no time to fail another");
    }
    List<Node> other = rackOf(cluster.nodes().get(1));
    fail(cluster, run, "another rack", other, 55, Double.MAX_VALUE);
    RunLatencies latencies = run.end();
    run.answerCheck().checkLaptops();
    bringBack(cluster, other);
    long healedNanos = System.nanoTime();
    run.answerCheck().checkHomes(other);
    double matchMillis = (System.nanoTime() - healedNanos) / 1e6;
    run.answerCheck().checkHomes(cluster.nodes());
    measurements.atMost(
        label + "all copies match after a heal, within", "ms", matchMillis, 2_000.0);
    if (fault == Fault.KILL) {
      measurements.atMost(
          label + "a node is ready after its start", "ms", nodeReadyMillis, readyMillis);
    }
    return latencies;
  }

  private void fail(
      LocalCluster cluster, LoadRun run, String what, List<Node> nodes, double at, double next) {
    run.sleepUntil(at);
    List<String> names = nodes.stream().map(Node::name).toList();
    testbed.say(label + what + " fails " + names);
    outages.add(new Outage(what, names, run.second(), next));
    if (fault == Fault.KILL) {
      cluster.kill(nodes);
    } else {
      cluster.pause(nodes);
    }
  }

  /// Returns how many milliseconds it took until they were all ready.
  private double bringBack(LocalCluster cluster, List<Node> nodes) {
    testbed.say(label + "bringing back " + nodes.size());
    long beganNanos = System.nanoTime();
    if (fault == Fault.KILL) {
      nodes.forEach(cluster::start);
    } else {
      cluster.resume(nodes);
    }
    nodes.forEach(cluster::awaitReady);
    return (System.nanoTime() - beganNanos) / 1e6;
  }

  private void add(Measurements measurements, Outage outage, RunLatencies latencies) {
    // A key that was due just before the failure may be the one that waits longest.
    var keys =
        latencies.of(key -> outage.from() - 1 <= key.second() && key.second() < outage.to() - 1);
    String name = label + outage.what();
    measurements.add(name + ", worst save", "ms", keys.saved().worst());
    double liveMillis = latencies.liveAgainMillis(outage.nodes(), outage.from());
    measurements.atMost(name + ", watchers live again", "ms", liveMillis, 2_000.0);
  }

  private List<Node> rackOf(Node member) {
    return testbed.cluster().nodes().stream()
        .filter(node -> node.rack().equals(member.rack()))
        .toList();
  }
}
