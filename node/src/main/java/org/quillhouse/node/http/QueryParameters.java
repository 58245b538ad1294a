package org.quillhouse.node.http;

import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/// Refuses a request under `/api` that has a query parameter which `openapi.yaml` does not
/// describe. A misspelled guard or filter must not be passed over.
public final class QueryParameters {
  /// Read as the node starts. On a request's thread, that would hold up every other request.
  private final JsonNode api = OpenApi.source();

  public Route checking(Route route) {
    Route.Handler checked =
        request -> {
          request.query().keySet().forEach(name -> check(route, name));
          return route.handler().answer(request);
        };
    return route.action() == null ? route : route.answeredBy(checked);
  }

  private void check(Route route, String name) {
    List<String> known = of(route);
    if (!known.contains(name)) {
      throw HttpProblem.badRequest(
          "Unknown parameter \"%s\". This request takes %s."
              .formatted(name, known.isEmpty() ? "none" : String.join(", ", known)));
    }
  }

  /// A GET takes all of its path's parameters, so that a script can read the URL that it writes to.
  private List<String> of(Route route) {
    String method = route.method().toLowerCase(Locale.ROOT);
    return api.path("paths")
        .path(route.pattern())
        .propertyStream()
        .filter(operation -> method.equals("get") || method.equals(operation.getKey()))
        .flatMap(operation -> operation.getValue().path("parameters").valueStream())
        .map(it -> it.has("$ref") ? api.at(it.get("$ref").asString().substring(1)) : it)
        .filter(it -> it.get("in").asString().equals("query"))
        .map(it -> it.get("name").asString())
        .distinct()
        .toList();
  }
}
