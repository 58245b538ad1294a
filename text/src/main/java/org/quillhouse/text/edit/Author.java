package org.quillhouse.text.edit;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

/// One sequential writer of one story: a user, and 64 random bits drawn after each start.
///
/// Authors are ordered by the user's code points, then by the nonce as an unsigned number.
public record Author(String user, long nonce) implements Comparable<Author> {
  public static final int MAX_USER_BYTES = 128;

  public Author {
    checkArgument(Unicode.isWellFormed(user), "the user's name has a lone surrogate");
    checkArgument(
        !user.isEmpty() && Unicode.utf8Bytes(user) <= MAX_USER_BYTES,
        "a user's name is 1 to 128 bytes of UTF-8");
  }

  @Override
  public int compareTo(Author other) {
    if (this == other) {
      return 0;
    }
    int byUser = user == other.user ? 0 : Unicode.compare(user, other.user);
    return byUser != 0 ? byUser : Long.compareUnsigned(nonce, other.nonce);
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Author that && nonce == that.nonce && user.equals(that.user));
  }

  @Override
  public int hashCode() {
    return 31 * user.hashCode() + Long.hashCode(nonce);
  }

  @Override
  public String toString() {
    return user + "~" + Long.toHexString(nonce);
  }
}
