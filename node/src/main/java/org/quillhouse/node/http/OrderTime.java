package org.quillhouse.node.http;

import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import org.quillhouse.sync.UserRole;

/// When an admin's order was given. A paused node may handle a request minutes after its caller
/// went to another node. So a command asks one node for the time, and every attempt names that.
public record OrderTime(long epochMillis) {
  public static final String PATH = "/api/clock";

  private static final String PARAMETER = "at";

  public static Route route(InstantSource clock) {
    return Route.get(PATH, UserRole.ADMIN, _ -> ApiResponse.json(new OrderTime(clock.millis())));
  }

  /// The epoch millis that `request` names, if any.
  public static OptionalLong of(ApiRequest request) {
    List<String> given = request.query().get(PARAMETER);
    if (given == null) {
      return OptionalLong.empty();
    }
    if (!given.getFirst().matches("[0-9]{1,15}")) {
      throw HttpProblem.badRequest("`" + PARAMETER + "` is a time from " + PATH + ".");
    }
    return OptionalLong.of(Long.parseLong(given.getFirst()));
  }

  public String asQuery() {
    return "?" + PARAMETER + "=" + epochMillis;
  }
}
