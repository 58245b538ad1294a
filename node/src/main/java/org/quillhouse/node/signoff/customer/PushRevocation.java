package org.quillhouse.node.signoff.customer;

import java.util.HashMap;
import java.util.Map;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.token.Revocations;

/// Whether a revocation has ended one customer's pushes. Both numbers only grow, so what a cluster
/// and an operator's folder each remember can be joined in any order.
///
/// @param revokedAt the epoch second of the last revocation, or 0
/// @param issuedAt the second after the last revocation that a `customer set` has undone
public record PushRevocation(long revokedAt, long issuedAt) {
  public static final PushRevocation NONE = new PushRevocation(0, 0);

  /// The orders that repeat these revocations. One that is undone still voids older tokens.
  public static Map<String, GossipMap.Entry> ordersFor(Map<String, PushRevocation> byName) {
    var orders = new HashMap<String, GossipMap.Entry>();
    byName.forEach((name, it) -> {
      if (it.revokedAt > 0) {
        orders.putAll(Revocations.order(name, it.revokedAt));
      }
    });
    return orders;
  }

  public boolean endsPushes() {
    return revokedAt > 0 && issuedAt <= revokedAt;
  }

  public PushRevocation with(PushRevocation other) {
    return new PushRevocation(
        Math.max(revokedAt, other.revokedAt), Math.max(issuedAt, other.issuedAt));
  }
}
