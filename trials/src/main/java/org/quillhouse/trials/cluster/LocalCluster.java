package org.quillhouse.trials.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.Node;

/// A cluster of real node processes on this machine, and the faults that can be done to them.
///
/// ```java
/// try (var cluster = LocalCluster.of(3).start()) { cluster.kill(cluster.node("n1")); }
/// ```
///
/// Node `i` is named `n{i+1}` and stands in rack `r{i%3+1}`. Closing kills every node, and deletes
/// the folder if none was given. Different threads may work on different nodes.
public final class LocalCluster extends ClusterDirectory {
  private static final int RACKS = 3;

  private final Options options;
  private final List<PortBlock> ports;
  private final Map<String, Process> processes = new ConcurrentHashMap<>();

  /// How a cluster is to be made.
  public static final class Options {
    private final int count;
    private @Nullable Path dir;
    private IntFunction<String> hosts = _ -> "127.0.0.1";
    private boolean tls;
    private List<String> command = List.of("node");
    private List<String> initOptions = List.of();
    private List<String> jvmOptions = List.of();
    private Function<Node, List<String>> wrapper = _ -> List.of();
    private Path initLauncher = Launcher.checkout();
    private Function<Node, Path> launcher = _ -> initLauncher;

    private Options(int count) {
      this.count = count;
    }

    /// Keeps the cluster and its logs in this folder, also after closing.
    public Options in(Path folder) {
      dir = folder;
      return this;
    }

    /// Uses TLS, although the nodes are on loopback.
    public Options tls() {
      tls = true;
      return this;
    }

    /// Gives each node, by its index, an address.
    public Options hosts(IntFunction<String> addresses) {
      hosts = addresses;
      return this;
    }

    /// Runs this subcommand on each node's configuration, in place of `node`.
    public Options command(String... words) {
      command = List.of(words);
      return this;
    }

    public Options initOptions(String... more) {
      initOptions = List.of(more);
      return this;
    }

    public Options jvmOptions(String... more) {
      jvmOptions = List.of(more);
      return this;
    }

    /// Puts a command that ends by `exec`ing its arguments, such as `taskset`, before each node's,
    /// and before any that was given earlier.
    public Options wrapper(Function<Node, List<String>> command) {
      Function<Node, List<String>> inner = wrapper;
      wrapper = node -> Stream.of(command, inner).flatMap(it -> it.apply(node).stream()).toList();
      return this;
    }

    /// Runs `init` and the nodes of the checkout in `root`.
    public Options checkout(Path root) {
      initLauncher = root.toAbsolutePath().resolve("quillhouse");
      return this;
    }

    /// Chooses the launcher at each start of a node, in place of `./quillhouse`.
    public Options launcher(Function<Node, Path> choice) {
      launcher = choice;
      return this;
    }

    /// Pins the nodes to these cores or ranges of cores, one each in turn. With none, none is
    /// pinned.
    public Options cores(List<String> cores) {
      return cores.isEmpty()
          ? this
          : wrapper(node -> {
            int index = Integer.parseInt(node.name().substring(1)) - 1;
            return List.of("taskset", "-c", cores.get(index % cores.size()));
          });
    }

    /// Runs `init`, and starts no node.
    public LocalCluster init() {
      Path folder = dir == null ? temporaryFolder() : dir;
      var ports = new ArrayList<PortBlock>();
      var arguments = new ArrayList<>(List.of("init", "--dir", folder.toString()));
      try {
        for (int i = 0; i < count; i++) {
          ports.add(PortBlock.claim());
          arguments.add("--node");
          arguments.add(
              "n%d,r%d,%s:%d"
                  .formatted(i + 1, i % RACKS + 1, hosts.apply(i), ports.getLast().first()));
        }
        arguments.add(tls ? "--tls" : "--plaintext");
        arguments.addAll(initOptions);
        Launcher.run(Launcher.quillhouse(initLauncher, List.of(Launcher.QUICK_START), arguments))
            .orThrow();
        return new LocalCluster(this, folder, ports);
      } catch (RuntimeException e) {
        ports.forEach(PortBlock::close);
        throw e;
      }
    }

    /// Runs `init`, starts every node, and waits until all are ready.
    public LocalCluster start() {
      LocalCluster cluster = init();
      try {
        cluster.nodes().forEach(cluster::start);
        cluster.awaitReady();
        return cluster;
      } catch (RuntimeException e) {
        cluster.close();
        throw e;
      }
    }
  }

  private LocalCluster(Options options, Path dir, List<PortBlock> ports) {
    super(dir);
    this.options = options;
    this.ports = ports;
  }

  public static Options of(int nodes) {
    return new Options(nodes);
  }

  /// Nodes that live for seconds, in which the optimising compiler would only double their cost.
  public static Options brief(int nodes) {
    return of(nodes).jvmOptions(Launcher.QUICK_START);
  }

