package org.quillhouse.sync;

import java.util.OptionalInt;

/// The versions of one format that a build understands: `oldest`, `newest` and all between.
public record FormatRange(int oldest, int newest) {
  public FormatRange {
    if (oldest < 1 || newest < oldest) {
      throw new IllegalArgumentException("no formats lie from " + oldest + " to " + newest);
    }
  }

  public boolean contains(int format) {
    return oldest <= format && format <= newest;
  }

  /// The newest version that both understand, if there is any.
  public OptionalInt newestSharedWith(FormatRange other) {
    int shared = Math.min(newest, other.newest);
    return contains(shared) && other.contains(shared)
        ? OptionalInt.of(shared)
        : OptionalInt.empty();
  }

  /// Tells a person why `subject`, which is in a `format` outside this range, is left alone.
  public String whyUnreadable(String subject, int format) {
    return "%s is in format %d, and this build reads format %s: use %s release"
        .formatted(subject, format, this, format > newest ? "a newer" : "an older");
  }

  /// Tells a person why `self`, which has this range of protocols, cannot talk to `other`.
  public String whyIncompatible(String self, String other, FormatRange theirs) {
    return "%s speaks protocol %s, and %s speaks protocol %s: upgrade %s"
        .formatted(self, this, other, theirs, newest < theirs.oldest ? self : other);
  }

  @Override
  public String toString() {
    return oldest == newest ? String.valueOf(oldest) : oldest + " to " + newest;
  }
}
