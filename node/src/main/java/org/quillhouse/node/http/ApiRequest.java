package org.quillhouse.node.http;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.UserRole;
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
    Runnable checkTokenAgain) {

  public String name(String placeholder) {
    return Objects.requireNonNull(names.get(placeholder), placeholder);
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

  public boolean hasRole(UserRole role) {
    return pass != null && pass.role().includes(role);
  }

  public void require(UserRole role) {
    require(pass, role);
  }

  static void require(Authenticator.@Nullable Pass pass, UserRole role) {
    if (pass == null || !pass.role().includes(role)) {
      throw new HttpProblem(
          403, "This needs the role " + role.name().toLowerCase(Locale.ROOT) + ".");
    }
  }

  public <T> T json(Class<T> type) {
    return json(Json.MAPPER, type);
  }

  public <T> T json(JsonMapper mapper, Class<T> type) {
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
