package org.quillhouse.text.history;

import java.util.Collection;
import java.util.IdentityHashMap;

/// The arrays that a history's logs have replaced with larger ones, and that frozen copies of those
/// logs keep alive.
public final class OutgrownArrays {
  private final IdentityHashMap<Object, Long> sizes = new IdentityHashMap<>();

  private OutgrownArrays() {}

  /// Each counts once, however many copies have it. For the thread of `original`, in O(authors) for
  /// each copy.
  public static long bytesKeptBy(Collection<AuthorLogs> frozenCopies, AuthorLogs original) {
    var outgrown = new OutgrownArrays();
    frozenCopies.stream()
        .flatMap(AuthorLogs::stream)
        .forEach(log -> log.findOutgrown(original.get(log.index), outgrown));
    return outgrown.sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  void add(Object frozenArray, Object presentArray, long bytes) {
    if (!frozenArray.equals(presentArray)) {
      sizes.put(frozenArray, bytes);
    }
  }
}
