package org.quillhouse.node.http;

import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.node.access.UserAction;

/// One kind of request, and who may make it.
///
/// @param pattern a path in which a segment such as `{story}` stands for any one valid name
/// @param action what the policy must allow, for the `{story}` if there is one. Routes under `/api`
///   have one, and no others do.
/// @param onlyReads whether it changes nothing, so that its answer can still be withheld
/// @param maxBodyBytes the largest body that it takes
public record Route(
    String method,
    String pattern,
    @Nullable UserAction action,
    boolean onlyReads,
    int maxBodyBytes,
    Handler handler) {
  /// Runs on a virtual thread, so it may block, but must leave long computations to other threads.
  /// It may throw a [HttpProblem].
  @FunctionalInterface
  public interface Handler {
    ApiResponse answer(ApiRequest request) throws InterruptedException, CoreBusyException;
  }

  public Route {
    if (pattern.startsWith("/api/") != (action != null)) {
      throw new IllegalArgumentException("only routes under /api have an action, and all do");
    }
  }

  /// Takes a small body. An admin's may be larger, since those list stories, shards or topics.
  public Route(
      String method,
      String pattern,
      @Nullable UserAction action,
      boolean onlyReads,
      Handler handler) {
    this(
        method,
        pattern,
        action,
        onlyReads,
        action == UserAction.ADMINISTER ? BodyLimits.VERSION_BYTES : BodyLimits.SMALL_BYTES,
        handler);
  }

  /// The same route, with another of the [BodyLimits].
  public Route taking(int bodyBytes) {
    return new Route(method, pattern, action, onlyReads, bodyBytes, handler);
  }

  public Route answeredBy(Handler other) {
    return new Route(method, pattern, action, onlyReads, maxBodyBytes, other);
  }

  /// A GET that needs no token.
  public static Route open(String pattern, Handler handler) {
    return new Route("GET", pattern, null, true, handler);
  }

  public static Route get(String pattern, UserAction action, Handler handler) {
    return new Route("GET", pattern, action, true, handler);
  }

  /// A read whose question is too long for a URL.
  public static Route query(String pattern, UserAction action, Handler handler) {
    return new Route("POST", pattern, action, true, handler);
  }

  public static Route post(String pattern, UserAction action, Handler handler) {
    return new Route("POST", pattern, action, false, handler);
  }

  public static Route patch(String pattern, UserAction action, Handler handler) {
    return new Route("PATCH", pattern, action, false, handler);
  }

  public static Route put(String pattern, UserAction action, Handler handler) {
    return new Route("PUT", pattern, action, false, handler);
  }
}
