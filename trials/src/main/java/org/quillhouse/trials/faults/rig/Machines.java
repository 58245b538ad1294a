package org.quillhouse.trials.faults.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Guarantee;

/// Kills, pauses, partitions and restarts the nodes of a fault run, and records each action. One
/// thread calls it.
public final class Machines {
  private static final int EXIT_TIMEOUT_SECONDS = 10;

  private final LocalCluster cluster;
  private final @Nullable NetworkNamespaces network;
  private final Volumes volumes;
  private final Recorder recorder;

  /// Nodes that may well have stopped by themselves.
  private final Set<Node> withFailedDisks = new HashSet<>();

  public Machines(
      LocalCluster cluster,
      @Nullable NetworkNamespaces network,
      Volumes volumes,
      Recorder recorder) {
    this.volumes = volumes;
    this.cluster = cluster;
    this.network = network;
    this.recorder = recorder;
  }

  public static boolean canFailDisks() {
    return Launcher.run(new ProcessBuilder("sh", "-c", "command -v prlimit")).status() == 0;
  }

  public static boolean canConfine() {
    return Launcher.run(new ProcessBuilder("sh", "-c", "command -v taskset")).status() == 0;
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public List<Node> all() {
    return cluster.nodes();
  }

  public List<Node> allBut(List<Node> some) {
    return all().stream().filter(node -> !some.contains(node)).toList();
  }

  /// The nodes of each rack, starting with this node's.
  public List<List<Node>> racksFrom(Node node) {
    var racks = new ArrayList<>(all().stream().map(Node::rack).distinct().toList());
    Collections.rotate(racks, -racks.indexOf(node.rack()));
    return racks.stream()
        .map(rack -> all().stream().filter(other -> other.rack().equals(rack)).toList())
        .toList();
  }

  public boolean runsZooKeeper(Node node) {
    return Files.isDirectory(node.data().resolve("zookeeper"));
  }

  /// The node whose log said last that it runs Helix's controller.
  public Node controller() {
    return Collections.max(
        all(), Comparator.comparing(node -> lastLogged(node, "runs the cluster's controller")));
  }

  /// The last line with these words, which begins with the time, or else nothing.
  public String lastLogged(Node node, String words) {
    try (var lines = Files.lines(cluster.log(node))) {
      return lines.filter(line -> line.contains(words)).reduce("", (_, later) -> later);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void start(List<Node> nodes) {
    note("start", nodes);
    nodes.forEach(node -> volumes.attach(folder(node)));
    nodes.forEach(cluster::start);
  }

  /// Waits only until they listen. If the five seconds counted from `/ready`, a node could put them
  /// off.
  public void startAndAwait(List<Node> nodes) {
    start(nodes);
    awaitListening(nodes);
  }

  public void awaitReady(List<Node> nodes) {
    nodes.forEach(cluster::awaitReady);
    note("ready:", nodes);
  }

  public void awaitListening(List<Node> nodes) {
    nodes.forEach(cluster::awaitListening);
    note("listening:", nodes);
  }

  /// Starts any of them that has died, which none should have.
  public void checkRunning(List<Node> nodes) {
    for (Node node : nodes) {
      if (!cluster.isRunning(node)) {
        recorder.incident(Guarantee.STAYS_UP, node.name() + " died unasked: " + cluster.log(node));
        cluster.start(node);
      }
    }
  }

  public void kill(List<Node> nodes) {
    checkRunning(nodes.stream().filter(node -> !withFailedDisks.contains(node)).toList());
    nodes.forEach(withFailedDisks::remove);
    note("kill -9", nodes);
    cluster.kill(nodes);
  }

  /// Drops what these killed nodes had not fsynced.
  public void cutPower(List<Node> nodes) {
    note("cut the power of", nodes);
    Parallel.forEach(nodes, nodes.size(), node -> volumes.cutPower(folder(node)));
  }

  public void restore(Node node, Path backup) {
    cluster.restoreData(node, backup);
    volumes.flush(folder(node));
  }

  public void stop(Node node) {
    note("stop", List.of(node));
    cluster.stop(node);
  }

  public void pause(List<Node> nodes) {
    note("pause", nodes);
    nodes.forEach(cluster::pause);
  }

  public void resume(List<Node> nodes) {
    note("resume", nodes);
    nodes.forEach(cluster::resume);
  }

  public void wipe(Node node) {
    note("wipe", List.of(node));
    cluster.wipe(node);
    volumes.flush(folder(node));
  }

  /// Makes every write to a file fail until the node is restarted, by limiting files to one byte.
  public void failDisks(List<Node> nodes) {
    note("fail the writes of", nodes);
    withFailedDisks.addAll(nodes);
    for (Node node : nodes) {
      Launcher.run(
              new ProcessBuilder("prlimit", "--fsize=1", "--pid=" + cluster.process(node).pid()))
          .orThrow();
    }
  }

  /// Makes the nodes share one processor until [#releaseProcessors].
  public void confineToOneProcessor(List<Node> nodes) {
    note("confine to one processor", nodes);
    setProcessors(nodes, ownProcessors().split("[,-]", 2)[0]);
  }

  public void releaseProcessors(List<Node> nodes) {
    note("give their processors back to", nodes);
    setProcessors(nodes, ownProcessors());
  }

  /// `taskset` fails if a thread ends while it works, and the threads after that one are left out.
  private void setProcessors(List<Node> nodes, String list) {
    for (Node node : nodes) {
      String pid = Long.toString(cluster.process(node).pid());
      int status;
      do {
        status = Launcher.run(new ProcessBuilder("taskset", "-apc", list, pid)).status();
      } while (status != 0 && cluster.isRunning(node));
    }
  }

  /// A list such as `0-3,8`.
  private static String ownProcessors() {
    String pid = Long.toString(ProcessHandle.current().pid());
    String line = Launcher.run(new ProcessBuilder("taskset", "-pc", pid)).orThrow().strip();
    return line.substring(line.lastIndexOf(' ') + 1);
  }

  /// Makes every write wait until [#releaseDisk].
  public void stallDisk(Node node) {
    note("stall the disk of", List.of(node));
    withFailedDisks.add(node);
    volumes.stall(folder(node));
  }

  public void releaseDisk(Node node) {
    note("release the disk of", List.of(node));
    volumes.release(folder(node));
  }

  /// Returns whether the node soon stops by itself.
  public boolean awaitExit(Node node) {
    long deadlineMicros = recorder.after(EXIT_TIMEOUT_SECONDS);
    while (cluster.isRunning(node) && recorder.nowMicros() < deadlineMicros) {
      recorder.sleep(0.1);
    }
    return !cluster.isRunning(node);
  }

  /// Runs `quillhouse cluster` with these arguments, to its end. Any thread may call it.
  public void operate(String... arguments) {
    String command = "cluster " + String.join(" ", arguments);
    recorder.note(command);
    var all = new ArrayList<>(List.of(command.split(" ")));
    all.add("--dir=" + cluster.dir());
    Launcher.Result result = Launcher.run(all.toArray(String[]::new));
    if (result.status() != 0) {
      recorder.incident(Guarantee.HEALS, command + " failed: " + result.stderr());
    }
    recorder.note(command + " has ended");
  }

  /// Silently drops what goes between the two sides. Laptops and readers still reach both.
  public void cut(List<Node> some, List<Node> others) {
    cutOneWay(some, others);
    cutOneWay(others, some);
  }

  public void cutOneWay(List<Node> from, List<Node> to) {
    recorder.note("drop packets from " + names(from) + " to " + names(to));
    network().drop(addresses(from), addresses(to));
  }

  public void cutFromDesk(List<Node> nodes) {
    note("drop packets between the desk and", nodes);
    network().drop(List.of(NetworkNamespaces.DESK), addresses(nodes));
    network().drop(addresses(nodes), List.of(NetworkNamespaces.DESK));
  }

  public void heal() {
    network().heal();
    recorder.note("heal the network");
  }

  private static Path folder(Node node) {
    return Objects.requireNonNull(node.config().getParent());
  }

  private NetworkNamespaces network() {
    return Objects.requireNonNull(network, "this run has no network of its own");
  }

  private List<String> addresses(List<Node> nodes) {
    return nodes.stream().map(node -> URI.create(node.url()).getHost()).toList();
  }

  private void note(String action, List<Node> nodes) {
    if (!nodes.isEmpty()) {
      recorder.note(action + " " + names(nodes));
    }
  }

  private String names(List<Node> nodes) {
    if (nodes.size() == all().size()) {
      return "all nodes";
    }
    return nodes.size() > 3 * all().size() / 4
        ? "all but " + names(allBut(nodes))
        : nodes.stream().map(Node::name).collect(Collectors.joining(" "));
  }
}
