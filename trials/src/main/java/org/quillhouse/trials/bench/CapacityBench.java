package org.quillhouse.trials.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench capacity`. It doubles the laptops until a run misses the target, and then
/// bisects. Each laptop has the same work at every size. Nodes that share a machine share its
/// cores, so only separate machines can show what more nodes hold.
@Command(
    name = "capacity",
    description = "The most laptops that are held at a seen p99 of 100 ms, by the number of nodes.")
public final class CapacityBench extends ClusterBenchmark {
  /// A cluster of `to` nodes should hold `times` as many laptops as one of `from`.
  public record Growth(int from, int to, double times) {}

  public static final List<Growth> GROWTH = List.of(new Growth(3, 30, 8), new Growth(30, 90, 2.5));

  private static final double SEEN_P99_MILLIS = 100;

  enum Load {
    /// Hocuspocus's: every laptop types 3 keys a second, 2.1 of them to a small story.
    YARDSTICK(250),
    /// Whole desks, since part of one has a smaller hot story and so less work for each laptop.
    DESK(LoadShape.desk().laptops());

    private final int step;

    Load(int step) {
      this.step = step;
    }

    LoadShape of(int laptops) {
      return switch (this) {
        case YARDSTICK -> LoadShape.rivalsDesk(laptops);
        case DESK -> LoadShape.desks(laptops / step);
      };
    }

    int roundDown(int laptops) {
      return laptops / step * step;
    }
  }

  /// One run of the search. `held` says whether it met the target.
  record Attempt(int laptops, double seenP99, double lateP99, double serverCores, boolean held) {}

  @Option(
      names = "--sizes",
      split = ",",
      description = "The clusters to start, one after another (default: 3,9,30). Not with --dir.")
  List<Integer> sizes = List.of(3, 9, 30);

  @Option(names = "--load", description = "yardstick (Hocuspocus's, the default) or desk.")
  Load load = Load.YARDSTICK;

  @Option(names = "--from", description = "The laptops to begin with (default: 1,250).")
  int from = 1_250;

  @Option(
      names = "--most",
      description = "The most that one part can run, for its files and heap (default: 4,200).")
  int most = 4_200;

  @Option(names = "--halvings", description = "How often to bisect after a miss (default: 3).")
  int halvings = 3;

  @Option(
      names = "--rival",
      paramLabel = "LAPTOPS",
      description = "Hocuspocus's laptops for each busy core here. The target is twice that.")
  @Nullable Double rivalLaptops;

  @Override
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    List<Measurements> runs = Stream.generate(Measurements::new).limit(options.runs()).toList();
    for (int size : options.dir == null ? sizes : List.of(0)) {
      onCluster(
          barrier,
          size,
          testbed -> {
            runs.forEach(measurements -> run(testbed, measurements));
            return true;
          });
    }
    runs.forEach(CapacityBench::addGrowth);
    return runs;
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    var attempts = new ArrayList<Attempt>();
    int limit = load.roundDown(most * testbed.barrier().parts());
    var best = new Attempt(0, 0, 0, 0, true);
    int missed = 0;
    int laptops = Math.min(limit, Math.max(load.step, load.roundDown(from)));
    for (int halved = 0; laptops > best.laptops() && halved <= halvings; ) {
      attempts.add(attempt(testbed, laptops));
      if (attempts.getLast().held()) {
        best = attempts.getLast();
      } else {
        missed = laptops;
      }
      if (missed == 0) {
        laptops = Math.min(limit, 2 * laptops);
      } else {
        laptops = load.roundDown((best.laptops() + missed) / 2);
        halved++;
      }
    }
    int nodes = testbed.cluster().nodes().size();
    String label = nodes + " nodes: ";
    measurements.atLeast(heldBy(nodes), "laptops", best.laptops(), null);
    measurements.add(
        label + "the search ended at --most, not at a miss", "1 = yes", missed == 0 ? 1 : 0);
    measurements.add(label + "seen p99 there", "ms", best.seenP99());
    measurements.add(
        label + "generator's lateness p99 at the last try",
        "ms",
        attempts.isEmpty() ? 0 : attempts.getLast().lateP99());
    measurements.atLeast(
        label + "laptops for each busy server core",
        "",
        best.serverCores() == 0 ? 0 : best.laptops() / best.serverCores(),
        rivalLaptops == null ? null : 2 * rivalLaptops);
    measurements.attach(label + "attempts", attempts);
  }

  /// The name of the figure that says how many laptops so many nodes held.
  public static String heldBy(int nodes) {
    return nodes + " nodes: held";
  }

  private Attempt attempt(Testbed testbed, int laptops) {
    RunLatencies latencies = LoadRun.run(testbed, load.of(laptops));
    double p99 =
        Math.max(
            latencies.of(RunLatencies.Key::hot).seen().p99(),
            latencies.of(k -> !k.hot()).seen().p99());
    // A node that is too busy to report its CPU would make the cluster look cheaper.
    boolean allRead = latencies.nodesRead() == testbed.cluster().nodes().size();
    boolean held = testbed.barrier().agree(p99 <= SEEN_P99_MILLIS && allRead ? 1 : 0) == 1;
    testbed.say(
        "%,d laptops: %s (seen p99 %.0f ms, %.2f cores)"
            .formatted(laptops, held ? "held" : "not held", p99, latencies.serverCores()));
    return new Attempt(
        laptops, p99, latencies.of(_ -> true).late().p99(), latencies.serverCores(), held);
  }

  private static void addGrowth(Measurements run) {
    Map<String, Double> values = new HashMap<>();
    run.all().forEach(figure -> values.put(figure.name(), figure.value()));
    for (Growth growth : GROWTH) {
      double small = values.getOrDefault(heldBy(growth.from()), 0.0);
      Double large = values.get(heldBy(growth.to()));
      if (small > 0 && large != null) {
        String name = "%d nodes against %d".formatted(growth.to(), growth.from());
        run.atLeast(name, "times", large / small, growth.times());
      }
    }
  }
}
