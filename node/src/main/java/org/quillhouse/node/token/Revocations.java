package org.quillhouse.node.token;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import org.quillhouse.node.net.peer.GossipMap;

/// For each revoked user, the last second in which a token of theirs that is now void was issued.
/// Any thread may call it; a check is one lookup.
public record Revocations(GossipMap orders) {
  public static final int MAX_USERS = 10_000;

  private static final String REVOKED = "revoked/";
  private static final String ALL = "revoked-all";

  public static Map<String, GossipMap.Entry> order(String user, long epochSeconds) {
    return Map.of(REVOKED + user, new GossipMap.Entry(epochSeconds, ""));
  }

  /// Voids every token, in place of revocations that may have been lost.
  public static Map<String, GossipMap.Entry> orderForAll(long epochSeconds) {
    return Map.of(ALL, new GossipMap.Entry(epochSeconds, ""));
  }

  /// Just the revocations among these orders.
  public static Map<String, GossipMap.Entry> among(Map<String, GossipMap.Entry> orders) {
    var revocations = new HashMap<>(orders);
    revocations.keySet().removeIf(it -> !it.startsWith(REVOKED) && !it.equals(ALL));
    return revocations;
  }

  public boolean voidsAll(long issuedAtEpochSeconds) {
    GossipMap.Entry revocation = orders.get(ALL);
    return revocation != null && issuedAtEpochSeconds <= revocation.epochSeconds();
  }

  public boolean voids(String user, long issuedAtEpochSeconds) {
    GossipMap.Entry revocation = orders.get(REVOKED + user);
    return revocation != null && issuedAtEpochSeconds <= revocation.epochSeconds();
  }

  /// The last second in which a token of the user's that is now void was issued, or 0.
  public long lastOf(String user) {
    GossipMap.Entry revocation = orders.get(REVOKED + user);
    return revocation == null ? 0 : revocation.epochSeconds();
  }

  public SortedMap<String, GossipMap.Entry> all() {
    return orders.under(REVOKED);
  }

  public boolean hasRoomFor(String user) {
    return orders.get(REVOKED + user) != null || all().size() < MAX_USERS;
  }
}
