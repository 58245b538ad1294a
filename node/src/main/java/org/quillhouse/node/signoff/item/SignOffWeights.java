package org.quillhouse.node.signoff.item;

import java.util.HashMap;
import java.util.Map;

/// About the bytes that one kind of entry takes in a story's ledger, in all and by user. It does
/// not change once its [SignOffs] is made.
public final class SignOffWeights {
  private final Map<Long, Long> byUser = new HashMap<>();
  private long total;

  SignOffWeights() {}

  void add(long user, long weight) {
    byUser.merge(user, weight, Long::sum);
    total += weight;
  }

  public long total() {
    return total;
  }

  public long of(String user) {
    return byUser.getOrDefault(WireEntry.hashOf(user), 0L);
  }

  public long ofHeaviestUser() {
    return byUser.values().stream().max(Long::compare).orElse(0L);
  }

  /// How many other users have at least as much as `user`.
  public long usersAsHeavyAs(String user) {
    long own = of(user);
    return byUser.values().stream().filter(it -> it >= own).count() - (own > 0 ? 1 : 0);
  }
}
