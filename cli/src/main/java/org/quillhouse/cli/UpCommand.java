package org.quillhouse.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.NodeAddress;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.config.SnapshotRestores;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    description = "Runs a whole cluster on this machine, and prints links that sign two users in.")
final class UpCommand implements Callable<Integer> {
  private static final Duration CATCHING_UP = Duration.ofSeconds(10);
  private static final int DEFAULT_PORT = 7400;
  private static final int POLL_MILLIS = 50;
  private static final int STOP_SECONDS = 5;

  /// Apple's devices refuse a server's certificate that is valid for more than 825 days.
  private static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(820);

  @Spec CommandSpec spec;

  @Option(names = "--nodes", paramLabel = "N", description = "Three (the default) or more.")
  @Nullable Integer count;

  @Option(names = "--dir", paramLabel = "DIR", description = "Where all is kept (.quillhouse).")
  Path dir = FolderOption.DEFAULT;

  @Option(names = "--port", paramLabel = "PORT", description = "The first node's (7400).")
  @Nullable Integer port;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "This machine's name or address on the network, so that others can join, with TLS. Only for a new DIR.")
  @Nullable String host;

  /// Guarded by `this`, like `stopping`, since Ctrl-C comes on a thread of its own.
  private final List<ChildNode> children = new ArrayList<>();

  private boolean stopping;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var folder = new ClusterFolder(dir, CERTIFICATE_LIFETIME);
    var examples = new ExampleStories(folder);
    List<Member> wanted = wantedNodes();
    if (!folder.isFounded()) {
      wanted.forEach(member -> checkIsFree(NodeAddress.of(member.url())));
      System.err.printf("Making a cluster of %d nodes in %s%n", wanted.size(), folder.path());
      InitCommand.found(
          folder, wanted, Shards.DEFAULT, InitCommand.REPLACE_AFTER, SnapshotRestores.OFFLINE);
      examples.markDue();
    }
    List<ClusterFile.Entry> nodes = folder.clusterFile().nodes();
    String founded = NodeAddress.of(nodes.getFirst().url()).host();
    if (host != null && !founded.equals(NodeAddress.of(wanted.getFirst().url()).host())) {
      throw new SetupException(
          "the cluster in " + folder.path() + " is on " + founded + "; give --host a new --dir");
    }
    if ((count != null && count != nodes.size())
        || (port != null && port != NodeAddress.of(nodes.getFirst().url()).port())) {
      System.err.println(
          folder.path() + " holds a cluster already, which keeps its nodes and ports.");
    }
    try (var lock = FileChannel.open(folder.path().resolve("up.lock"), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new SetupException("the cluster in " + folder.path() + " is up already");
      }
      Runtime.getRuntime().addShutdownHook(new Thread(this::onInterrupt));
      try {
        startAll(folder, nodes);
        examples.writeIfDue();
        Invitation.print(folder);
        explainWaiting(folder, nodes);
        watch();
        Thread.currentThread().join();
        return 0;
      } finally {
        stopAll();
      }
    }
  }

  private List<Member> wantedNodes() {
    int nodes = count == null ? Placement.HOMES : count;
    int first = port == null ? DEFAULT_PORT : port;
    if (nodes < Placement.HOMES) {
      throw new ParameterException(spec.commandLine(), "a cluster has at least three nodes");
    }
    if (first < 1 || first + (long) nodes * NodeAddress.PORTS > 65_536) {
      throw new ParameterException(spec.commandLine(), "each node needs ten ports below 65536");
    }
    return IntStream.range(0, nodes)
        .mapToObj(i ->
            new Member(
                "n" + (i + 1),
                "r" + (i % Placement.HOMES + 1),
                urlAt(first + i * NodeAddress.PORTS)))
        .toList();
  }

  private String urlAt(int port) {
    var address = new NodeAddress(host == null ? "127.0.0.1" : host, port);
    String url = address.url(/* tls= */ !address.isLoopback());
    try {
      if (NodeAddress.of(url).literal().filter(InetAddress::isAnyLocalAddress).isEmpty()) {
        return url;
      }
    } catch (IllegalArgumentException _) {
      // It has a scheme, a port or a path.
    }
    throw new ParameterException(
        spec.commandLine(), "--host takes the name or address by which others reach this machine");
  }

  // Before anything is written, so that the same folder can be tried with another port.
  private static void checkIsFree(NodeAddress address) {
    InetAddress local;
    try {
      local = InetAddress.getByName(address.host());
      new ServerSocket(0, 1, local).close();
    } catch (IOException e) {
      throw new SetupException(address.host() + " is not a name or address of this machine", e);
    }
    for (int port : new int[] {address.port(), address.peerPort()}) {
      try {
        new ServerSocket(port, 1, local).close();
      } catch (IOException e) {
        throw new SetupException("cannot listen on port " + port + "; try another --port", e);
      }
    }
  }

  // A few at a time: thirty JVMs that start at once on two cores all take a long, silent while.
  private void startAll(ClusterFolder folder, List<ClusterFile.Entry> nodes)
      throws IOException, InterruptedException {
    int atOnce = Math.max(Placement.HOMES, Runtime.getRuntime().availableProcessors());
    System.err.printf("Starting %d nodes%n", nodes.size());
    var waiting = new ArrayDeque<>(nodes);
    var starting = new ArrayList<ChildNode>();
    try (var admin = new AdminClient(folder)) {
      for (int ready = 0; ready < nodes.size(); ) {
        while (starting.size() < atOnce && !waiting.isEmpty()) {
          starting.add(start(waiting.remove(), folder.path()));
        }
        Thread.sleep(POLL_MILLIS);
        for (ChildNode child : List.copyOf(starting)) {
          if (isReady(admin, child)) {
            starting.remove(child);
            System.err.printf(
                "[%d/%d] %s is ready at %s%n",
                ++ready, nodes.size(), child.entry().name(), child.entry().url());
          }
        }
      }
    }
  }

  private synchronized ChildNode start(ClusterFile.Entry entry, Path folder) throws IOException {
    ChildNode child = ChildNode.start(entry, folder);
    children.add(child);
    return child;
  }

  private static boolean isReady(AdminClient admin, ChildNode child) throws IOException {
    boolean answers = admin.view(child.entry().url()).join().isPresent();
    if (!child.process().isAlive()) {
      throw new SetupException(child.entry().name() + " did not start: " + child.exitReason());
    }
    return answers;
  }

  /// After a reboot the nodes soon vouch for each other. Copied folders never do (R16), and only
  /// the user knows whether they are the latest.
  private static void explainWaiting(ClusterFolder folder, List<ClusterFile.Entry> nodes)
      throws InterruptedException {
    long began = System.nanoTime();
    List<ClusterFile.Entry> waiting = nodes;
    try (var admin = new AdminClient(folder)) {
      do {
        Thread.sleep(POLL_MILLIS);
        waiting = waiting.stream().filter(node -> waitsAsCopy(admin, node)).toList();
      } while (!waiting.isEmpty() && System.nanoTime() - began < CATCHING_UP.toNanos());
    }
    if (!waiting.isEmpty()) {
      System.err.printf(
          "Nodes are waiting, since their data folders may be old: they have been copied, or"
              + " their owner has changed.%nIf they are the latest, or all there is, run:%n"
              + "  quillhouse cluster recover --dir %s --trust-copy %s%n",
          folder.path(), String.join(" ", waiting.stream().map(ClusterFile.Entry::name).toList()));
    }
  }

  private static boolean waitsAsCopy(AdminClient admin, ClusterFile.Entry node) {
    return admin.view(node.url()).join().stream()
        .anyMatch(view -> view.shards().stream().anyMatch(NodeStatus.Shard::copied));
  }

  // A node that dies stays dead: killing one is how people try the cluster out.
  private void watch() throws InterruptedException {
    List<ChildNode> running;
    synchronized (this) {
      running = new ArrayList<>(children);
    }
    while (!running.isEmpty()) {
      List<ChildNode> dead = running.stream().filter(child -> !child.process().isAlive()).toList();
      // Ctrl-C reaches the nodes too, and may reach them first.
      Thread.sleep(10L * POLL_MILLIS);
      running.removeAll(dead);
      dead.forEach(this::report);
    }
  }

  private synchronized void report(ChildNode child) {
    System.err.printf(
        "%s has stopped, with status %d. To start it again: quillhouse node %s%n",
        child.entry().name(), child.process().exitValue(), child.entry().config());
  }

  // Holds the lock to the end, so that nothing more is started or reported.
  private synchronized void onInterrupt() {
    if (!stopping) {
      System.err.println("Stopping the cluster. Its stories stay in " + dir);
      stopAll();
      Runtime.getRuntime().halt(0);
    }
  }

  private synchronized void stopAll() {
    stopping = true;
    children.forEach(child -> child.process().destroy());
    var exits = children.stream().map(child -> child.process().onExit());
    CompletableFuture.allOf(exits.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, STOP_SECONDS, TimeUnit.SECONDS)
        .join();
    for (ChildNode child : children) {
      child.process().destroyForcibly().onExit().join();
      try {
        Files.deleteIfExists(child.pidFile());
      } catch (IOException e) {
        System.err.println(Quillhouse.PREFIX + "cannot delete " + e.getMessage());
      }
    }
  }
}
