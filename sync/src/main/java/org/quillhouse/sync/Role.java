package org.quillhouse.sync;

/// What a user may do. Each role includes those before it.
public enum Role {
  READER,
  REPORTER,
  EDITOR,
  ADMIN;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }
}
