package org.quillhouse.node.http;

import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.UserRole;

/// One kind of request, and who may make it.
///
/// @param pattern a path in which a segment such as `{story}` stands for any one valid name
/// @param role the least that will do. Routes under `/api` have one, and no others do.
/// @param onlyReads whether it changes nothing, so that its answer can still be withheld
public record Route(
    String method, String pattern, @Nullable UserRole role, boolean onlyReads, Handler handler) {
  /// Runs on a virtual thread, so it may block, but must leave long computations to other threads.
  /// It may throw a [HttpProblem].
  @FunctionalInterface
  public interface Handler {
    ApiResponse answer(ApiRequest request) throws InterruptedException, CoreBusyException;
  }

  public Route {
    if (pattern.startsWith("/api/") != (role != null)) {
      throw new IllegalArgumentException("only routes under /api have a role, and all do");
    }
  }

  /// A GET that needs no token.
  public static Route open(String pattern, Handler handler) {
    return new Route("GET", pattern, null, true, handler);
  }

  public static Route get(String pattern, UserRole role, Handler handler) {
    return new Route("GET", pattern, role, true, handler);
  }

  /// A read whose question is too long for a URL.
  public static Route query(String pattern, UserRole role, Handler handler) {
    return new Route("POST", pattern, role, true, handler);
  }

  public static Route post(String pattern, UserRole role, Handler handler) {
    return new Route("POST", pattern, role, false, handler);
  }

  public static Route patch(String pattern, UserRole role, Handler handler) {
    return new Route("PATCH", pattern, role, false, handler);
  }

  public static Route put(String pattern, UserRole role, Handler handler) {
    return new Route("PUT", pattern, role, false, handler);
  }
}
