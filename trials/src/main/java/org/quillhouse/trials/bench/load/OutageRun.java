package org.quillhouse.trials.bench.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.ResourceUsage;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.RunLatencies.Latencies;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// One run of the desk while nodes fail, as `failover` and `aged` make it.
///
/// First a home of the hot story fails and returns, since those are the busiest nodes. Then another
/// rack does. That rack fails once more, and returns only when the typing has stopped, so that its
/// catching up can be timed. On its own cluster the run causes the faults. With `--dir`,
/// `trials/outages` causes them on each server, by the same timetable.
public final class OutageRun {
  /// A kind of failure.
  public enum Fault {
    KILL,
    PAUSE,
    CUT,
    POWER,
    DISK,
    LOSS;

    /// Whether a signal can cause it.
    public boolean isSignal() {
      return this == KILL || this == PAUSE;
    }

    boolean endsTheProcess() {
      return this == KILL || this == POWER;
    }
  }

  /// How long the typing lasts by default. A rack that was killed is slow to start.
  public static final int DEFAULT_SECONDS = 60;

  /// With `--dir`, the last outage ends this long after the typing. The audit must fit in between.
  private static final int AUDIT_SECONDS = 8;

  /// A key that was due this long before a failure may still be held up by it.
  private static final double LEAD_SECONDS = 0.5;

  private static final double CALM_SECONDS = 2;

  /// The moments are in seconds of the measured time.
  record Outage(String what, List<String> nodes, double from, double back) {}

  private final Testbed testbed;
  private final Fault fault;
  private final @Nullable OutageMachines machines;
  private final String label;
  private final int seconds;
  private final List<Node> victim;
  private final List<Node> rack;
  private final List<Outage> outages = new ArrayList<>();

  /// @param machines null if the fault is a signal, or another process causes it
  public OutageRun(Testbed testbed, Fault fault, @Nullable OutageMachines machines) {
    this.machines = machines;
    this.testbed = testbed;
    this.fault = fault;
    label = fault.name().toLowerCase(Locale.ROOT) + ": ";
    seconds = testbed.options().seconds();
    List<Node> nodes = testbed.cluster().nodes();
    List<String> racks = nodes.stream().map(Node::rack).distinct().toList();
    rack = nodes.stream().filter(node -> node.rack().equals(racks.get(1))).toList();
    victim = nodes.stream().filter(node -> node.rack().equals(racks.get(2))).limit(1).toList();
  }

  /// @param readyMillis the target for a node's start, if there is one
  /// @param epochSecond when the measuring must begin, if the servers follow a timetable
  public void run(
      Measurements measurements, @Nullable Double readyMillis, @Nullable Long epochSecond) {
    LoadShape shape = LoadShape.desk().scaled(testbed.options().scale());
    try (var run = new LoadRun(testbed, shape, victim.getFirst())) {
      run.arrive();
      if (epochSecond != null) {
        run.beginAt(epochSecond, seconds);
      } else {
        run.begin(seconds);
      }
      double nodeReadyMillis = failAndReturn(run, "the busiest node", victim, 0.1, 0.25);
      failAndReturn(run, "a rack", rack, 0.45, 0.6);
      if (run.second() > 0.85 * seconds) {
        throw new BenchFailure("a rack took so long to return that it cannot fail again");
      }
      run.sleepUntil(0.85 * seconds);
      run.stopMetering();
      double againAt = fail(run, "the rack again", rack, 0.9);
      outages.add(new Outage("the rack again", namesOf(rack), againAt, seconds));
      RunLatencies latencies = run.end();
      run.answerCheck().checkLaptops();
      double matchMillis = healAndMatch(run);

      for (int i = 0; i < outages.size(); i++) {
        double next = i + 1 < outages.size() ? outages.get(i + 1).from() : seconds;
        add(measurements, outages.get(i), next - LEAD_SECONDS, latencies);
      }
      measurements.atMost(label + "all match after a heal, within", "ms", matchMillis, 2_000.0);
      if (fault == Fault.KILL) {
        measurements.atMost(
            label + "a node is ready after its start", "ms", nodeReadyMillis, readyMillis);
      }
      measurements.add(
          label + "laptops that had gone back to the rack",
          "",
          latencies.moves(namesOf(rack)::contains, againAt, Double.MAX_VALUE));
      List<String> byLoad = run.warmUpLoads().stream().map(ResourceUsage.Load::node).toList();
      measurements.add(
          label + "the failed node's place by CPU",
          "",
          byLoad.indexOf(victim.getFirst().name()) + 1);
      measurements.add(label + "refusals", "", latencies.refusals());
      latencies.addCosts(measurements, label, null);
      measurements.attach(label + "outages", outages);
    }
  }

