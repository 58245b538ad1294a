package org.quillhouse.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  private static void order(Path dir, int status, String detail) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    answer(node, OrderTime.PATH, 200, "{\"epochMillis\":1}");
    answer(node, ArchiveRoutes.PATH, status, "{\"title\":\"No\",\"detail\":\"" + detail + "\"}");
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

  private static void answer(HttpServer node, String path, int status, String json) {
    node.createContext(
        path,
        exchange -> {
          try (exchange) {
            byte[] body = json.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
