package org.quillhouse.text;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Preconditions;

/// A bound on bytes, which may be part of a larger one: a connection's under its user's. Any thread
/// may call it.
public final class ByteBudget implements BudgetSource {
  private final long limitBytes;
  private final @Nullable BudgetSource parent;
  private final AtomicLong usedBytes = new AtomicLong();

  public ByteBudget(long limitBytes) {
    this(limitBytes, null);
  }

  public ByteBudget(long limitBytes, @Nullable BudgetSource parent) {
    this.limitBytes = limitBytes;
    this.parent = parent;
  }

  /// Takes `bytes` from this budget and all above it, or from none.
  @Override
  public boolean tryTake(long bytes) {
    long before = usedBytes.getAndUpdate(used -> bytes <= limitBytes - used ? used + bytes : used);
    if (bytes > limitBytes - before) {
      return false;
    }
    if (parent != null && !parent.tryTake(bytes)) {
      usedBytes.addAndGet(-bytes);
      return false;
    }
    return true;
  }

  @Override
  public void giveBack(long bytes) {
    Preconditions.checkState(usedBytes.addAndGet(-bytes) >= 0, "more was given back than taken");
    if (parent != null) {
      parent.giveBack(bytes);
    }
  }

  public long usedBytes() {
    return usedBytes.get();
  }
}
