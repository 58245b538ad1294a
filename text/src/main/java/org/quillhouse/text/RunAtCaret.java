package org.quillhouse.text;

import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Piece;

/// A cache of the characters on either side of where the last local edit ended: consecutive steps
/// of one author on the left, and some more of the same author on the right. Typing on, backspacing
/// and deleting forward need nothing else, so they do not have to put the edits before them in
/// order, and a run is placed once rather than key by key.
///
/// It is forgotten as soon as the history grows in any other way.
final class RunAtCaret {
  private final History history;
  private long historySteps = -1;
  private int caret;

  /// The author's index in the history. Storing a reference at every keystroke would cost a garbage
  /// collector's write barrier.
  private int author;

  private int leftFrom;
  private int leftTo;
  private int rightFrom;
  private int rightTo;

  RunAtCaret(History history) {
    this.history = history;
  }

  /// The step of the character that ends at `end` if it is known to be `typist`'s, or else -1.
  int ownStepBefore(int end, @Nullable AuthorLog typist) {
    return holdsAt(end) && leftFrom < leftTo && typist != null && typist.index == author
        ? leftTo - 1
        : -1;
  }

  /// Notes that `typist`'s steps from `from` on have just been typed at `position`.
  void typed(int position, AuthorLog typist, int from, boolean lengthensRun) {
    if (!lengthensRun) {
      leftFrom = from;
    }
    author = typist.index;
    leftTo = typist.count();
    rightTo = rightFrom;
    moveTo(position + leftTo - from);
  }

  /// Puts the caret at `position`, just before `key`, which is in the visible `piece`.
  void standBefore(int position, long key, long piece) {
    author = Piece.author(key);
    leftTo = history.logs.get(author).step(key);
    leftFrom = leftTo - (int) (key - Piece.first(piece));
    rightFrom = leftTo;
    rightTo = leftFrom + Piece.length(piece);
    moveTo(position);
  }

  /// The characters from `from` up to `to`, if they are known and touch the caret.
  @Nullable IdRange between(int from, int to) {
    if (holdsAt(to) && from >= to - (leftTo - leftFrom)) {
      return range(leftTo - (to - from), leftTo);
    }
    if (holdsAt(from) && to - from <= rightTo - rightFrom) {
      return range(rightFrom, rightFrom + (to - from));
    }
    return null;
  }

  /// Notes that what `between` gave for the same positions has just been deleted.
  void deleted(int from, int to) {
    if (to == caret) {
      leftTo -= to - from;
    } else {
      rightFrom += to - from;
    }
    moveTo(from);
  }

  private IdRange range(int from, int to) {
    return new IdRange(history.logs.get(author).author, from, to);
  }

  private void moveTo(int position) {
    historySteps = history.steps();
    caret = position;
  }

  private boolean holdsAt(int position) {
    return position == caret && history.steps() == historySteps;
  }
}
