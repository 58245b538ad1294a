package org.quillhouse.node.search.index;

/// Somebody whom a story may be for.
///
/// @param longest the longest name that could be meant in place of `name`, as `Rui Costa` could by
///   a comment that names `Rui`. It is `name` itself if there is no such doubt.
record Addressee(String name, String longest) {
  static Addressee exactly(String name) {
    return new Addressee(name, name);
  }
}
