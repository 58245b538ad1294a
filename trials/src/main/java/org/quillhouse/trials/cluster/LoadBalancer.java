package org.quillhouse.trials.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// A real HAProxy in front of a cluster, on the shipped `deploy/haproxy.cfg`.
///
/// Only the addresses and certificates in that file are changed. It listens on loopback without
/// TLS, and speaks TLS to the nodes if they do.
public final class LoadBalancer implements AutoCloseable {
  private static final String NODES_TLS = "ssl verify required ca-file /etc/haproxy/ca.pem";

  private final PortBlock port = PortBlock.claim();
  private final Process process;

  public LoadBalancer(ClusterDirectory cluster) {
    Path config = cluster.dir().resolve("haproxy.cfg");
    try {
      String shipped = Files.readString(Launcher.root().resolve("deploy/haproxy.cfg"));
      Files.writeString(config, adapt(shipped, cluster));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    process =
        Launcher.start(
            onPath("exec haproxy -db -f \"$0\"", config.toString())
                .redirectErrorStream(true)
                .redirectOutput(cluster.dir().resolve("haproxy.log").toFile()));
  }

  public static boolean isInstalled() {
    return Launcher.run(onPath("command -v haproxy", "sh")).status() == 0;
  }

  /// The balancer as something to send requests to.
  public Node asNode() {
    return new Node("balancer", "", "http://127.0.0.1:" + port.first(), Path.of(""), Path.of(""));
  }

  @Override
  public void close() {
    Launcher.kill(process);
    port.close();
  }

  private String adapt(String shipped, ClusterDirectory cluster) {
    String servers =
        cluster.nodes().stream()
            .map(node -> "    server " + node.name() + " " + URI.create(node.url()).getAuthority())
            .collect(Collectors.joining("\n", "", "\n"));
    return shipped
        .replaceAll("(?m)(^    server .*\n)+", servers)
        .replaceFirst("bind .*", "bind 127.0.0.1:" + port.first())
        .replace(
            NODES_TLS, cluster.ca() == null ? "" : "ssl verify required ca-file " + cluster.ca());
  }

  /// Debian puts it in a folder that is not on an ordinary user's path.
  private static ProcessBuilder onPath(String script, String argument) {
    return new ProcessBuilder("sh", "-c", "PATH=$PATH:/usr/sbin; " + script, argument);
  }
}
