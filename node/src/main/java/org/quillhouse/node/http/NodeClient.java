package org.quillhouse.node.http;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.Pem;
import org.quillhouse.node.signin.Tokens;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Role;

/// Asks other nodes on their public ports, as an admin. A node that never needs to never loads an
/// HTTP client. Any thread may call it.
public final class NodeClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final NodeConfig config;
  private @Nullable HttpClient http;

  public NodeClient(NodeConfig config) {
    this.config = config;
  }

  /// The answer as JSON, or nothing if it is anything but 200, or does not come.
  public <T> CompletableFuture<Optional<T>> get(Member other, String path, Class<T> type) {
    String token =
        new Tokens(config.secret(), InstantSource.system())
            .issue("(node)", Role.ADMIN, Duration.ofHours(1));
    var request =
        HttpRequest.newBuilder(URI.create(other.url() + path))
            .timeout(TIMEOUT)
            .header("Authorization", "Bearer " + token)
            .build();
    return http()
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(response ->
            Optional.of(response)
                .filter(answer -> answer.statusCode() == 200)
                .map(answer -> Json.MAPPER.readValue(answer.body(), type)))
        .exceptionally(_ -> Optional.empty());
  }

  private synchronized HttpClient http() {
    if (http == null) {
      var builder =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(HttpClient.Builder.NO_PROXY)
              .connectTimeout(TIMEOUT);
      if (config.tls() != null) {
        builder.sslContext(Pem.trusting(config.tls().ca()));
      }
      http = builder.build();
    }
    return http;
  }
}
