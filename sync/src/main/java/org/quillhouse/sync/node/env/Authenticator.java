package org.quillhouse.sync.node.env;

import org.quillhouse.sync.UserRole;

/// Checks tokens. Called on the node's thread, once for each connection, so it must not block.
public interface Authenticator {
  sealed interface Verdict {}

  record Pass(String user, UserRole role, long expiresAtEpochMillis) implements Verdict {}

  record TurnedDown(String reason) implements Verdict {}

  Verdict check(String token);

  /// The same for an HTTP request, which may also carry a token that is good for its `path` alone.
  default Verdict check(String token, String path) {
    return check(token);
  }
}
