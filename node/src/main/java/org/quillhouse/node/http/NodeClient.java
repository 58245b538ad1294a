package org.quillhouse.node.http;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.Pem;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Member;

/// Asks other nodes as an admin, on their public ports, where no keystroke between nodes can queue
/// behind an answer. A node that never needs to never loads an HTTP client. Any thread may call it.
public final class NodeClient {
  /// The name under which a node asks for itself.
  public static final String USER = "(node)";

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final NodeConfig config;
  private @Nullable HttpCaller http;
  private @Nullable Tokens tokens;

  public NodeClient(NodeConfig config) {
    this.config = config;
  }

  /// How anybody's HTTP client reaches nodes, whose certificates `ca` has signed if it is given.
  public static HttpClient.Builder builder(@Nullable Path ca) {
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    return ca == null ? builder : builder.sslContext(Pem.trusting(ca));
  }

  /// The answer as JSON, or nothing if it is anything but 200, or does not come.
  public <T> CompletableFuture<Optional<T>> get(Member other, String path, Class<T> type) {
    return send(request(other, path), type);
  }

  /// Like [#get], with `body` sent as JSON.
  public <T> CompletableFuture<Optional<T>> post(
      Member other, String path, Object body, Class<T> type) {
    var json = HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body));
    return send(request(other, path).header("Content-Type", "application/json").POST(json), type);
  }

  private HttpRequest.Builder request(Member other, String path) {
    URI url = URI.create(other.url() + path);
    return HttpRequest.newBuilder(url)
        .timeout(TIMEOUT)
        .header("Authorization", "Bearer " + tokens().issueFor(url, USER));
  }

  private synchronized Tokens tokens() {
    if (tokens == null) {
      tokens = new Tokens(config.secret(), InstantSource.system());
    }
    return tokens;
  }

  private <T> CompletableFuture<Optional<T>> send(HttpRequest.Builder request, Class<T> type) {
    return http().send(request.build()).thenApply(it -> it.as(type));
  }

  private synchronized HttpCaller http() {
    if (http == null) {
      http = new HttpCaller(config.tls() == null ? null : config.tls().ca());
    }
    return http;
  }
}
