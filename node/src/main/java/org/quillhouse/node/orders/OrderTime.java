package org.quillhouse.node.orders;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.sync.node.access.UserAction;

/// When an admin's order was given. A paused node may handle a request minutes after its caller
/// went to another node. So a command asks one node for the time, and every attempt names that.
public record OrderTime(long epochMillis) {
  public static final String PATH = "/api/clock";

  /// How long a command waits for a node's answer.
  public static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final String PARAMETER = "at";

  public static Route route(InstantSource clock) {
    return Route.get(
        PATH, UserAction.ADMINISTER, _ -> ApiResponse.json(new OrderTime(clock.millis())));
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

  /// For an order that names this very node's time, and must be carried out promptly or never. The
  /// result, which any thread may ask, says whether the caller can still be waiting. The time was
  /// read before the request was sent, so it turns false before the command gives up.
  public static BooleanSupplier isAwaited(ApiRequest request, InstantSource clock) {
    BooleanSupplier isRecent = isYoungerThan(TIMEOUT, request, clock);
    return () -> isRecent.getAsBoolean() && !request.isAbandoned();
  }

  public static BooleanSupplier isYoungerThan(
      Duration age, ApiRequest request, InstantSource clock) {
    long givenMillis = of(request).orElseGet(clock::millis);
    // A time that is far ahead means that the clock has been set back, which could hide a pause.
    return () -> Math.abs(clock.millis() - givenMillis) < age.toMillis();
  }

  public String addTo(String url) {
    return url + (url.contains("?") ? "&" : "?") + PARAMETER + "=" + epochMillis;
  }
}
