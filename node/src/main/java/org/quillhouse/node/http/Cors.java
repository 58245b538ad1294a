package org.quillhouse.node.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;

/// CORS for the API, so that a page whose own node has died can ask another.
///
/// Any origin is allowed. A browser never adds a bearer token by itself, as it does a cookie, so
/// another site can do nothing here that it could not do from its own server.
final class Cors {
  private static final String API = "/api/";

  private Cors() {}

  static boolean isPreflight(HttpRequest request) {
    return request.method().equals(HttpMethod.OPTIONS)
        && request.uri().startsWith(API)
        && request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
  }

  /// The answer to a preflight request.
  static ApiResponse permission() {
    return allowing(API, ApiResponse.text(""))
        .with("Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE")
        .with(
            "Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match, If-None-Match")
        .with("Access-Control-Max-Age", "7200");
  }

  /// Lets any page read `response`, if `target` is part of the API.
  static ApiResponse allowing(String target, ApiResponse response) {
    return target.startsWith(API)
        ? response
            .with("Access-Control-Allow-Origin", "*")
            .with("Access-Control-Expose-Headers", "ETag")
        : response;
  }
}
