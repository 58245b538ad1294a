package org.quillhouse.text.order;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Piece;

/// The characters that were inserted on the same side of the same parent (a *tie*), in the order of
/// their ids (R2): a sorted set of keys, in pages.
///
/// Comparing two ids means following pointers to two names, so each entry carries the first sixteen
/// bytes of its user's name, which nearly always decide. Adding costs O(log size).
final class Siblings {
  static final long NONE = -1;

  // An entry is the name's first eight bytes, its next eight, and the key.
  private static final int ENTRY = 3;
  private static final int KEY = 2;
  private static final int PAGE_ENTRIES = 64;

  private final AuthorLogs logs;
  private long[][] pages = {new long[4 * ENTRY]};
  private int[] pageSizes = {0};
  private int pageCount = 1;

  /// A copy of the last entry of every page but the last.
  private long[] bounds = new long[ENTRY];

  Siblings(AuthorLogs logs) {
    this.logs = logs;
  }

  /// Adds `key`, and returns the key that now follows it, or `NONE`.
  long add(long key) {
    // UTF-8 sorts as code points do.
    var name = ByteBuffer.wrap(Arrays.copyOf(author(key).user().getBytes(UTF_8), 2 * Long.BYTES));
    long[] entry = {name.getLong(), name.getLong(), key};
    int page = countBefore(entry, bounds, pageCount - 1);
    int at = countBefore(entry, pages[page], pageSizes[page]);
    long successor = at < pageSizes[page] ? pages[page][at * ENTRY + KEY] : NONE;
    pages[page] = inserted(pages[page], pageSizes[page]++, at, entry);
    if (pageSizes[page] == PAGE_ENTRIES) {
      split(page);
    }
    return successor;
  }

  private int countBefore(long[] entry, long[] entries, int count) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (isBefore(entries, middle * ENTRY, entry)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean isBefore(long[] entries, int at, long[] entry) {
    for (int part = 0; part < KEY; part++) {
      if (entries[at + part] != entry[part]) {
        return Long.compareUnsigned(entries[at + part], entry[part]) < 0;
      }
    }
    long key = entries[at + KEY];
    return Piece.author(key) == Piece.author(entry[KEY])
        ? key < entry[KEY]
        : author(key).compareTo(author(entry[KEY])) < 0;
  }

  private void split(int page) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
      pageSizes = Arrays.copyOf(pageSizes, 2 * pageCount);
    }
    System.arraycopy(pages, page, pages, page + 1, pageCount - page);
    System.arraycopy(pageSizes, page, pageSizes, page + 1, pageCount - page);
    int half = PAGE_ENTRIES / 2;
    pages[page + 1] = Arrays.copyOfRange(pages[page], half * ENTRY, (half + PAGE_ENTRIES) * ENTRY);
    pageSizes[page] = half;
    pageSizes[page + 1] = half;
    long[] bound = Arrays.copyOfRange(pages[page], (half - 1) * ENTRY, half * ENTRY);
    bounds = inserted(bounds, pageCount++ - 1, page, bound);
  }

  private static long[] inserted(long[] entries, int count, int at, long[] entry) {
    long[] room =
        count * ENTRY < entries.length ? entries : Arrays.copyOf(entries, 2 * entries.length);
    System.arraycopy(room, at * ENTRY, room, (at + 1) * ENTRY, (count - at) * ENTRY);
    System.arraycopy(entry, 0, room, at * ENTRY, ENTRY);
    return room;
  }

  private Author author(long key) {
    return logs.get(Piece.author(key)).author;
  }
}
