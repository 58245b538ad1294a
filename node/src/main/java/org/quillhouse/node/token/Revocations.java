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
  private static final String LAPTOPS = "laptops-barred";
  private static final long BARRED = 1;

  /// Revocations from before 0.5.0 lack it. They ended no pushes, and were also how a customer's
  /// token was replaced.
  private static final String ENDS_PUSHES = "pushes";

  public static Map<String, GossipMap.Entry> order(String user, long epochSeconds) {
    return Map.of(REVOKED + user, new GossipMap.Entry(epochSeconds, ENDS_PUSHES));
  }

  /// Voids every token, in place of revocations that may have been lost.
  public static Map<String, GossipMap.Entry> orderForAll(long epochSeconds) {
    return Map.of(ALL, new GossipMap.Entry(epochSeconds, ""));
  }

  /// For a cluster that is restored while the old one runs. A laptop cannot tell it from its own.
  public static Map<String, GossipMap.Entry> barOnLaptops() {
    return Map.of(LAPTOPS, new GossipMap.Entry(BARRED, ""));
  }

  /// The order that lifts the [#barOnLaptops], if there is one.
  public Map<String, GossipMap.Entry> liftingOfBar() {
    return barsLaptops() ? Map.of(LAPTOPS, new GossipMap.Entry(BARRED + 1, "")) : Map.of();
  }

  public boolean barsLaptops() {
    GossipMap.Entry bar = orders.get(LAPTOPS);
    return bar != null && bar.epochSeconds() == BARRED;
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

  /// The second of the revocation that has ended a customer's pushes, or 0.
  public long endOfPushesTo(String user) {
    GossipMap.Entry revocation = orders.get(REVOKED + user);
    return revocation != null && revocation.value().equals(ENDS_PUSHES)
        ? revocation.epochSeconds()
        : 0;
  }

  public SortedMap<String, GossipMap.Entry> all() {
    return orders.under(REVOKED);
  }

  public boolean hasRoomFor(String user) {
    return orders.get(REVOKED + user) != null || all().size() < MAX_USERS;
  }
}
