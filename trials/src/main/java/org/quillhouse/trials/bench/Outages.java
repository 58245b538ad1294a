package org.quillhouse.trials.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// One run of the desk while nodes fail, as `failover` and `aged` make it.
///
/// On its own cluster the busiest node fails and returns, then a rack does, and then a second rack
/// fails and returns only once the typing has stopped, so that its catching up can be timed. On
/// somebody else's cluster the faults are theirs to cause, and all nodes must be back by the end.
final class Outages {
  /// A kind of failure, with the longest that it may keep any edit from being saved.
  enum Fault {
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
    boolean isLocal() {
      return this == KILL || this == PAUSE;
    }
  }

  private static final int SECONDS = 60;

  /// The moments are in seconds of the shift.
  record Outage(String what, List<String> nodes, double from, double to) {}

  private final Rig rig;
  private final Fault fault;
  private final String label;
  private final List<Outage> outages = new ArrayList<>();

  Outages(Rig rig, Fault fault) {
    this.rig = rig;
    this.fault = fault;
    label = fault.name().toLowerCase(Locale.ROOT) + ": ";
  }

  /// @param readyMillis the target for a node's start, if there is one
  void run(Figures figures, @Nullable Double readyMillis) {
    try (var shift = new Shift(rig, Shape.desk().scaled(rig.options().scale))) {
      shift.arrive();
      Outcome outcome;
      if (rig.cluster() instanceof LocalCluster cluster) {
        outcome = withOwnFaults(cluster, shift, figures, readyMillis);
      } else {
        shift.begin(rig.options().seconds);
        figures.attach(label + "began, epoch ms", System.currentTimeMillis());
        outcome = shift.end();
        shift.audit().checkAll();
      }
      figures.atMost(
          label + "worst save of any edit",
          "ms",
          outcome.of(_ -> true).saved().worst(),
          fault.worstSaveMillis);
      figures.atMost(
          label + "worst wait of any watcher", "ms", outcome.of(_ -> true).seen().worst(), 2_000.0);
      outages.forEach(outage -> add(figures, outage, outcome));
      outcome.addWaits(figures, label + "hot story, ", true, null);
      outcome.addWaits(figures, label + "other stories, ", false, null);
      figures.add(label + "refusals", "", outcome.refusals());
      outcome.addCosts(figures, label, null);
      figures.attach(label + "outages", outages);
    }
  }

  private Outcome withOwnFaults(
      LocalCluster cluster, Shift shift, Figures figures, @Nullable Double readyMillis) {
    shift.begin(SECONDS);
    List<Node> busiest = List.of(cluster.node(shift.warmUpLoads().getFirst().node()));
    fail(cluster, shift, "the busiest node", busiest, 3, 22);
    shift.sleepUntil(10);
    double nodeReadyMillis = bringBack(cluster, busiest);
    List<Node> rack = rackOf(cluster.nodes().getFirst());
    fail(cluster, shift, "a rack", rack, 22, 55);
    shift.sleepUntil(30);
    bringBack(cluster, rack);
    if (shift.second() > 50) {
      throw new BenchFailure(
          "a rack took over 20 s to return, which leaves no time to fail another");
    }
    List<Node> other = rackOf(cluster.nodes().get(1));
    fail(cluster, shift, "another rack", other, 55, Double.MAX_VALUE);
    Outcome outcome = shift.end();
    shift.audit().checkLaptops();
    bringBack(cluster, other);
    long healedNanos = System.nanoTime();
    shift.audit().checkHomes(other);
    double matchMillis = (System.nanoTime() - healedNanos) / 1e6;
    shift.audit().checkHomes(cluster.nodes());
    figures.atMost(label + "all copies match after a heal, within", "ms", matchMillis, 2_000.0);
    if (fault == Fault.KILL) {
      figures.atMost(label + "a node is ready after its start", "ms", nodeReadyMillis, readyMillis);
    }
    return outcome;
  }

  private void fail(
      LocalCluster cluster, Shift shift, String what, List<Node> nodes, double at, double next) {
    shift.sleepUntil(at);
    List<String> names = nodes.stream().map(Node::name).toList();
    rig.say(label + what + " fails " + names);
    outages.add(new Outage(what, names, shift.second(), next));
    if (fault == Fault.KILL) {
      cluster.kill(nodes);
    } else {
      cluster.pause(nodes);
    }
  }

  /// Returns how many milliseconds it took until they were all ready.
  private double bringBack(LocalCluster cluster, List<Node> nodes) {
    rig.say(label + "bringing back " + nodes.size());
    long beganNanos = System.nanoTime();
    if (fault == Fault.KILL) {
      nodes.forEach(cluster::start);
    } else {
      cluster.resume(nodes);
    }
    nodes.forEach(cluster::awaitReady);
    return (System.nanoTime() - beganNanos) / 1e6;
  }

  private void add(Figures figures, Outage outage, Outcome outcome) {
    // A key that was due just before the failure may be the one that waits longest.
    var keys =
        outcome.of(key -> outage.from() - 1 <= key.second() && key.second() < outage.to() - 1);
    String name = label + outage.what();
    figures.add(name + ", worst save", "ms", keys.saved().worst());
    double liveMillis = outcome.liveAgainMillis(outage.nodes(), outage.from());
    figures.atMost(name + ", watchers live again", "ms", liveMillis, 2_000.0);
  }

  private List<Node> rackOf(Node member) {
    return rig.cluster().nodes().stream()
        .filter(node -> node.rack().equals(member.rack()))
        .toList();
  }
}
