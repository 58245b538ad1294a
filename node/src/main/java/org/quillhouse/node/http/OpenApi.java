package org.quillhouse.node.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/// The description of the HTTP API, at `/openapi.json`.
///
/// The words and shapes are in `openapi.yaml`. Which operations there are, who may call them, and
/// the refusals that the [Router] adds, come from the routes themselves, and so cannot drift. It is
/// put together when first asked for.
public final class OpenApi {
  private final List<Route> routes;
  private volatile @Nullable ApiResponse answer;

  /// Describes `routes`, as they are at the first request. Its own should be among them by then.
  public OpenApi(List<Route> routes) {
    this.routes = routes;
  }

  public Route route() {
    return Route.open("/openapi.json", _ -> answer());
  }

  /// `openapi.yaml` as it is written.
  public static ObjectNode source() {
    try (InputStream in = OpenApi.class.getResourceAsStream("/openapi.yaml")) {
      return (ObjectNode) YAMLMapper.shared().readTree(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ApiResponse answer() {
    ApiResponse known = answer;
    if (known == null) {
      ObjectNode document = source();
      JsonNode written = document.get("paths");
      ObjectNode paths = document.putObject("paths");
      for (Route route : routes) {
        String method = route.method().toLowerCase(Locale.ROOT);
        ObjectNode operation =
            written.path(route.pattern()).path(method) instanceof ObjectNode found
                ? found
                : paths.objectNode().put("summary", "Not described.");
        complete(operation, route);
        paths.withObjectProperty(route.pattern()).set(method, operation);
      }
      known = ApiResponse.json(document).shared();
      answer = known;
    }
    return known;
  }

  private static void complete(ObjectNode operation, Route route) {
    for (String segment : route.pattern().split("/", -1)) {
      if (segment.startsWith("{")) {
        operation
            .withArrayProperty("parameters")
            .addObject()
            .put("name", segment.substring(1, segment.length() - 1))
            .put("in", "path")
            .put("required", true)
            .putObject("schema")
            .put("$ref", "#/components/schemas/Name");
        refusal(operation, "400", "BadRequest");
      }
    }
    if (route.pattern().startsWith("/api/stories/")) {
      refusal(operation, "404", "NotFound");
    }
    if (route.method().equals("POST")) {
      refusal(operation, "400", "BadRequest");
    }
    if (route.action() != null) {
      String role = route.action().leastRole().name().toLowerCase(Locale.ROOT);
      operation.putArray("security").addObject().putArray("token").add(role);
      refusal(operation, "401", "NoToken");
      refusal(operation, "403", "Forbidden");
    }
    refusal(operation, "503", "NotNow");
  }

  private static void refusal(ObjectNode operation, String status, String name) {
    ObjectNode responses = operation.withObjectProperty("responses");
    if (!responses.has(status)) {
      responses.putObject(status).put("$ref", "#/components/responses/" + name);
    }
  }
}
