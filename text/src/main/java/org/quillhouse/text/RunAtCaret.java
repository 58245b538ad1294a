package org.quillhouse.text;

import org.jspecify.annotations.Nullable;

/// The characters known to stand just left of where the last local edit ended: consecutive steps of
/// one author. Typing on and backspacing need nothing else, so they do not have to put the edits
/// before them in order, and a run is placed once rather than key by key.
///
/// It is forgotten as soon as the history grows in any other way.
final class RunAtCaret {
  private final History history;
  private long historyWeight;
  private int position;
  private @Nullable Author author;
  private int from;
  private int to;

  RunAtCaret(History history) {
    this.history = history;
  }

  /// The `count` characters that end at `end`, if they are known.
  @Nullable IdRange before(int end, int count) {
    return author != null && holdsAt(end) && 0 < count && count <= to - from
        ? new IdRange(author, to - count, to)
        : null;
  }

  /// The step of the character that ends at `end` if it is known to be `typist`'s, or else -1.
  int ownStepBefore(int end, Author typist) {
    return holdsAt(end) && from < to && typist.equals(author) ? to - 1 : -1;
  }

  /// Notes that `runAuthor`'s steps from `runFrom` up to `runTo` now end at `end`.
  void set(int end, Author runAuthor, int runFrom, int runTo) {
    historyWeight = history.weight();
    position = end;
    author = runAuthor;
    from = runFrom;
    to = runTo;
  }

  /// Where the known run starts.
  int from() {
    return from;
  }

  private boolean holdsAt(int end) {
    return end == position && history.weight() == historyWeight;
  }
}
