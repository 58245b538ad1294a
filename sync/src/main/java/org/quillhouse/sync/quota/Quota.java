package org.quillhouse.sync.quota;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.quillhouse.text.BudgetSource;

/// Shares a fixed amount of something among users by one rule: **a user may hold no more than is
/// left for the others.**
///
/// So one user can have half, two greedy ones a third each, and however many there are, some is
/// left for a newcomer. Nobody has to guess how much an honest user needs, and nothing is refused
/// while there is plenty. A user who holds nothing may take one item of any size while any is left.
///
/// Any thread may call it. All but [#largestHolding] is O(1).
public final class Quota {
  private final long capacity;
  private final LongSupplier used;
  private final Map<String, Long> holdings = new HashMap<>();
  private long heldByAll;

  public Quota(long capacity) {
    this.capacity = capacity;
    this.used = () -> heldByAll;
  }

  /// For something whose use is not the sum of the holdings, as when two users hold one story.
  public Quota(long capacity, LongSupplier used) {
    this.capacity = capacity;
    this.used = used;
  }

  public long capacity() {
    return capacity;
  }

  public synchronized long used() {
    return used.getAsLong();
  }

  public synchronized long heldBy(String user) {
    return holdings.getOrDefault(user, 0L);
  }

  public synchronized long largestHolding() {
    return holdings.values().stream().mapToLong(Long::longValue).max().orElse(0);
  }

  public synchronized boolean hasRoom(String user, long amount) {
    long left = capacity - used();
    long held = heldBy(user);
    return held == 0 ? left > 0 : held + amount <= left;
  }

  public synchronized boolean tryTake(String user, long amount) {
    boolean fits = hasRoom(user, amount);
    if (fits) {
      add(user, amount);
    }
    return fits;
  }

  public void giveBack(String user, long amount) {
    add(user, -amount);
  }

  /// Counts a change, room or no room.
  public synchronized void add(String user, long change) {
    long held = heldBy(user) + change;
    if (held < 0) {
      throw new IllegalStateException("more was given back than taken");
    } else if (held == 0) {
      holdings.remove(user);
    } else {
      holdings.put(user, held);
    }
    heldByAll += change;
  }

  /// One user's part, for a budget to draw on.
  public BudgetSource partOf(String user) {
    return new BudgetSource() {
      @Override
      public boolean tryTake(long bytes) {
        return Quota.this.tryTake(user, bytes);
      }

      @Override
      public void giveBack(long bytes) {
        Quota.this.giveBack(user, bytes);
      }
    };
  }
}
