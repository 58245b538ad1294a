package org.quillhouse.sync.protocol;

/// Who is waiting for a story, which decides its place in a node's queue for memory. The last goes
/// first. The order of the constants is part of the protocol.
public enum Need {
  /// It is only watched, by laptops that lack nothing.
  NONE,
  /// A read by a user who has lately read many stories.
  BULK_READ,
  /// Any other read, a sign-off or a repair.
  REQUEST,
  /// A laptop that has an edit, or may lack something. Each user is allowed a few.
  LAPTOP;

  public Need max(Need other) {
    return isAbove(other) ? this : other;
  }

  public boolean isAbove(Need other) {
    return compareTo(other) > 0;
  }
}
