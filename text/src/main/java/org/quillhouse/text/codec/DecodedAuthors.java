package org.quillhouse.text.codec;

import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;

/// A process-wide cache of decoded authors, so that decoding a known author allocates nothing, and
/// most comparisons are by identity.
///
/// It is direct-mapped: a new author evicts the one in its slot, and nothing depends on a hit. Any
/// thread may call it, without a lock, since authors are immutable.
final class DecodedAuthors {
  private static final int SLOTS = 1 << 14;
  private static final @Nullable Author[] BY_NONCE = new Author[SLOTS];

  /// The nonce in each slot, so that a miss does not have to load the author that is there.
  private static final long[] NONCES = new long[SLOTS];

  private DecodedAuthors() {}

  /// The known author with this nonce, whose name the caller must still compare.
  static @Nullable Author withNonce(long nonce) {
    Author known = NONCES[slot(nonce)] == nonce ? BY_NONCE[slot(nonce)] : null;
    return known != null && known.nonce() == nonce ? known : null;
  }

  static Author shared(Author author) {
    Author known = withNonce(author.nonce());
    if (known != null && known.equals(author)) {
      return known;
    }
    BY_NONCE[slot(author.nonce())] = author;
    NONCES[slot(author.nonce())] = author.nonce();
    return author;
  }

  private static int slot(long nonce) {
    return Long.hashCode(nonce) & (SLOTS - 1);
  }
}
