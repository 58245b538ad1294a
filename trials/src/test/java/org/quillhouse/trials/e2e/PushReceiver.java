package org.quillhouse.trials.e2e;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// A customer's server that takes every push.
///
/// @param bodies of the sign-offs that it has taken, by their ids
record PushReceiver(HttpServer server, Map<String, String> bodies) implements AutoCloseable {
  static PushReceiver start() throws IOException {
    var bodies = new ConcurrentHashMap<String, String>();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                bodies.put(
                    exchange.getRequestHeaders().getFirst("webhook-id"),
                    new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
                exchange.sendResponseHeaders(204, -1);
              }
            });
    server.start();
    return new PushReceiver(server, bodies);
  }

  /// Starts `quillhouse deliver`.
  static Process delivererOf(LocalCluster cluster) {
    return Launcher.start(
        Launcher.quillhouse(
                List.of(Launcher.QUICK_START),
                List.of("deliver", "--dir", cluster.dir().toString()))
            .redirectError(ProcessBuilder.Redirect.DISCARD));
  }

  Set<String> ids() {
    return bodies.keySet();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
