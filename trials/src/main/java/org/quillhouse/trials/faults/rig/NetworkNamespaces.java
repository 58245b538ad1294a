package org.quillhouse.trials.faults.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.locks.LockSupport;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;

/// A private network on which packets can be made to vanish, so that no socket hears of a cut.
///
/// Each node has a Linux network namespace, plugged into a bridge in the namespace that this
/// process was started in; nftables drops packets on that bridge. Nothing leads out of it, and it
/// all goes away with the processes. One thread calls it.
public final class NetworkNamespaces implements AutoCloseable {
  /// The address of the laptops and of everything else that is not a node.
  static final String DESK = "10.0.0.254";

  public static final String NEEDS = "Linux network namespaces, with unshare, nsenter, ip and nft";

  private static final String SET_UP =
      """
      ip link set lo up
      ip link add switch type bridge
      ip link set switch address 02:00:00:00:00:fe up
      ip address add %s/24 dev switch
      nft -f - <<'END'
      table bridge faults {
        set cut { type ipv4_addr . ipv4_addr; }
        chain from_nodes { type filter hook prerouting priority 0; ip saddr . ip daddr @cut drop; }
        chain from_desk { type filter hook output priority 0; ip saddr . ip daddr @cut drop; }
      }
      END
      """
          .formatted(DESK);

  private final List<Process> namespaces = new ArrayList<>();

  /// Builds the network. This process must have been started by the command of [#isolation].
  public NetworkNamespaces(int nodes) {
    if (!shell("ip -oneline address").isBlank()) {
      throw new IllegalStateException("this is not a new network namespace, so it is left alone");
    }
    shell(SET_UP);
    for (int i = 0; i < nodes; i++) {
      Process holder = Launcher.start(new ProcessBuilder("unshare", "--net", "sleep", "infinity"));
      namespaces.add(holder);
      while (namespaceOf(holder.pid()).equals(namespaceOf(ProcessHandle.current().pid()))) {
        LockSupport.parkNanos(1_000_000);
      }
      shell(
          """
          ip link add port%1$d type veth peer name eth0 netns %2$d
          ip link set port%1$d master switch up
          nsenter --target %2$d --net sh -ec \
            'ip link set lo up; ip address add %3$s/24 dev eth0; ip link set eth0 up'
          """
              .formatted(i, holder.pid(), address(i)));
    }
  }

  /// The command under which a run gets a network and mounts of its own, if this machine allows it.
  public static Optional<List<String>> isolation() {
    for (var unshare :
        List.of(
            List.of("unshare", "--net", "--mount"),
            List.of("unshare", "--net", "--mount", "--map-root-user"))) {
      String trial = String.join(" ", unshare) + " sh -ec \"$0\"";
      String script = SET_UP + "ip link add one type veth peer name two; nsenter --version";
      if (Launcher.run(new ProcessBuilder("sh", "-c", trial, script)).status() == 0) {
        return Optional.of(unshare);
      }
    }
    return Optional.empty();
  }

  public static String address(int node) {
    return "10.0.0." + (node + 1);
  }

  /// The command that runs another in a node's namespace.
  public List<String> enter(Node node) {
    String host = hostOf(node);
    int index = Integer.parseInt(host.substring(host.lastIndexOf('.') + 1)) - 1;
    return List.of("nsenter", "--target", Long.toString(namespaces.get(index).pid()), "--net");
  }

  /// Drops all that any of `from` sends to any of `to`, besides what is dropped already.
  void drop(List<String> from, List<String> to) {
    var pairs = new StringJoiner(", ");
    from.forEach(source -> to.forEach(target -> pairs.add(source + " . " + target)));
    shell("nft add element bridge faults cut '{ " + pairs + " }'");
  }

  void heal() {
    shell("nft flush set bridge faults cut");
  }

  /// Drops this share of the packets to and from `nodes`, until [#stopLosing].
  public void lose(List<Node> nodes, int percent) {
    var hosts = new StringJoiner(", ", "{ ", " }");
    nodes.forEach(node -> hosts.add(hostOf(node)));
    shell(
        """
        nft -f - <<'END'
        table bridge losses {
          chain from_them { type filter hook prerouting priority 0; ip saddr %1$s %2$s; }
          chain to_them { type filter hook postrouting priority 0; ip daddr %1$s %2$s; }
        }
        END
        """
            .formatted(hosts, "numgen random mod 100 <= " + (percent - 1) + " drop"));
  }

  public void stopLosing() {
    shell("nft 'add table bridge losses; delete table bridge losses'");
  }

  @Override
  public void close() {
    namespaces.forEach(Launcher::kill);
  }

  private static String hostOf(Node node) {
    return URI.create(node.url()).getHost();
  }

  private static Path namespaceOf(long pid) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/" + pid + "/ns/net"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String shell(String script) {
    return Launcher.run(new ProcessBuilder("sh", "-ec", script)).orThrow();
  }
}