  /// Starts a node that is not running, without waiting for it to be ready.
  public void start(Node node) {
    start(node, options.jvmOptions);
  }

  public void start(Node node, List<String> jvmOptions) {
    if (isRunning(node)) {
      throw new IllegalStateException(node.name() + " is running already");
    }
    var arguments = new ArrayList<>(options.command);
    arguments.add(node.config().toString());
    var builder =
        Launcher.quillhouse(options.launcher.apply(node), jvmOptions, arguments)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log(node).toFile()));
    builder.command().addAll(0, options.wrapper.apply(node));
    processes.put(node.name(), Launcher.start(builder));
  }

  public boolean isRunning(Node node) {
    Process process = processes.get(node.name());
    return process != null && process.isAlive();
  }

  /// The node's latest process.
  public Process process(Node node) {
    return Objects.requireNonNull(processes.get(node.name()), "never started");
  }

  /// Where the node's output goes, over all its starts.
  public Path log(Node node) {
    return dir().resolve(node.name() + ".log");
  }

  /// `kill -9`, and waits until the process is gone.
  public void kill(Node node) {
    kill(List.of(node));
  }

  /// Signals all of them before waiting for any.
  public void kill(List<Node> nodes) {
    nodes.forEach(node -> process(node).toHandle().destroyForcibly());
    nodes.forEach(node -> process(node).onExit().join());
  }

  /// Asks the node to stop, with SIGTERM, and waits until it has.
  public void stop(Node node) {
    process(node).toHandle().destroy();
    process(node).onExit().join();
  }

  public void pause(Node node) {
    pause(List.of(node));
  }

  public void resume(Node node) {
    Launcher.signal(process(node), "CONT");
  }

  /// Pauses all of them in the same instant, and waits until they stand still.
  public void pause(List<Node> nodes) {
    Launcher.pause(nodes.stream().map(this::process).toList());
  }

  public void resume(List<Node> nodes) {
    Launcher.signal(nodes.stream().map(this::process).toList(), "CONT");
  }

  /// Kills the node, starts it, and waits until it is ready.
  public void restart(Node node) {
    kill(node);
    start(node);
    awaitReady(node);
  }

  /// Deletes a stopped node's data folder.
  public void wipe(Node node) {
    Folders.delete(node.data());
  }

  /// Copies a stopped or paused node's data folder.
  public void copyData(Node node, Path backup) {
    Folders.replace(backup, node.data());
  }

  /// Gives a stopped node the disk that it had when `backup` was made.
  public void restoreData(Node node, Path backup) {
    Folders.replace(node.data(), backup);
  }

  /// The story on a stopped node's disk, or nothing if it holds no copy.
  public Optional<String> inspect(Node node, String story) {
    var result = Launcher.run("inspect", node.data().toString(), "--story", story);
    return result.status() == 1 && result.stderr().contains("no copy")
        ? Optional.empty()
        : Optional.of(result.orThrow());
  }

  @Override
  void checkStillStarting(Node node) {
    if (!isRunning(node)) {
      throw new IllegalStateException(node.name() + " is not running:\n" + endOfLog(node));
    }
  }

  @Override
  public void close() {
    super.close();
    processes.values().forEach(process -> process.toHandle().destroyForcibly());
    processes.values().forEach(process -> process.onExit().join());
    ports.forEach(PortBlock::close);
    if (options.dir == null) {
      keepLogs();
      Folders.delete(dir());
    }
  }

  /// A test that has failed has also closed its cluster, so the suite names a folder for the logs.
  private void keepLogs() {
    String folder = System.getenv("QUILLHOUSE_TEST_LOGS");
    if (folder == null) {
      return;
    }
    try {
      Path kept =
          Files.createTempDirectory(Files.createDirectories(Path.of(folder)), caller() + "-");
      for (String name : processes.keySet()) {
        Path log = dir().resolve(name + ".log");
        if (Files.exists(log)) {
          Files.copy(log, kept.resolve(log.getFileName()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// The test that is closing this cluster, as in `CrashTest.aNodeThatIsKilled`.
  private static String caller() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames.filter(it -> it.getClassName().endsWith("Test")).reduce((_, outer) -> outer))
        .map(it -> it.getClassName().replaceAll(".*\\.", "") + "." + it.getMethodName())
        .orElse("cluster");
  }

  private String endOfLog(Node node) {
    try {
      List<String> lines = Files.readAllLines(log(node));
      return String.join("\n", lines.subList(Math.max(0, lines.size() - 40), lines.size()));
    } catch (IOException e) {
      return e.toString();
    }
  }

  private static Path temporaryFolder() {
    try {
      return Files.createTempDirectory("quillhouse-cluster");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
