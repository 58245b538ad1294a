package org.quillhouse.trials.bench;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BenchOptions;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.relay.RelayTuning;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench capacity`: a [CapacitySearch] of the nodes, the bare relay and Hocuspocus, one
/// after another on one machine. Each laptop has the same work at every size.
@Command(
    name = "capacity",
    description =
        "The most laptops that are held within a seen p99, beside the relay and Hocuspocus.")
public final class CapacityBench extends ClusterBenchmark {
  /// A cluster of `to` nodes should hold `times` as many laptops as one of `from`.
  public record Growth(int from, int to, double times) {}

  public static final List<Growth> GROWTH = List.of(new Growth(3, 9, 2.7), new Growth(30, 90, 2.5));

  private static final int SEEN_P99_MILLIS = 100;
  private static final String FOR_EACH_CORE = "laptops for each busy server core";
  private static final int RELAY_HOMES = 3;
  private static final double CORES_FOR_AN_IDLE_LAPTOP = 0.3 / 10_000;

  enum Server {
    NODES,
    RELAY,
    HOCUSPOCUS
  }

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
  }

  @Option(
      names = "--sizes",
      split = ",",
      description = "The clusters to start, one after another (default: 3). Not with --dir.")
  List<Integer> sizes = List.of(3);

  @Option(
      names = "--servers",
      split = ",",
      description =
          "Any of nodes, relay and hocuspocus (default: all, or with --dir or --load desk only nodes).")
  List<Server> servers = List.of(Server.values());

  @Option(
      names = "--within",
      split = ",",
      paramLabel = "MS",
      description = "The seen p99s to search for (default: 100,20).")
  List<Integer> limitsMillis = List.of(SEEN_P99_MILLIS, 20);

  @Option(names = "--load", description = "yardstick (Hocuspocus's, the default) or desk.")
  Load load = Load.YARDSTICK;

  @Option(names = "--from", description = "The laptops that the nodes begin with (default: 1,250).")
  int from = 1_250;

  @Option(
      names = "--relay-from",
      description = "Those that the relay begins with (default: 7,500).")
  int relayFrom = 7_500;

  @Option(
      names = "--most",
      description = "The most that one process can run, for its files and heap (default: 8,000).")
  int most = 8_000;

  @Option(names = "--halvings", description = "How often to bisect after a miss (default: 3).")
  int halvings = 3;

  @Option(
      names = "--idle",
      description = "Also meters the nodes under so many idle laptops (default: 10,000).")
  int idleLaptops = 10_000;

  @Option(
      names = "--rival",
      paramLabel = "LAPTOPS",
      description = "Hocuspocus's laptops for each busy core, if this run does not measure it.")
  @Nullable Double rivalLaptops;

  @Option(
      names = "--only",
      paramLabel = "LAPTOPS",
      description =
          "Searches for nothing, and reports the latencies and a key's cost at this size.")
  int only;

  public CapacityBench() {
    options.laptops = BenchOptions.Laptops.LIGHT;
    options.nodes = 3;
    options.coresPerNode = 1;
    options.processes = 3;
  }

  /// The name of the figure that says how many laptops so many nodes held at 100 ms.
  public static String heldBy(int nodes) {
    return nodes + " nodes: held";
  }

  @Override
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    if (only > 0) {
      return super.runAll(barrier);
    }
    List<Measurements> runs = Stream.generate(Measurements::new).limit(options.runs()).toList();
    boolean compares = options.dir == null && load == Load.YARDSTICK;
    for (Measurements run : runs) {
      for (int millis :
          compares && servers.contains(Server.RELAY) ? limitsMillis : List.<Integer>of()) {
        var tuning = millis >= SEEN_P99_MILLIS ? RelayTuning.THROUGHPUT : RelayTuning.LATENCY;
        on(
            new Testbed(options, barrier, RELAY_HOMES, tuning),
            testbed -> searchRelay(testbed, millis, run));
      }
      if (compares && servers.contains(Server.HOCUSPOCUS)) {
        searchHocuspocus(barrier, run);
      }
      for (int size :
          options.dir != null
              ? List.of(0)
              : servers.contains(Server.NODES) ? sizes : List.<Integer>of()) {
        onCluster(
            barrier,
            size,
            testbed -> {
              run(testbed, run);
              return true;
            });
      }
      addGrowth(run);
    }
    return runs;
  }

  @Override
  public void run(Testbed testbed, Measurements run) {
    if (only > 0) {
      RunLatencies latencies = LoadRun.run(testbed, load.of(only));
      latencies.addLatencies(run, "", false, null);
      latencies.addCosts(run, "", null);
      return;
    }
    int nodes = testbed.cluster().nodes().size();
    String server = nodes + " nodes";
    // The first try only compiles the nodes' code. Later ones serve every limit.
    attempt(testbed, Math.max(load.step, from / load.step * load.step));
    var tried = new HashMap<Integer, List<CapacitySearch.Attempt>>();
    for (int millis : limitsMillis) {
      CapacitySearch.Result result =
          search(testbed.barrier()).run(from, millis, laptops -> attempt(testbed, laptops), tried);
      Optional<Double> ofRelay =
          valueOf(run, label("relay", millis) + "held")
              .filter(_ -> nodes == RELAY_HOMES)
              .map(held -> held * (millis >= SEEN_P99_MILLIS ? 2.0 / 3 : 0.5));
      Optional<Double> ofRival =
          valueOf(run, label("Hocuspocus", millis) + FOR_EACH_CORE)
              .or(() -> Optional.ofNullable(rivalLaptops).filter(_ -> millis == SEEN_P99_MILLIS))
              .map(laptops -> 2 * laptops);
      add(run, label(server, millis), result, ofRelay.orElse(null), ofRival.orElse(null));
    }
    if (idleLaptops > 0) {
      double cores = LoadRun.run(testbed, LoadShape.idle(idleLaptops)).serverCores();
      run.atMost(
          "%s: CPU under %,d idle laptops".formatted(server, idleLaptops),
          "cores",
          cores,
          idleLaptops * CORES_FOR_AN_IDLE_LAPTOP);
    }
  }

  private boolean searchRelay(Testbed testbed, int millis, Measurements run) {
    int first = millis >= SEEN_P99_MILLIS ? relayFrom : relayFrom / 2;
    attempt(testbed, first / 2);
    add(
        run,
        label("relay", millis),
        search(testbed.barrier()).run(first, millis, laptops -> attempt(testbed, laptops)),
        null,
        null);
    return true;
  }

  /// The other parts wait at each try, so that none takes the leader for dead.
  private void searchHocuspocus(Barrier barrier, Measurements run) {
    HocuspocusKit kit = barrier.isLeader() ? new HocuspocusKit(options.seconds()) : null;
    CapacitySearch.Result result =
        search(barrier)
            .run(
                1_250,
                SEEN_P99_MILLIS,
                laptops ->
                    agree(
                        barrier,
                        kit == null ? CapacitySearch.Attempt.NONE : kit.attempt(laptops),
                        "Hocuspocus, "));
    add(run, label("Hocuspocus", SEEN_P99_MILLIS), result, null, null);
  }

  private CapacitySearch search(Barrier barrier) {
    return new CapacitySearch(load.step, most * barrier.parts(), halvings);
  }

  private CapacitySearch.Attempt attempt(Testbed testbed, int laptops) {
    RunLatencies latencies = LoadRun.run(testbed, load.of(laptops));
    RunLatencies.Latencies all = latencies.of(_ -> true);
    double seenP99 =
        Math.max(
            latencies.of(RunLatencies.Key::hot).seen().p99(),
            latencies.of(key -> !key.hot()).seen().p99());
    boolean isMetered = latencies.nodesRead() == testbed.cluster().nodes().size();
    return agree(
        testbed.barrier(),
        new CapacitySearch.Attempt(
            laptops,
            all.saved().p99(),
            seenP99,
            all.late().p99(),
            latencies.serverCores(),
            isMetered),
        "");
  }

  /// Only the leader has the figures, and every part must choose the same next try.
  private static CapacitySearch.Attempt agree(
      Barrier barrier, CapacitySearch.Attempt own, String prefix) {
    if (barrier.isLeader()) {
      System.err.println(prefix + own);
    }
    return barrier.share(own, CapacitySearch.Attempt.class);
  }

  private static String label(String server, int millis) {
    return server + (millis == SEEN_P99_MILLIS ? ": " : ", within " + millis + " ms: ");
  }

  private static void add(
      Measurements run,
      String label,
      CapacitySearch.Result result,
      @Nullable Double held,
      @Nullable Double forEachCore) {
    run.atLeast(label + "held", "laptops", result.best().laptops(), held);
    run.add(label + "seen p99 there", "ms", result.best().seenP99());
    run.atLeast(label + FOR_EACH_CORE, "", result.best().laptopsForEachBusyCore(), forEachCore);
    run.atMost(
        label + "void, as the generator was the limit", "1 = yes", result.isVoid() ? 1 : 0, 0.0);
    run.attach(label + "attempts", result.attempts());
  }

  private static Optional<Double> valueOf(Measurements run, String name) {
    return run.all().stream()
        .filter(it -> it.name().equals(name))
        .map(Measurements.Figure::value)
        .findAny();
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
