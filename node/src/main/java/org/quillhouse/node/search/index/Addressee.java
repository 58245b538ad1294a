package org.quillhouse.node.search.index;

import java.util.Locale;

/// Somebody whom a story may be for.
///
/// @param longest the longest name that could be meant in place of `name`, as `Rui Costa` could by
///   a comment that names `Rui`. It is `name` itself if there is no such doubt.
record Addressee(String name, String longest, Reason reason) {
  /// Of several, a row gives the first.
  enum Reason {
    RETURNED,
    ANSWERED,
    MENTIONED;

    String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static Addressee exactly(String name, Reason reason) {
    return new Addressee(name, name, reason);
  }
}
