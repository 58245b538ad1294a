package org.quillhouse.sync.laptop;

import org.quillhouse.text.order.ChangeListener;

/// Tells a [StoryWatcher] of one transaction in as few changes as it can. A paste, a delete of a
/// selection, or one over the other, is then a single change, however many edits carried it.
final class ChangeCoalescer implements ChangeListener {
  private final StoryWatcher watcher;

  // The change that has not been told yet, if `at` is not negative.
  private int at = -1;
  private int deleted;

  /// A builder only once two are joined, since a bulk merge has a million changes that are not.
  private CharSequence inserted = "";

  private int insertedCharacters;

  ChangeCoalescer(StoryWatcher watcher) {
    this.watcher = watcher;
  }

  @Override
  public void changed(int nextAt, int nextDeleted, String nextInserted) {
    if (at >= 0 && nextAt == at + insertedCharacters) {
      deleted += nextDeleted;
    } else if (at >= 0 && nextAt + nextDeleted == at && nextInserted.isEmpty()) {
      at = nextAt;
      deleted += nextDeleted;
    } else {
      if (at >= 0) {
        watcher.changedInPart(at, deleted, inserted.toString());
      }
      at = nextAt;
      deleted = nextDeleted;
      inserted = "";
      insertedCharacters = 0;
    }
    if (inserted.isEmpty()) {
      inserted = nextInserted;
    } else {
      inserted =
          (inserted instanceof StringBuilder joined ? joined : new StringBuilder(inserted))
              .append(nextInserted);
    }
    insertedCharacters += nextInserted.codePointCount(0, nextInserted.length());
  }

  /// The transaction has been applied.
  void finish() {
    if (at >= 0) {
      watcher.changed(at, deleted, inserted.toString());
    }
  }
}
