package org.quillhouse.trials.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
/// bisects three times. Nodes that share a machine share its cores, so only separate machines can
/// show what more nodes hold.
@Command(
    name = "capacity",
    description = "The most laptops that are held at a seen p99 of 100 ms, by the number of nodes.")
public final class CapacityBench extends ClusterBenchmark {
  private static final double SEEN_P99_MILLIS = 100;
  private static final int HALVINGS = 3;

  /// Twice what one core of Hocuspocus holds under the same load.
  private static final double LAPTOPS_A_CORE = 2_500;

  enum Load {
    DESK,
    /// Every laptop types 3 keys a second, 2.1 of them to a small story, as Hocuspocus was
    /// measured.
    YARDSTICK
  }

  /// One run of the search. `held` says whether it met the target.
  record Attempt(int laptops, double seenP99, double lateP99, double serverCores, boolean held) {}

  @Option(
      names = "--sizes",
      split = ",",
      description = "The clusters to start, one after another (default: 3,9,30). Not with --dir.")
  List<Integer> sizes = List.of(3, 9, 30);

  @Option(names = "--load", description = "desk (the default) or yardstick.")
  Load load = Load.DESK;

  @Option(names = "--from", description = "The laptops to begin with (default: 1,050).")
  int from = 1_050;

  @Option(
      names = "--most",
      description = "The most that one part can run, for its files and heap (default: 4,200).")
  int most = 4_200;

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
    for (Measurements run : runs) {
      var held = run.all().stream().filter(figure -> figure.unit().equals("laptops")).toList();
      if (held.size() > 1 && held.getFirst().value() > 0) {
        boolean asTargeted = load == Load.DESK && sizes.getFirst() == 3 && sizes.getLast() == 30;
        run.atLeast(
            "%d nodes against %d".formatted(sizes.getLast(), sizes.getFirst()),
            "times",
            held.getLast().value() / held.getFirst().value(),
            asTargeted ? Double.valueOf(8) : null);
      }
    }
    return runs;
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    var attempts = new ArrayList<Attempt>();
    int limit = most * testbed.barrier().parts();
    var best = new Attempt(0, 0, 0, 0, true);
    int missed = 0;
    for (int halvings = 0; halvings < HALVINGS && best.laptops() < limit; ) {
      int laptops = Math.min(limit, Math.max(from, 2 * best.laptops()));
      if (missed > 0) {
        laptops = (best.laptops() + missed) / 2;
        halvings++;
      }
      attempts.add(attempt(testbed, laptops));
      if (attempts.getLast().held()) {
        best = attempts.getLast();
      } else {
        missed = laptops;
      }
    }
    String label = testbed.cluster().nodes().size() + " nodes: ";
    measurements.atLeast(label + "held", "laptops", best.laptops(), null);
    measurements.add(
        label + "the search ended at --most, not at a miss", "1 = yes", missed == 0 ? 1 : 0);
    measurements.add(label + "seen p99 there", "ms", best.seenP99());
    measurements.add(
        label + "generator's lateness p99 at the last try", "ms", attempts.getLast().lateP99());
    measurements.atLeast(
        label + "laptops for each busy server core",
        "",
        best.serverCores() == 0 ? 0 : best.laptops() / best.serverCores(),
        load == Load.YARDSTICK ? Double.valueOf(LAPTOPS_A_CORE) : null);
    measurements.attach(label + "attempts", attempts);
  }

  private Attempt attempt(Testbed testbed, int laptops) {
    LoadShape shape =
        switch (load) {
          case DESK -> LoadShape.desks((double) laptops / LoadShape.desk().laptops());
          case YARDSTICK ->
              new LoadShape(
                  new LoadShape.Hot(0, 0, 0, 0, false),
                  new LoadShape.Ordinary((int) Math.ceil(laptops / 2.1), laptops, 3, 0, false));
        };
    RunLatencies latencies = LoadRun.run(testbed, shape);
    double p99 =
        Math.max(
            latencies.of(RunLatencies.Key::hot).seen().p99(),
            latencies.of(k -> !k.hot()).seen().p99());
    boolean held = testbed.barrier().agree(p99 <= SEEN_P99_MILLIS ? 1 : 0) == 1;
    testbed.say("%,d laptops: %s".formatted(laptops, held ? "held" : "not held"));
    return new Attempt(
        laptops, p99, latencies.of(_ -> true).late().p99(), latencies.serverCores(), held);
  }
}
