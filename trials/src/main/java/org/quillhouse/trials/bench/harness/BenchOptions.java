package org.quillhouse.trials.bench.harness;

import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.relay.RelayTuning;
import org.quillhouse.trials.cluster.LocalCluster;
import picocli.CommandLine.Option;

/// The options that every cluster benchmark takes.
public final class BenchOptions {
  static final int FULL_NODES = 30;

  @Option(names = "--seed", description = "Decides who types what and when (default: 1).")
  long seed = 1;

  @Option(names = "--runs", description = "Runs, each with new stories and laptops (default: 3).")
  int runs = 3;

  @Option(
      names = "--seconds",
      description = "How long each run is measured (default: ${DEFAULT-VALUE}).")
  public int seconds = 30;

  @Option(
      names = "--warm-up",
      description = "Seconds of typing before that (default: ${DEFAULT-VALUE}).")
  public int warmUpSeconds = 15;

  @Option(names = "--scale", description = "Multiplies the laptops and the stories (default: 1).")
  double scale = 1;

  @Option(names = "--json", description = "Prints one JSON object, with a timeline of each run.")
  boolean json;

  @Option(
      names = "--nodes",
      description = "The size of the cluster to start (default: ${DEFAULT-VALUE}).")
  public int nodes = FULL_NODES;

  public boolean tls = true;

  @Option(
      names = "--tls",
      description = "Starts that cluster with TLS (the default, but for train and browser).")
  void withTls(boolean given) {
    tls |= given;
  }

  @Option(names = "--plaintext", description = "Starts it without TLS.")
  void withoutTls(boolean given) {
    tls &= !given;
  }

  /// What the laptops of a load are.
  public enum Laptops {
    REAL,
    /// One in a hundred is still real, to check the texts.
    LIGHT
  }

  @Option(
      names = "--laptops",
      description = "real, or light with 1%% real (default: ${DEFAULT-VALUE}).")
  public Laptops laptops = Laptops.REAL;

  @Option(
      names = "--carets",
      description = "Laptops send and get carets, as the editor's page does.")
  public boolean carets;

  @Option(
      names = "--processes",
      description =
          "Divides the laptops among this many processes here. Each needs two open files for a laptop (default: ${DEFAULT-VALUE}).")
  public int processes = 1;

  @Option(
      names = "--cores-per-node",
      description =
          "Gives each node so many cores, and the laptops the rest. With 0 all share them (default: ${DEFAULT-VALUE}).")
  public int coresPerNode;

  @Option(
      names = "--relay",
      paramLabel = "TUNING",
      description = "Runs the bare relay in place of three nodes, tuned for throughput or latency.")
  @Nullable RelayTuning relay;

  @Option(
      names = "--node-options",
      paramLabel = "OPTIONS",
      description = "JVM options for that cluster's nodes, such as a flight recording.")
  String nodeOptions = "";

  @Option(
      names = "--nodes-from",
      paramLabel = "CHECKOUT",
      description = "Runs another checkout's nodes, so that two versions get the same load.")
  @Nullable Path nodesFrom;

  @Option(
      names = "--node-cores",
      paramLabel = "CORES",
      split = ",",
      description =
          "Pins that cluster's nodes to these cores, or ranges of cores, one each in turn.")
  List<String> nodeCores = List.of();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Drives the running cluster that init described in DIR, and starts none.")
  public @Nullable Path dir;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Where laptops keep their files, on a real disk (default: the temp folder).")
  public Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  /// No choice of the user's: where a benchmark puts the nodes that it starts.
  public UnaryOperator<LocalCluster.Options> housing = UnaryOperator.identity();

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Runs the I-th of N shares of the laptops, from 1. Part 1 prints the result.")
  String part = "1/1";

  @Option(
      names = "--meet",
      paramLabel = "HOST:PORT",
      description = "Where part 1 listens for the others, which send it their measurements.")
  @Nullable String meet;

  @Option(
      names = "--path-seconds",
      description = "How long several parts first test the network with bare sockets (default: 5).")
  int pathSeconds = 5;

  @Option(
      names = "--machines",
      paramLabel = "TEXT",
      description = "For the report: what the nodes and the laptops run on.")
  @Nullable String machines;

  @Option(
      names = "--commit",
      description = "For the report: the commit that is measured (default: this checkout's).")
  @Nullable String commit;

  public long seed() {
    return seed;
  }

  public int runs() {
    return runs;
  }

  public int seconds() {
    return seconds;
  }

  public int warmUpSeconds() {
    return warmUpSeconds;
  }

  public double scale() {
    return scale;
  }

  public int nodes() {
    return nodes;
  }

  /// For light laptops it is a prime, so that every process and every node gets real ones.
  public int oneRealIn() {
    return laptops == Laptops.REAL ? 1 : 97;
  }

  public int scaled(int count) {
    return count == 0 ? 0 : (int) Math.max(1, Math.round(count * scale));
  }
}
