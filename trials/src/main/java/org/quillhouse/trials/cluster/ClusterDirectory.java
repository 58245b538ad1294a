package org.quillhouse.trials.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// An operator's client for the cluster that `init` described in a folder: its nodes, tokens for
/// it, and its HTTP API. The nodes may run anywhere. Any thread may call it.
public class ClusterDirectory implements AutoCloseable {
  private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(30);

  /// An entry of `cluster.json`.
  public record Node(String name, String rack, String url, Path config, Path data) {}

  /// An HTTP answer. Status 0 means that none came, and the body then says why.
  public record Answer(int status, String body, HttpHeaders headers) {
    public Answer(int status, String body) {
      this(status, body, HttpHeaders.of(Map.of(), (_, _) -> true));
    }
  }

  private final Path dir;
  private final @Nullable Path ca;
  private final HttpClient http;
  private volatile Tokens issuer;
  private volatile String adminToken;
  private volatile List<Node> nodes;

  public ClusterDirectory(Path dir) {
    this.dir = dir.toAbsolutePath();
    JsonNode description = describe(this.dir);
    nodes = nodesOf(description);
    // The folder may have been copied from another machine, where it had another path.
    ca =
        description.path("ca").isString()
            ? this.dir.resolve(Path.of(description.get("ca").asString()).getFileName())
            : null;
    http = NodeClient.builder(ca).connectTimeout(HTTP_TIMEOUT).build();
    readSecret();
  }

  public final Path dir() {
    return dir;
  }

  /// The certificate authority's PEM file, or null without TLS.
  public final @Nullable Path ca() {
    return ca;
  }

  public final List<Node> nodes() {
    return nodes;
  }

  /// Runs `quillhouse restore`, and takes up the secret that it has drawn.
  public final Launcher.Result restore(Path backup, String... options) {
    var arguments = new ArrayList<>(List.of("restore", backup.toString(), "--dir=" + dir));
    arguments.addAll(List.of(options));
    Launcher.Result result = Launcher.run(arguments.toArray(String[]::new));
    readSecret();
    return result;
  }

  /// Runs `quillhouse confirm --yes`, which must succeed, and returns what it has printed.
  public final String confirm() {
    return Launcher.run("confirm", "--yes", "--dir=" + dir).orThrow();
  }

  private void readSecret() {
    issuer = new Tokens(new ClusterFolder(this.dir).secret(), InstantSource.system());
    adminToken = token("trials", "admin");
  }

  /// Reads `cluster.json` again, after nodes were added or retired.
  public final void reload() {
    nodes = nodesOf(describe(dir));
  }

  public final Node node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findAny().orElseThrow();
  }

  public final List<String> urls() {
    return nodes.stream().map(Node::url).toList();
  }

  public final List<String> names() {
    return nodes().stream().map(Node::name).toList();
  }

  public final String adminToken() {
    return adminToken;
  }

  public final String token(String user, String role) {
    new ClusterFolder(dir).tokenHolders().add(List.of(user));
    return unlistedToken(user, role);
  }

  /// The same without telling `revoke` of the user, which reads the list of all users.
  public final String unlistedToken(String user, String role) {
    return issuer.issue(user, UserRole.valueOf(role.toUpperCase(Locale.ROOT)), TOKEN_LIFETIME);
  }

  /// A request for `path` on a node, with no token yet.
  public final HttpRequest.Builder request(Node node, String path) {
    return HttpRequest.newBuilder(URI.create(node.url() + path)).timeout(HTTP_TIMEOUT);
  }

  /// The client behind [#get], which trusts the cluster's authority.
  public final HttpClient http() {
    return http;
  }

  /// A GET as an admin. The future never fails.
  public final CompletableFuture<Answer> get(Node node, String path) {
    return send(request(node, path), adminToken);
  }

  /// Any request, with a token. The future never fails.
  public final CompletableFuture<Answer> send(HttpRequest.Builder unsigned, String token) {
    var request = unsigned.header("Authorization", "Bearer " + token).build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString(UTF_8))
        .orTimeout(2 * HTTP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .thenApply(
            response -> new Answer(response.statusCode(), response.body(), response.headers()))
        .exceptionally(failure -> new Answer(0, failure.toString()));
  }

  public final Answer text(Node node, String story) {
    return get(node, "/api/stories/" + story + "/text").join();
  }

  /// A PUT that replaces whatever `node` gives for `path` now.
  public final HttpRequest.Builder putOver(Node node, String path, String text) {
    var put = request(node, path).PUT(HttpRequest.BodyPublishers.ofString(text, UTF_8));
    Answer present = send(request(node, path).HEAD(), adminToken).join();
    return present.headers().firstValue("ETag").map(tag -> put.header("If-Match", tag)).orElse(put);
  }

  /// The node's own copy, read without starting any repair. With a token for one request, even a
  /// node that is cut off gives it.
  public final Answer localText(Node node, String story) {
    String path = "/api/stories/" + story + "/text?copy=local";
    return send(request(node, path), issuer.issueFor(URI.create(node.url() + path), "trials"))
        .join();
  }

  /// The story's homes, as the first node that answers knows them.
  public final List<Node> homes(String story) {
    return homes(story, nodes);
  }

  /// As the first of `asked` that answers knows them.
  public final List<Node> homes(String story, List<Node> asked) {
    for (Node node : asked) {
      Answer answer = get(node, "/api/stories/" + story + "/homes").join();
      if (answer.status() == 200) {
        JsonNode homes = JsonMapper.shared().readTree(answer.body()).path("homes");
        return homes.valueStream().map(name -> node(name.asString())).toList();
      }
    }
    throw new IllegalStateException("no node names the homes of " + story);
  }

  public final double metric(Node node, String name) {
    return sumOf(get(node, "/metrics").join().body(), name);
  }

  /// The sum of the samples whose line starts with `name`, which may go on into the labels.
  public static double sumOf(String metrics, String name) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name))
        .filter(line -> name.contains("{") || "{ ".indexOf(line.charAt(name.length())) >= 0)
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  public final boolean isReady(Node node) {
    return get(node, "/ready").join().status() == 200;
  }

  /// Waits until its port takes a connection, which is before it has read its disk.
  public final void awaitListening(Node node) {
    await(node, "listening", () -> isListening(node));
  }

  /// Waits until it takes laptops, even if it can reach no other node.
  public final void awaitStarted(Node node) {
    await(node, "started", () -> get(node, "/api/status").join().status() == 200);
  }

  /// Waits until it takes laptops and has reached another rack.
  public final void awaitReady(Node node) {
    await(node, "ready", () -> isReady(node));
  }

  public final void awaitReady() {
    nodes.forEach(this::awaitReady);
  }

  /// Throws if it is known that the node will never be ready.
  void checkStillStarting(Node node) {}

  @Override
  public void close() {
    http.shutdownNow();
  }

  private void await(Node node, String state, BooleanSupplier isSo) {
    long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
    while (!isSo.getAsBoolean()) {
      checkStillStarting(node);
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(node.name() + " is not " + state + " in " + READY_TIMEOUT);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
  }

  private static boolean isListening(Node node) {
    URI url = URI.create(node.url());
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), 1000);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static JsonNode describe(Path dir) {
    return JsonMapper.shared().readTree(dir.resolve("cluster.json"));
  }

  private static List<Node> nodesOf(JsonNode description) {
    return description
        .path("nodes")
        .valueStream()
        .map(node ->
            new Node(
                node.path("name").asString(),
                node.path("rack").asString(),
                node.path("url").asString(),
                Path.of(node.path("config").asString()),
                Path.of(node.path("data").asString())))
        .toList();
  }
}
