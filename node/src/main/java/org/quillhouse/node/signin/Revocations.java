package org.quillhouse.node.signin;

import java.util.Map;
import java.util.SortedMap;
import org.quillhouse.node.net.GossipMap;

/// For each revoked user, the last second in which a token of theirs that is now void was issued.
/// Any thread may call it; a check is one lookup.
public record Revocations(GossipMap orders) {
  static final int MAX_USERS = 10_000;

  private static final String REVOKED = "revoked/";

  static Map<String, GossipMap.Entry> order(String user, long epochSeconds) {
    return Map.of(REVOKED + user, new GossipMap.Entry(epochSeconds, ""));
  }

  public boolean voids(String user, long issuedAtEpochSeconds) {
    GossipMap.Entry revocation = orders.get(REVOKED + user);
    return revocation != null && issuedAtEpochSeconds <= revocation.epochSeconds();
  }

  SortedMap<String, GossipMap.Entry> all() {
    return orders.under(REVOKED);
  }

  boolean hasRoomFor(String user) {
    return orders.get(REVOKED + user) != null || all().size() < MAX_USERS;
  }
}
