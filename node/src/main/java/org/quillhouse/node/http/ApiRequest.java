package org.quillhouse.node.http;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.quota.Quotas;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/// A request that has matched a [Route].
///
/// @param names what stood for each `{name}` of the pattern
/// @param pass who is asking, or null outside `/api`
/// @param checkTokenAgain throws if the token has become void. A node that was away hears of a
///   revocation only as it reaches a story's homes, so a privileged act runs this after that.
public record ApiRequest(
    Map<String, String> names,
    Map<String, List<String>> query,
    RawRequest raw,
    Authenticator.@Nullable Pass pass,
    AccessPolicy policy,
    Runnable checkTokenAgain,
    StoryAccess access) {
  /// The same request, to be judged by this access list of its `{story}` too.
  public ApiRequest under(StoryAccess list) {
    return new ApiRequest(names, query, raw, pass, policy, checkTokenAgain, list);
  }

  public String name(String placeholder) {
    return Objects.requireNonNull(names.get(placeholder), placeholder);
  }

  /// A script that sends `only-own=True` must not believe that it is guarded, so that gets 400.
  public boolean isOn(String parameter) {
    return switch (String.join(",", query.getOrDefault(parameter, List.of("false")))) {
      case "true" -> true;
      case "false" -> false;
      default -> throw HttpProblem.badRequest(parameter + " must be true or false, in lower case.");
    };
  }

  public byte[] body() {
    return raw.body();
  }

  /// The value of each header that has this name.
  public List<String> headers(String name) {
    return raw.headers().getAll(name);
  }

  /// The token of a request under `/api`.
  public String token() {
    return Router.tokenIn(raw.authorization());
  }

  /// Whether the caller is known to have hung up.
  public boolean isAbandoned() {
    return !raw.isConnected().getAsBoolean();
  }

  /// Whose quotas the request counts against.
  public String user() {
    return pass == null ? Quotas.NOBODY : pass.user();
  }

  /// Whether the user may do this, to the request's `{story}` if it has one.
  public boolean may(UserAction action) {
    return pass != null
        && policy.decide(pass, action, names.get("story"), access) instanceof AccessPolicy.Allowed;
  }

  public boolean may(UserAction action, @Nullable String story) {
    return pass != null && policy.allows(pass, action, story);
  }

  /// Throws unless the user [#may] do this.
  public void require(UserAction action) {
    require(policy.decide(Objects.requireNonNull(pass), action, names.get("story"), access));
  }

  static void require(AccessPolicy.Decision decision) {
    switch (decision) {
      case AccessPolicy.Allowed _ -> {}
      case AccessPolicy.NeedsRole(UserRole role) ->
          throw new HttpProblem(
              403, "This needs the role " + role.name().toLowerCase(Locale.ROOT) + ".");
      case AccessPolicy.Archived(String successor) ->
          throw new HttpProblem(403, "This story is archived. It carries on as " + successor + ".");
      case AccessPolicy.Purged _ -> throw new HttpProblem(410, "This story has been purged.");
      case AccessPolicy.Hidden _ -> throw HttpProblem.notFound("There is no such story.");
      case AccessPolicy.NeedsAccess(AccessLevel level) ->
          throw new HttpProblem(403, "This story's list does not let you " + level + " it.");
      case AccessPolicy.AwaitsConfirm _ ->
          throw HttpProblem.notNow("Not now, because " + AccessPolicy.AwaitsConfirm.REASON + ".");
      case AccessPolicy.Frozen _ -> throw HttpProblem.notNow("This story is being archived.");
    }
  }

  public <T> T json(Class<T> type) {
    return json(Json.MAPPER, type);
  }

  public <T> T json(JsonMapper mapper, Class<T> type) {
    return json(mapper, type, BodyLimits::checkTokens);
  }

  /// @param reserve is told how many tokens there are, and throws if there is no room for them
  public <T> T json(JsonMapper mapper, Class<T> type, LongConsumer reserve) {
    reserve.accept(BodyLimits.tokensIn(body()));
    try {
      T value = mapper.readValue(body(), type);
      if (value == null) {
        throw HttpProblem.badRequest("The body is null.");
      }
      return value;
    } catch (JacksonException e) {
      throw HttpProblem.badRequest("The body is not as expected: " + e.getOriginalMessage());
    }
  }
}
