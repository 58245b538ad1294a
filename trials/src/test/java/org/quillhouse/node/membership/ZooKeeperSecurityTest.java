package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSettings;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// ZooKeeper in a cluster with TLS. It serves the nodes, and nobody who lacks either a certificate
/// or the cluster's secret. The secret is asked for in the same way without TLS.
@Tag("timed")
class ZooKeeperSecurityTest {
  @Test
  void zooKeeperServesOnlyTheClustersNodes() throws Exception {
    try (var cluster = LocalCluster.brief(3).tls().start()) {
      for (Node node : cluster.nodes()) {
        ProcessWaits.until(
            node.name() + " to join", () -> cluster.metric(node, "quillhouse_joined") == 1);
      }
      Node keeper = cluster.node("n1");
      var client = new ZKClientConfig();
      client.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
      client.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
      assertThat(refusalOf(keeper, client))
          .isInstanceOf(KeeperException.ConnectionLossException.class);

      client.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
      client.setProperty("zookeeper.ssl.trustStore.location", "" + cluster.ca());
      assertThat(refusalOf(keeper, client))
          .isInstanceOf(KeeperException.ConnectionLossException.class);

      Path keyStore = keeper.data().resolve("zookeeper.pem");
      client.setProperty("zookeeper.ssl.keyStore.location", keyStore.toString());
      // The connection can end before its reason arrives. Every try must be refused all the same.
      ProcessWaits.until(
          "a refusal for want of the secret",
          () ->
              refusalOf(keeper, client)
                  instanceof KeeperException.SessionClosedRequireAuthException);

      assertOneAddressCannotTakeEveryFile(cluster, keeper);
    }
  }

  private static void assertOneAddressCannotTakeEveryFile(LocalCluster cluster, Node keeper)
      throws IOException {
    var address = ZooKeeperSettings.clientAddress(NodeConfig.read(keeper.config()).self());
    var flooder = InetAddress.getByName("127.0.0.9");
    var flood = new ArrayList<SocketChannel>();
    try {
      for (int i = 0; i < 300; i++) {
        flood.add(SocketChannel.open().bind(new InetSocketAddress(flooder, 0)));
        flood.getLast().connect(new InetSocketAddress(address.host(), address.port()));
        flood.getLast().configureBlocking(false);
      }
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
      ProcessWaits.until(
          "the excess to be closed",
          () -> countOpen(flood) <= 256 || System.nanoTime() - deadlineNanos > 0);
      assertThat(countOpen(flood)).as("open after 5 s").isLessThanOrEqualTo(256);
      // Giving up on their handshakes closes sockets too, but the oldest first.
      assertThat(countOpen(flood.subList(0, 44))).as("of the oldest").isGreaterThan(22);
      assertThat(cluster.metric(keeper, "quillhouse_joined")).isOne();
    } finally {
      for (SocketChannel socket : flood) {
        socket.close();
      }
    }
  }

  private static long countOpen(List<SocketChannel> sockets) {
    return sockets.stream().filter(ZooKeeperSecurityTest::isOpen).count();
  }

  private static boolean isOpen(SocketChannel socket) {
    try {
      return socket.read(ByteBuffer.allocate(1_024)) >= 0;
    } catch (IOException _) {
      return false;
    }
  }

  private static Throwable refusalOf(Node keeper, ZKClientConfig client) {
    var address = ZooKeeperSettings.clientAddress(NodeConfig.read(keeper.config()).self());
    Throwable refusal =
        catchThrowable(() -> {
          var stranger = new ZooKeeper(address.toString(), 10_000, _ -> {}, client);
          try {
            stranger.getData("/roster", false, null);
          } finally {
            stranger.close();
          }
        });
    assertThat(refusal)
        .isInstanceOfAny(
            KeeperException.ConnectionLossException.class,
            KeeperException.SessionClosedRequireAuthException.class);
    return refusal;
  }
}
