package org.quillhouse.sync;

/// What a user may do. Each role includes those before it.
public enum UserRole {
  /// A customer, who may read the feed and the items that it lists, and nothing else.
  WIRE,
  READER,
  REPORTER,
  EDITOR,
  ADMIN;

  public boolean includes(UserRole other) {
    return compareTo(other) >= 0;
  }
}
