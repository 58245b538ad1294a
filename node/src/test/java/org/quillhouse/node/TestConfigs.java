package org.quillhouse.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.NodeAddress;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SnapshotRestores;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;

/// Real configurations, for testing one edge of a node without the rest.
public final class TestConfigs {
  private static final int LOWEST_PORT = 11_400;
  private static final int PORTS = 5;
  private static final int BLOCKS = 118;

  /// Enough for four clusters. A test that still uses an earlier one is listening on its ports.
  private static final int MAX_CLAIMS = 12;

  private static final Deque<DatagramSocket> claims = new ArrayDeque<>();

  private TestConfigs() {}

  /// Founds three nodes in `dir`, each on a loopback address of its own.
  public static List<NodeConfig> found(Path dir, boolean tls) {
    return found(dir, tls, Shards.DEFAULT);
  }

  public static List<NodeConfig> found(Path dir, boolean tls, Shards shards) {
    List<Member> members =
        IntStream.rangeClosed(1, 3)
            .mapToObj(i ->
                new Member(
                    "n" + i, "r" + i, new NodeAddress("127.0.0." + i, claimPorts(i)).url(tls)))
            .toList();
    var folder = new ClusterFolder(dir);
    folder.found(members, shards, Duration.ofMinutes(1), SnapshotRestores.OFFLINE, _ -> {});
    return folder.clusterFile().nodes().stream()
        .map(node -> NodeConfig.read(Path.of(node.config())))
        .toList();
  }

  /// The first of five, below those that the kernel hands to outgoing connections. A UDP socket on
  /// it keeps other tests away, also in other processes, while nothing listens there.
  private static synchronized int claimPorts(int host) {
    var address = InetAddress.ofLiteral("127.0.0." + host);
    int start = ThreadLocalRandom.current().nextInt(BLOCKS);
    IOException last = null;
    for (int block = start; block < start + BLOCKS; block++) {
      int port = LOWEST_PORT + block % BLOCKS * PORTS;
      try {
        claims.add(claim(address, port));
        if (claims.size() > MAX_CLAIMS) {
          claims.remove().close();
        }
        return port;
      } catch (IOException taken) {
        last = taken;
      }
    }
    throw new UncheckedIOException(new IOException("no free ports", last));
  }

  /// Tries the ports only once they are claimed, since a try would make their owner's bind fail.
  private static DatagramSocket claim(InetAddress address, int first) throws IOException {
    var claim = new DatagramSocket(first, address);
    try {
      for (int port = first; port < first + PORTS; port++) {
        new ServerSocket(port, 1, address).close();
      }
      return claim;
    } catch (IOException taken) {
      claim.close();
      throw taken;
    }
  }
}
