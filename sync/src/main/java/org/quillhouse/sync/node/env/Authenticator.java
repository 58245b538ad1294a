package org.quillhouse.sync.node.env;

import java.util.List;
import org.quillhouse.sync.UserRole;

/// Checks tokens. Called on the node's thread, once for each connection, so it must not block.
public interface Authenticator {
  /// How old the news of revocations may be on which a node answers a request that changes nothing.
  int MAX_NEWS_AGE_MILLIS = 2_000;

  sealed interface Verdict {}

  record Pass(String user, UserRole role, long expiresAtEpochMillis, List<String> groups)
      implements Verdict {
    public Pass(String user, UserRole role, long expiresAtEpochMillis) {
      this(user, role, expiresAtEpochMillis, List.of());
    }
  }

  /// @param isRetryable whether the token may be good, and this node cannot tell
  record TurnedDown(String reason, boolean isRetryable) implements Verdict {
    public TurnedDown(String reason) {
      this(reason, false);
    }
  }

  Verdict check(String token);

  /// Whether it learns of revocations only by the node's connections to other nodes. A node then
  /// takes a laptop's edit only with news from another rack that is newer than the edit (R9).
  default boolean learnsFromPeers() {
    return false;
  }

  /// Whether laptops must wait for an admin, since this may be only a trial copy of their cluster.
  default boolean keepsLaptopsWaiting() {
    return false;
  }

  /// Checks the token of an HTTP request, which may also be good for its `path` alone.
  default Verdict check(String token, String path) {
    return check(token);
  }
}
