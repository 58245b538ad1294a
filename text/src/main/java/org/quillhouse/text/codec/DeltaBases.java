package org.quillhouse.text.codec;

import java.util.Arrays;

/// Where each author's last edit in one batch ended, by the author's number in the table. Steps are
/// encoded as distances from there.
///
/// It is a hash table so that a batch of one keystroke costs the same however many authors the
/// stream has. The first author needs no table, since most batches have no other.
final class DeltaBases {
  private static final int[] NO_PAIRS = {};

  /// A table of up to this size serves the next batch too. It is enough for 128 authors.
  private static final int KEPT_NUMBERS = 512;

  private final int[] dense;
  private int firstAuthor = -1;
  private int firstStep;

  /// Pairs of an author's number plus one, and a step; zero marks a free pair.
  private int[] pairs = NO_PAIRS;

  private int size;

  /// @param denseAuthors so many of the first get a plain array, which a page can afford
  DeltaBases(int denseAuthors) {
    dense = denseAuthors == 0 ? NO_PAIRS : new int[denseAuthors];
  }

  /// Zero for an author with no edit in the batch so far.
  int get(int author) {
    if (author < dense.length) {
      return dense[author];
    } else if (author == firstAuthor) {
      return firstStep;
    }
    return size == 0 ? 0 : pairs[find(author) + 1];
  }

  void set(int author, int step) {
    if (author < dense.length) {
      dense[author] = step;
      return;
    } else if (firstAuthor < 0 || author == firstAuthor) {
      firstAuthor = author;
      firstStep = step;
      return;
    }
    if (pairs.length == 0) {
      pairs = new int[8];
    }
    int i = find(author);
    pairs[i + 1] = step;
    if (pairs[i] == 0) {
      pairs[i] = author + 1;
      if (4 * ++size > pairs.length) {
        grow();
      }
    }
  }

  void clear() {
    Arrays.fill(dense, 0);
    firstAuthor = -1;
    firstStep = 0;
    if (pairs.length > KEPT_NUMBERS) {
      pairs = NO_PAIRS;
    } else if (size > 0) {
      Arrays.fill(pairs, 0);
    }
    size = 0;
  }

  private int find(int author) {
    int mask = pairs.length - 1;
    int i = ((author * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask)) & ~1;
    while (pairs[i] != 0 && pairs[i] != author + 1) {
      i = (i + 2) & mask;
    }
    return i;
  }

  private void grow() {
    int[] old = pairs;
    pairs = new int[4 * old.length];
    for (int i = 0; i < old.length; i += 2) {
      if (old[i] != 0) {
        System.arraycopy(old, i, pairs, find(old[i] - 1), 2);
      }
    }
  }
}
