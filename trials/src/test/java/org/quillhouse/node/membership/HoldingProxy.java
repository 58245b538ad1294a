package org.quillhouse.node.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// Stands between a command and every node, and holds back the POSTs to one path, as a paused node
/// or a bad network does. A node never learns from it that the command has hung up.
final class HoldingProxy implements AutoCloseable {
  private final LocalCluster cluster;
  private final String heldPath;
  private final Path dir;
  private final Tokens tokens;
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<Supplier<Answer>> held = new CopyOnWriteArrayList<>();
  private final Set<String> takers = ConcurrentHashMap.newKeySet();
  private volatile boolean holds = true;

  /// @param dir becomes the cluster's folder for commands that are to go through this
  HoldingProxy(LocalCluster cluster, String heldPath, Path dir) throws IOException {
    this.cluster = cluster;
    this.heldPath = heldPath;
    this.dir = Files.createDirectories(dir);
    tokens = new Tokens(new ClusterFolder(cluster.dir()).secret(), InstantSource.system());
    var entries = new ArrayList<ClusterFile.Entry>();
    for (Node node : cluster.nodes()) {
      var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.createContext("/", exchange -> handle(node, exchange));
      server.start();
      servers.add(server);
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      entries.add(
          new ClusterFile.Entry(
              node.name(), node.rack(), url, node.config().toString(), node.data().toString()));
    }
    Files.copy(cluster.dir().resolve("cluster.key"), dir.resolve("cluster.key"));
    new ClusterFolder(dir).write(new ClusterFile(entries, null));
  }

  Path dir() {
    return dir;
  }

  int heldRequests() {
    return held.size();
  }

  /// Returns the status of each answer.
  List<Integer> deliver() {
    return held.stream().map(request -> request.get().status()).toList();
  }

  /// Lets later requests through. Those that are held stay so.
  void open() {
    holds = false;
  }

  /// The nodes that have answered 200 to a request which was let through.
  Set<String> takers() {
    return Set.copyOf(takers);
  }

  private void handle(Node node, HttpExchange exchange) throws IOException {
    String method = exchange.getRequestMethod();
    var body = HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes());
    var request = cluster.request(node, exchange.getRequestURI().toString()).method(method, body);
    // As the command's own token is, but for the node's real address.
    URI url = request.build().uri();
    Supplier<Answer> send = () -> cluster.send(request, tokens.issueFor(url, "operator")).join();
    boolean isWatched =
        method.equals("POST") && exchange.getRequestURI().getPath().equals(heldPath);
    if (isWatched && holds) {
      held.add(send);
      return;
    }
    Answer answer = send.get();
    if (isWatched && answer.status() == 200) {
      takers.add(node.name());
    }
    byte[] bytes = answer.body().getBytes(UTF_8);
    try (exchange) {
      exchange.sendResponseHeaders(answer.status() == 0 ? 502 : answer.status(), bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  @Override
  public void close() {
    servers.forEach(server -> server.stop(0));
  }
}
