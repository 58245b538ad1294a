package org.quillhouse.trials.e2e;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// A customer's server that takes every push.
///
/// @param ids of the sign-offs that it has taken
record PushReceiver(HttpServer server, Set<String> ids) implements AutoCloseable {
  static PushReceiver start() throws IOException {
    Set<String> ids = ConcurrentHashMap.newKeySet();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                ids.add(exchange.getRequestHeaders().getFirst("webhook-id"));
                exchange.sendResponseHeaders(204, -1);
              }
            });
    server.start();
    return new PushReceiver(server, ids);
  }

  /// Starts `quillhouse deliver`.
  static Process delivererOf(LocalCluster cluster) {
    return Launcher.start(
        Launcher.quillhouse(
                List.of(Launcher.QUICK_START),
                List.of("deliver", "--dir", cluster.dir().toString()))
            .redirectError(ProcessBuilder.Redirect.DISCARD));
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
