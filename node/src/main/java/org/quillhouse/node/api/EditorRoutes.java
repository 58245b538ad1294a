package org.quillhouse.node.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;

/// The editor's files, from the folder `web/` of the class path. A file's name is a valid name, so
/// it cannot lead out of the folder. Only files that exist are remembered, which bounds the cache.
public final class EditorRoutes implements Feature {
  private static final String INDEX = "index.html";
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml",
          "woff2", "font/woff2");

  private final Map<String, ApiResponse> files = new ConcurrentHashMap<>();
  private final String policy;

  public EditorRoutes(boolean tls) {
    // A page may fail over to any node, also one that joined after the page was cached. It probes
    // `/ready` before it dials one that has not been answering, and uses any node's API.
    policy =
        "default-src 'none'; script-src 'self'; style-src 'self'; font-src 'self'; img-src 'self';"
            + " worker-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " connect-src 'self' "
            + (tls
                ? "wss: https://*:*/ready https://*:*/api/"
                : "ws: wss: http://*:*/ready http://*:*/api/");
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.open("/", _ -> file(INDEX)),
        Route.open("/stories/{story}", _ -> file(INDEX)),
        Route.open("/cluster", _ -> file(INDEX)),
        Route.open("/sign-in", _ -> file(INDEX)),
        Route.open("/service-worker.js", _ -> file("service-worker.js")),
        Route.open("/retry-load.js", _ -> file("retry-load.js")),
        Route.open("/icon.svg", _ -> file("icon.svg")),
        Route.open("/assets/{file}", request -> file("assets/" + request.name("file"))));
  }

  private ApiResponse file(String path) {
    return files.computeIfAbsent(path, this::load);
  }

  private ApiResponse load(String path) {
    String type = TYPES.get(path.substring(path.lastIndexOf('.') + 1));
    byte[] body = read(path);
    if (body == null || type == null) {
      throw HttpProblem.notFound("There is no such file.");
    }
    // An asset's name has its hash in it.
    boolean immutable = path.startsWith("assets/");
    ApiResponse response =
        ApiResponse.of(type, body)
            .shared()
            .with("Cache-Control", immutable ? "public, max-age=31536000, immutable" : "no-cache")
            .with("Content-Security-Policy", policy)
            .with("Referrer-Policy", "no-referrer");
    byte[] gzipped = read(path + ".gz");
    return gzipped == null ? response : response.orGzipped(gzipped);
  }

  private static byte @Nullable [] read(String path) {
    try (InputStream in = EditorRoutes.class.getResourceAsStream("/web/" + path)) {
      return in == null ? null : in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
