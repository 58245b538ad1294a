package org.quillhouse.node.disk;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.env.Disk;

/// Merges RocksDB's entries with those that wait in the [Journal], which replace any with the same
/// key. Both are sorted.
final class OverlaidEntries implements Iterator<Disk.Entry> {
  private final Iterator<Disk.Entry> stored;
  private final List<Disk.Entry> waiting;
  private int nextWaiting;
  private Disk.@Nullable Entry putBack;

  OverlaidEntries(Iterator<Disk.Entry> stored, List<Disk.Entry> waiting) {
    this.stored = stored;
    this.waiting = waiting;
  }

  @Override
  public boolean hasNext() {
    return putBack != null || nextWaiting < waiting.size() || stored.hasNext();
  }

  @Override
  public Disk.Entry next() {
    Disk.Entry below = putBack;
    putBack = null;
    if (nextWaiting == waiting.size()) {
      return below != null ? below : stored.next();
    }
    if (below == null && stored.hasNext()) {
      below = stored.next();
    }
    if (below != null) {
      int order = Arrays.compareUnsigned(below.key(), waiting.get(nextWaiting).key());
      if (order < 0) {
        return below;
      }
      putBack = order == 0 ? null : below;
    }
    return waiting.get(nextWaiting++);
  }
}
