package org.quillhouse.text;

import org.jspecify.annotations.Nullable;

/// Makes an author who is read again and again one object, so that comparing is mostly a matter of
/// two addresses, and needs no visit to the name.
///
/// It is only a cache of values: a newcomer takes the place of whoever had its slot, and nothing
/// depends on a hit. Any thread may call it, without a lock, since authors are immutable.
final class KnownAuthors {
  private static final @Nullable Author[] BY_NONCE = new Author[1 << 14];

  private KnownAuthors() {}

  static Author shared(Author author) {
    int slot = Long.hashCode(author.nonce()) & (BY_NONCE.length - 1);
    Author known = BY_NONCE[slot];
    if (known != null && known.equals(author)) {
      return known;
    }
    BY_NONCE[slot] = author;
    return author;
  }
}
