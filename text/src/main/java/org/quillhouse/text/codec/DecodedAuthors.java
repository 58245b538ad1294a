package org.quillhouse.text.codec;

import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;

/// A process-wide cache of decoded authors, so that decoding a known author allocates nothing, and
/// most comparisons are by identity.
///
/// An author may be in any of eight slots, so that thousands seldom evict each other. Nothing
/// depends on a hit. Any thread may call it, without a lock, since authors are immutable.
final class DecodedAuthors {
  private static final int SLOTS = 1 << 15;
  private static final int WAYS = 8;
  private static final @Nullable Author[] BY_NONCE = new Author[SLOTS];

  /// The nonce in each slot, so that a miss does not have to load the author that is there.
  private static final long[] NONCES = new long[SLOTS];

  private DecodedAuthors() {}

  /// The known author with this nonce, whose name the caller must still compare.
  static @Nullable Author withNonce(long nonce) {
    int first = firstSlot(nonce);
    for (int slot = first; slot < first + WAYS; slot++) {
      if (NONCES[slot] == nonce) {
        Author known = BY_NONCE[slot];
        return known != null && known.nonce() == nonce ? known : null;
      }
    }
    return null;
  }

  static Author shared(Author author) {
    Author known = withNonce(author.nonce());
    if (known != null && known.equals(author)) {
      return known;
    }
    int first = firstSlot(author.nonce());
    System.arraycopy(BY_NONCE, first, BY_NONCE, first + 1, WAYS - 1);
    System.arraycopy(NONCES, first, NONCES, first + 1, WAYS - 1);
    BY_NONCE[first] = author;
    NONCES[first] = author.nonce();
    return author;
  }

  private static int firstSlot(long nonce) {
    return Long.hashCode(nonce) & (SLOTS - WAYS);
  }
}
