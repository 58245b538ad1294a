package org.quillhouse.node.signin;

import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.UserRole;

/// `sign-in.json`, beside a node's `node.json`: the agency's OpenID Connect provider.
///
/// @param name what the page calls the provider
/// @param clientSecret null for a public client
/// @param userClaim the claim of the ID token that is the user's name here. Users must not be able
///   to change it, since edits are known by it.
/// @param roles for each group, the role that it gives
record OidcProviderFile(
    String name,
    String issuer,
    String clientId,
    @Nullable String clientSecret,
    String scope,
    String userClaim,
    String groupsClaim,
    Map<String, String> roles,
    long validForSeconds) {
  static OidcProviderFile read(Path path) {
    OidcProviderFile file = Json.read(path, OidcProviderFile.class);
    try {
      file.check();
    } catch (IllegalArgumentException e) {
      throw new SetupException(path + " is not valid", e);
    }
    return file;
  }

  /// The highest role that any of the groups gives.
  Optional<UserRole> roleOf(Collection<String> groups) {
    return groups.stream()
        .map(roles::get)
        .filter(Objects::nonNull)
        .map(OidcProviderFile::role)
        .max(Comparator.naturalOrder());
  }

  private void check() {
    if (name == null
        || issuer == null
        || clientId == null
        || scope == null
        || userClaim == null
        || groupsClaim == null
        || roles == null
        || roles.containsValue(null)) {
      throw new IllegalArgumentException("only clientSecret may be null");
    }
    if (!issuer.matches("(https://.+|http://(localhost|127\\.0\\.0\\.1)([:/].*)?)")) {
      throw new IllegalArgumentException("the issuer must use https, unless it is on this machine");
    }
    if (validForSeconds <= 0) {
      throw new IllegalArgumentException("validForSeconds must be positive");
    }
    roles.values().forEach(OidcProviderFile::role);
  }

  private static UserRole role(String name) {
    return UserRole.valueOf(name.toUpperCase(Locale.ROOT));
  }
}
