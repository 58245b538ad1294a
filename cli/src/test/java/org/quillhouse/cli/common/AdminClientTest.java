package org.quillhouse.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.ArchiveRoutes;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.orders.OrderTime;

/// What `archive` and `revoke` tell the operator when no node confirms their order.
class AdminClientTest {
  @Test
  void theOperatorHearsWhyANodeRefused(@TempDir Path dir) {
    assertThatThrownBy(() -> order(dir, 409, "At most 1000 stories can be archived."))
        .hasMessageContaining("n1 refused it: At most 1000 stories can be archived.")
        .hasMessageNotContaining("run it again");
  }

  @Test
  void aNodeThatSaysNotNowHasNotRefused(@TempDir Path dir) {
    assertThatThrownBy(() -> order(dir, 503, "This node is starting."))
        .hasMessageMatching(
            "nodes in two racks did not confirm it; run it again: \\S+ answered 503 \\(This node is starting.\\)");
  }

  /// While another node is down, a node waits for 3 s on purpose, and for its peers before that.
  @Test
  void anOrderMayTakeLongerThanAQuestion(@TempDir Path dir) {
    assertThatThrownBy(() -> order(dir, 409, "No room.", OrderTime.TIMEOUT.plusMillis(200)))
        .hasMessageContaining("n1 refused it: No room.");
  }

  private static void order(Path dir, int status, String detail) throws IOException {
    order(dir, status, detail, Duration.ZERO);
  }

  private static void order(Path dir, int status, String detail, Duration takes)
      throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    answer(node, OrderTime.PATH, 200, "{\"epochMillis\":1}", Duration.ZERO);
    answer(
        node,
        ArchiveRoutes.PATH,
        status,
        "{\"title\":\"No\",\"detail\":\"" + detail + "\"}",
        takes);
    node.start();
    Files.writeString(dir.resolve("cluster.key"), "0".repeat(64));
    var folder = new ClusterFolder(dir);
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    folder.write(new ClusterFile(List.of(new ClusterFile.Entry("n1", "r1", url, "", "")), null));
    try (var admin = new AdminClient(folder)) {
      admin.order(
          ArchiveRoutes.PATH,
          new ArchiveRoutes.Order("a", "a.2", "a"),
          0,
          ArchiveRoutes.Outcome.class);
    } finally {
      node.stop(0);
    }
  }

  private static void answer(
      HttpServer node, String path, int status, String json, Duration takes) {
    node.createContext(
        path,
        exchange -> {
          try (exchange) {
            LockSupport.parkNanos(takes.toNanos());
            byte[] body = json.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
