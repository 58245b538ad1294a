package org.quillhouse.node.net;

import java.util.concurrent.atomic.AtomicLongArray;

/// Counts connections that were ended, by reason. Any thread may call it.
public final class DropCounters {
  private final AtomicLongArray counts = new AtomicLongArray(DropReason.values().length);

  public long count(DropReason reason) {
    return counts.get(reason.ordinal());
  }

  public void add(DropReason reason) {
    counts.incrementAndGet(reason.ordinal());
  }
}
