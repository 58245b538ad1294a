package org.quillhouse.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The logs of one story's authors: by author, by index, and in the order of a [Version].
final class AuthorLogs {
  private static final Author[] NO_AUTHORS = {};

  private final Map<Author, AuthorLog> byAuthor = new HashMap<>(2);
  private AuthorLog[] byIndex = new AuthorLog[1];

  /// A cache by nonce in front of `byAuthor`, which costs a keystroke two cache misses fewer. The
  /// map stays, because it is still O(log n) when nonces are chosen to collide.
  private @Nullable AuthorLog[] recent = new AuthorLog[2];

  /// Brought up to date only when asked for, and shared by the versions handed out.
  private Author[] sorted = NO_AUTHORS;

  private int[] sortedIndexes = {};

  int size() {
    return byAuthor.size();
  }

  AuthorLog get(int index) {
    return byIndex[index];
  }

  @Nullable AuthorLog find(Author author) {
    int slot = Long.hashCode(author.nonce()) & (recent.length - 1);
    AuthorLog log = recent[slot];
    if (log == null || !log.author.equals(author)) {
      log = byAuthor.get(author);
      if (log != null) {
        recent[slot] = log;
      }
    }
    return log;
  }

  /// The log of an author who must have one.
  AuthorLog of(Author author) {
    AuthorLog log = find(author);
    if (log == null) {
      throw new IllegalArgumentException(author + " has no edits here");
    }
    return log;
  }

  AuthorLog findOrAdd(Author author) {
    AuthorLog log = find(author);
    if (log == null) {
      log = new AuthorLog(author, size());
      if (log.index == byIndex.length) {
        byIndex = Arrays.copyOf(byIndex, 2 * log.index);
        recent = new AuthorLog[8 * log.index];
      }
      byIndex[log.index] = log;
      byAuthor.put(author, log);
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
  int[] indexesInOrder() {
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

  private void sort() {
    int before = sorted.length;
    if (before < size()) {
      Author[] authors = Arrays.copyOf(sorted, size());
      for (int index = before; index < authors.length; index++) {
        authors[index] = byIndex[index].author;
      }
      Arrays.sort(authors);
      sortedIndexes = Arrays.stream(authors).mapToInt(author -> of(author).index).toArray();
      sorted = authors;
    }
  }
}
