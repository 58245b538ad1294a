package org.quillhouse.text.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;

/// The logs of one story's authors: by author, by index, and in the order of a [Version].
public final class AuthorLogs {
  private static final Author[] NO_AUTHORS = {};

  /// How many slots of `byNonce` an author may try.
  private static final int PROBES = 8;

  private Object origin = new Object();
  private AuthorLog[] byIndex = new AuthorLog[1];
  private int size;

  /// An open hash table, at most half full, whose entries have a nonce's hash in the high half and
  /// the log's index plus one in the low half. It holds no references, so looking up an unknown
  /// author costs one cache miss, and the garbage collector has nothing to trace.
  private long[] byNonce = new long[2];

  /// Authors that found no free slot in `byNonce`. A map is still O(log n) when nonces are chosen
  /// to collide.
  private final Map<Author, AuthorLog> overflow = new HashMap<>();

  /// Brought up to date only when asked for, and shared by the versions handed out.
  private Author[] sorted = NO_AUTHORS;

  private int[] sortedIndexes = {};

  /// The same object for these logs and their frozen copies, which share their memory.
  public Object origin() {
    return origin;
  }

  public int size() {
    return size;
  }

  public AuthorLog get(int index) {
    return byIndex[index];
  }

  public Stream<AuthorLog> stream() {
    return Arrays.stream(byIndex, 0, size);
  }

  /// The first `count` steps of each log, for reading by index and in order, on any thread.
  public AuthorLogs frozenAt(ToIntFunction<AuthorLog> count) {
    sort();
    var frozen = new AuthorLogs();
    frozen.byIndex =
        stream().map(log -> new AuthorLog(log, count.applyAsInt(log))).toArray(AuthorLog[]::new);
    frozen.origin = origin;
    frozen.size = size;
    frozen.sorted = sorted;
    frozen.sortedIndexes = sortedIndexes;
    return frozen;
  }

  /// The same for all of each log, and also for looking up an author.
  AuthorLogs frozen() {
    AuthorLogs frozen = frozenAt(AuthorLog::count);
    frozen.byNonce = byNonce.clone();
    overflow.forEach((author, log) -> frozen.overflow.put(author, frozen.get(log.index)));
    stream().forEach(log -> frozen.get(log.index).countBytesElsewhere(log.bytesElsewhere()));
    return frozen;
  }

  /// See [History#thaw].
  void thaw() {
    origin = new Object();
    byIndex = Arrays.copyOf(byIndex, byNonce.length / 2);
    stream().forEach(AuthorLog::thaw);
  }

  public @Nullable AuthorLog find(Author author) {
    int hash = hash(author);
    for (int probe = 0; probe < PROBES; probe++) {
      long entry = byNonce[(hash + probe) & (byNonce.length - 1)];
      if (entry == 0) {
        break;
      }
      if ((int) (entry >>> 32) == hash && byIndex[(int) entry - 1].author.equals(author)) {
        return byIndex[(int) entry - 1];
      }
    }
    return overflow.isEmpty() ? null : overflow.get(author);
  }

  /// The log of an author who must have one.
  public AuthorLog of(Author author) {
    AuthorLog log = find(author);
    if (log == null) {
      throw new IllegalArgumentException(author + " has no edits here");
    }
    return log;
  }

  public AuthorLog findOrAdd(Author author) {
    AuthorLog log = find(author);
    if (log == null) {
      log = new AuthorLog(author, size++);
      if (log.index == byIndex.length) {
        grow();
      }
      byIndex[log.index] = log;
      file(((long) hash(author) << 32) | size);
    }
    return log;
  }

  Version version() {
    sort();
    var counts = new int[sorted.length];
    Arrays.setAll(counts, i -> byIndex[sortedIndexes[i]].count());
    return new Version(sorted, counts);
  }

  /// The logs' indexes in the order of their authors. The caller must not change the array.
  public int[] indexesInOrder() {
    sort();
    return sortedIndexes;
  }

  List<Author> authorsOf(String user) {
    sort();
    int found = Arrays.binarySearch(sorted, new Author(user, 0));
    var authors = new ArrayList<Author>();
    for (int i = found < 0 ? -found - 1 : found;
        i < sorted.length && sorted[i].user().equals(user);
        i++) {
      authors.add(sorted[i]);
    }
    return authors;
  }

  private void grow() {
    byIndex = Arrays.copyOf(byIndex, 2 * byIndex.length);
    long[] old = byNonce;
    byNonce = new long[2 * byIndex.length];
    for (long entry : old) {
      if (entry != 0) {
        file(entry);
      }
    }
  }

  private void file(long entry) {
    for (int probe = 0; probe < PROBES; probe++) {
      int slot = ((int) (entry >>> 32) + probe) & (byNonce.length - 1);
      if (byNonce[slot] == 0) {
        byNonce[slot] = entry;
        return;
      }
    }
    AuthorLog log = byIndex[(int) entry - 1];
    overflow.put(log.author, log);
  }

  private static int hash(Author author) {
    return Long.hashCode(author.nonce());
  }

  /// Merges in the newcomers. The others are only copied, since a node asks after each new author.
  private void sort() {
    if (sorted.length == size) {
      return;
    }
    AuthorLog[] newcomers = Arrays.copyOfRange(byIndex, sorted.length, size);
    Arrays.sort(newcomers, Comparator.comparing(log -> log.author));
    Author[] authors = Arrays.copyOf(sorted, size);
    int[] indexes = Arrays.copyOf(sortedIndexes, size);
    for (int i = newcomers.length - 1, end = sorted.length; i >= 0; i--) {
      int at = -Arrays.binarySearch(sorted, 0, end, newcomers[i].author) - 1;
      System.arraycopy(sorted, at, authors, at + i + 1, end - at);
      System.arraycopy(sortedIndexes, at, indexes, at + i + 1, end - at);
      authors[at + i] = newcomers[i].author;
      indexes[at + i] = newcomers[i].index;
      end = at;
    }
    sorted = authors;
    sortedIndexes = indexes;
  }

  /// About how much memory they take. O(authors).
  public long sizeBytes() {
    return stream().mapToLong(AuthorLog::sizeBytes).sum();
  }
}
