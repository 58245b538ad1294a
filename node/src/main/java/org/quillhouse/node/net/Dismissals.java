package org.quillhouse.node.net;

import java.util.concurrent.atomic.AtomicLongArray;

/// Counts connections that were ended, by reason. Any thread may call it.
public final class Dismissals {
  private final AtomicLongArray counts = new AtomicLongArray(Dismissal.values().length);

  public long count(Dismissal reason) {
    return counts.get(reason.ordinal());
  }

  void add(Dismissal reason) {
    counts.incrementAndGet(reason.ordinal());
  }
}
