package org.quillhouse.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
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
  private TestConfigs() {}

  /// Founds three nodes in `dir`, each on a loopback address of its own.
  public static List<NodeConfig> found(Path dir, boolean tls) {
    List<Member> members =
        IntStream.rangeClosed(1, 3)
            .mapToObj(i ->
                new Member(
                    "n" + i, "r" + i, new NodeAddress("127.0.0." + i, freePorts(i)).url(tls)))
            .toList();
    var folder = new ClusterFolder(dir);
    folder.found(members, Shards.DEFAULT, Duration.ofMinutes(1), SnapshotRestores.OFFLINE, _ -> {});
    return folder.clusterFile().nodes().stream()
        .map(node -> NodeConfig.read(Path.of(node.config())))
        .toList();
  }

  /// The first of five, below those that the kernel hands to outgoing connections.
  private static int freePorts(int host) {
    IOException last = null;
    for (int tries = 0; tries < 100; tries++) {
      int port = ThreadLocalRandom.current().nextInt(11_400, 11_990);
      var address = InetAddress.ofLiteral("127.0.0." + host);
      try {
        for (int next = port; next < port + 5; next++) {
          new ServerSocket(next, 1, address).close();
        }
        return port;
      } catch (IOException taken) {
        last = taken;
      }
    }
    throw new UncheckedIOException(new IOException("no free ports", last));
  }
}
