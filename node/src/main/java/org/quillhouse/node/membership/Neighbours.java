package org.quillhouse.node.membership;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.Pem;
import org.quillhouse.node.signin.Tokens;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Role;

/// Asks other nodes for their rosters while ZooKeeper cannot be found. A node with an empty disk
/// and an old configuration does not know where ZooKeeper runs by now, or that it should be running
/// a member itself. The membership thread calls it; a cluster that never needs it never loads an
/// HTTP client.
final class Neighbours {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final NodeConfig config;
  private @Nullable HttpClient http;

  Neighbours(NodeConfig config) {
    this.config = config;
  }

  Optional<Roster> rosterOf(Member neighbour) throws InterruptedException {
    String token =
        new Tokens(config.secret(), InstantSource.system())
            .issue(config.self().name(), Role.ADMIN, Duration.ofHours(1));
    var request =
        HttpRequest.newBuilder(URI.create(neighbour.url() + ClusterRoutes.ROSTER))
            .timeout(TIMEOUT)
            .header("Authorization", "Bearer " + token)
            .build();
    try {
      return Optional.of(http().send(request, HttpResponse.BodyHandlers.ofString()))
          .filter(answer -> answer.statusCode() == 200)
          .map(answer -> Json.MAPPER.readValue(answer.body(), Roster.class));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private HttpClient http() {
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
