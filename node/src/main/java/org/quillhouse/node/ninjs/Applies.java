package org.quillhouse.node.ninjs;

/// Whether a selector or a condition of a style sheet holds. Only a browser could tell an unknown.
enum Applies {
  NO,
  UNKNOWN,
  YES;

  static Applies of(boolean isSo) {
    return isSo ? YES : NO;
  }

  Applies and(Applies other) {
    return compareTo(other) < 0 ? this : other;
  }

  Applies or(Applies other) {
    return compareTo(other) > 0 ? this : other;
  }

  Applies not() {
    return this == UNKNOWN ? UNKNOWN : of(this == NO);
  }
}
