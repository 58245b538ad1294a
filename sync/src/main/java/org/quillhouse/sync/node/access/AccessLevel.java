package org.quillhouse.sync.node.access;

import java.util.Locale;

/// What a story's list lets somebody do, if their role does too. Each includes those before it.
public enum AccessLevel {
  NONE,
  READ,
  WRITE,
  /// Change the list.
  MANAGE;

  public boolean includes(AccessLevel other) {
    return compareTo(other) >= 0;
  }

  /// As the HTTP API spells it.
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
