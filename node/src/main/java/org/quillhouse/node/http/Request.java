package org.quillhouse.node.http;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.node.Doorman;
import org.quillhouse.sync.quota.Quotas;
import tools.jackson.core.JacksonException;

/// A request that has matched a [Route].
///
/// @param names what stood for each `{name}` of the pattern
/// @param pass who is asking, or null outside `/api`
/// @param checkTokenAgain throws if the token has become void. A node that was away hears of a
///   revocation only as it reaches a story's homes, so a privileged act runs this after that.
public record Request(
    Map<String, String> names,
    Map<String, List<String>> query,
    byte[] body,
    Doorman.@Nullable Pass pass,
    Runnable checkTokenAgain) {

  public String name(String placeholder) {
    return Objects.requireNonNull(names.get(placeholder), placeholder);
  }

  /// Whose quotas the request counts against.
  public String user() {
    return pass == null ? Quotas.NOBODY : pass.user();
  }

  public boolean hasRole(Role role) {
    return pass != null && pass.role().includes(role);
  }

  public void require(Role role) {
    require(pass, role);
  }

  static void require(Doorman.@Nullable Pass pass, Role role) {
    if (pass == null || !pass.role().includes(role)) {
      throw new Problem(403, "This needs the role " + role.name().toLowerCase(Locale.ROOT) + ".");
    }
  }

  public <T> T json(Class<T> type) {
    try {
      T value = Json.MAPPER.readValue(body, type);
      if (value == null) {
        throw Problem.badRequest("The body is null.");
      }
      return value;
    } catch (JacksonException e) {
      throw Problem.badRequest("The body is not as expected: " + e.getOriginalMessage());
    }
  }
}
