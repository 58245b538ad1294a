package org.quillhouse.sync.quota;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.BudgetSource;

/// Shares a fixed amount of something among users by one rule: **a user may hold no more than is
/// left for the others.**
///
/// So one user can have half, two greedy ones a third each, and however many there are, some is
/// left for a newcomer. Nobody has to guess how much an honest user needs, and nothing is refused
/// while there is plenty. A user who holds nothing may take one item of any size while any is left.
///
/// Several quotas may draw on one, as those that take memory do. The rule then holds for each
/// user's sum too, so nobody gets nearly all of it by taking half of each.
///
/// Any thread may call it. All but [#largestHolding] is O(1).
public final class Quota {
  private final long capacity;
  private final LongSupplier used;
  private final Map<String, Long> holdings = new HashMap<>();
  private final @Nullable Quota whole;
  private final long unitCost;
  private final AtomicLong heldByAll = new AtomicLong();

  public Quota(long capacity) {
    this.capacity = capacity;
    this.used = heldByAll::get;
    this.whole = null;
    this.unitCost = 0;
  }

  /// For something of which each unit takes `unitCost` of `whole`.
  public Quota(long capacity, Quota whole, long unitCost) {
    this.capacity = capacity;
    this.used = heldByAll::get;
    this.whole = whole;
    this.unitCost = unitCost;
  }

  /// For something whose use is not the sum of the holdings, as when two users hold one story.
  public Quota(long capacity, LongSupplier used) {
    this.capacity = capacity;
    this.used = used;
    this.whole = null;
    this.unitCost = 0;
  }

  public long capacity() {
    return capacity;
  }

  public synchronized long used() {
    return used.getAsLong();
  }

  /// The sum of the holdings. It takes no lock.
  public long heldByAll() {
    return heldByAll.get();
  }

  public synchronized long left() {
    long left = capacity - used();
    return whole == null ? left : Math.min(left, whole.left() / unitCost);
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
    return (held == 0 ? left > 0 : held + amount <= left)
        && (whole == null || whole.hasRoom(user, held == 0 ? 0 : amount * unitCost));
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
    heldByAll.addAndGet(change);
    if (whole != null) {
      whole.add(user, change * unitCost);
    }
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
