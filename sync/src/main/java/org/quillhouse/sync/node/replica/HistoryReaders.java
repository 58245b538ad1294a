package org.quillhouse.sync.node.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.OutgrownArrays;

/// Counts a story's history until its last reader leaves, and counts it once.
///
/// Other threads read a snapshot that shares the history's memory. That costs nothing while the
/// story is in memory. If the story is dropped first, what they keep alive becomes a loan from the
/// [HeapBudget]. So do the arrays that the story outgrows meanwhile. A history is known by its
/// `origin`. Any thread may call this.
public final class HistoryReaders {
  private static final class Readers {
    final List<AuthorLogs> copies = new ArrayList<>(1);
    long outgrownBytes;
    long keptBytes;
  }

  private final HeapBudget heapBudget;
  private final Set<Object> loaded = new HashSet<>();
  private final Map<Object, Readers> byOrigin = new HashMap<>();

  HistoryReaders(HeapBudget heapBudget) {
    this.heapBudget = heapBudget;
  }

  /// A story's [HeapReservation] now counts this history.
  public synchronized void onLoaded(Object origin) {
    loaded.add(origin);
  }

  /// It is about to stop counting it.
  public synchronized void onDropped(Object origin) {
    Readers readers = byOrigin.get(origin);
    if (loaded.remove(origin) && readers != null) {
      heapBudget.borrowRegardless(readers.keptBytes);
    }
  }

  public synchronized boolean isBeingRead(Object origin) {
    return byOrigin.containsKey(origin);
  }

  /// For the thread that adds to `original`.
  public synchronized void countOutgrown(AuthorLogs original) {
    Readers readers = byOrigin.get(original.origin());
    if (readers != null) {
      long bytes = OutgrownArrays.bytesKeptBy(readers.copies, original);
      heapBudget.borrowRegardless(bytes - readers.outgrownBytes);
      readers.outgrownBytes = bytes;
    }
  }

  /// Returns what to run, once, when the read has ended. Returns nothing if the history is not a
  /// loaded story's and there is no room for it. The caller must then let go of it.
  synchronized Optional<Runnable> tryJoin(AuthorLogs frozen, long keptBytes) {
    Object origin = frozen.origin();
    Readers readers = byOrigin.getOrDefault(origin, new Readers());
    long moreBytes = Math.max(0, keptBytes - readers.keptBytes);
    if (moreBytes > 0 && !loaded.contains(origin) && !heapBudget.tryBorrow(moreBytes)) {
      return Optional.empty();
    }
    readers.copies.add(frozen);
    readers.keptBytes += moreBytes;
    byOrigin.put(origin, readers);
    return Optional.of(() -> leave(frozen, readers));
  }

  private synchronized void leave(AuthorLogs frozen, Readers readers) {
    Object origin = frozen.origin();
    readers.copies.remove(frozen);
    if (readers.copies.isEmpty()) {
      byOrigin.remove(origin);
      heapBudget.giveBack(
          readers.outgrownBytes + (loaded.contains(origin) ? 0 : readers.keptBytes));
    }
  }
}