  /// The moments are shares of the measured time. Returns how many milliseconds the nodes took to
  /// be ready.
  private double failAndReturn(LoadRun run, String what, List<Node> nodes, double at, double back) {
    double from = fail(run, what, nodes, at);
    run.sleepUntil(back * seconds);
    double returnedAt = run.second();
    outages.add(new Outage(what, namesOf(nodes), from, returnedAt));
    bringBack(nodes);
    return 1000 * (run.second() - returnedAt);
  }

  /// Returns the second at which they failed.
  private double fail(LoadRun run, String what, List<Node> nodes, double at) {
    run.sleepUntil(at * seconds);
    testbed.say(label + what + " fails " + namesOf(nodes));
    if (!(testbed.cluster() instanceof LocalCluster cluster)) {
      return at * seconds;
    }
    double from = run.second();
    switch (fault) {
      case KILL -> cluster.kill(nodes);
      case PAUSE -> cluster.pause(nodes);
      case CUT -> requireNonNull(machines).losePackets(nodes, 100);
      case LOSS -> requireNonNull(machines).losePackets(nodes, 10);
      case DISK -> requireNonNull(machines).slowDisks(nodes);
      case POWER -> {
        requireNonNull(machines).losePackets(nodes, 100);
        cluster.kill(nodes);
      }
    }
    return from;
  }

  private void bringBack(List<Node> nodes) {
    testbed.say(label + "bringing back " + nodes.size());
    if (testbed.cluster() instanceof LocalCluster cluster) {
      if (!fault.isSignal()) {
        requireNonNull(machines).heal();
      }
      if (fault.endsTheProcess()) {
        nodes.forEach(cluster::start);
      } else if (fault == Fault.PAUSE) {
        cluster.resume(nodes);
      }
    }
    nodes.forEach(testbed.cluster()::awaitReady);
  }

  /// Returns how many milliseconds the rack took to match, from the heal or, if its nodes had to be
  /// started, from when they were ready.
  private double healAndMatch(LoadRun run) {
    if (testbed.options().dir != null) {
      if (run.second() > seconds + AUDIT_SECONDS) {
        throw new BenchFailure("the rack was back before the audit had ended");
      }
      run.sleepUntil(seconds + AUDIT_SECONDS);
    }
    double healedAt = run.second();
    bringBack(rack);
    if (fault.endsTheProcess()) {
      healedAt = run.second();
    }
    run.answerCheck().checkHomes(rack);
    testbed.barrier().awaitOthers();
    double matchMillis = 1000 * (run.second() - healedAt);
    run.answerCheck().checkHomes(testbed.cluster().nodes());
    return matchMillis;
  }

  private void add(Measurements measurements, Outage outage, double until, RunLatencies latencies) {
    String name = label + outage.what();
    double from = outage.from() - LEAD_SECONDS;
    for (boolean hotOnly : List.of(true, false)) {
      Latencies calm = latencies.of(dueIn(hotOnly, from - CALM_SECONDS, from));
      Latencies down = latencies.of(dueIn(hotOnly, from, outage.back()));
      Latencies returning = latencies.of(dueIn(hotOnly, outage.back(), until));
      String where = hotOnly ? ", hot story, " : ", any story, ";
      double target = testbed.isBehindBalancer() ? 500 : fault.isSignal() ? 25 : 50;
      for (boolean seen : List.of(false, true)) {
        ToDoubleFunction<Latencies> worst = keys -> (seen ? keys.seen() : keys.saved()).worst();
        String what = where + (seen ? "seen" : "saved");
        double calmMillis = worst.applyAsDouble(calm);
        measurements.add(name + what + " in calm", "ms", calmMillis);
        measurements.atMost(
            name + " fails" + what + " above calm",
            "ms",
            Math.max(0, worst.applyAsDouble(down) - calmMillis),
            target);
        if (outage.back() < until) {
          measurements.atMost(
              name + " returns" + what + " above calm",
              "ms",
              Math.max(0, worst.applyAsDouble(returning) - calmMillis),
              target);
        }
      }
    }
    // One process stands for thousands of laptops, whose sockets all end at once.
    measurements.add(
        name + ", the generator's worst lateness meanwhile",
        "ms",
        latencies.of(dueIn(false, from, outage.back())).late().worst());
    Predicate<String> failed = outage.nodes()::contains;
    measurements.add(name + ", moves off it", "", latencies.moves(failed, from, outage.back()));
    measurements.add(
        name + ", other moves meanwhile",
        "",
        latencies.moves(failed.negate(), from, outage.back()));
  }

  private static Predicate<RunLatencies.Key> dueIn(boolean hotOnly, double from, double to) {
    return key -> (key.hot() || !hotOnly) && from <= key.second() && key.second() < to;
  }

  private static List<String> namesOf(List<Node> nodes) {
    return nodes.stream().map(Node::name).toList();
  }
}
