package org.quillhouse.text;

import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.History;
import org.quillhouse.text.order.ChangeListener;
import org.quillhouse.text.order.TextDifference;

/// What merging edits into a copy of a replica will do to the body, once the copy takes its place.
public final class CopyDifference {
  private final TextDifference difference;

  /// O(authors), on the original's thread.
  ///
  /// @param copy made of `original` just now
  public CopyDifference(History original, History copy) {
    difference = new TextDifference(original.logs.frozenAt(AuthorLog::count), copy.logs);
  }

  /// Does most of the work of [#tell], in O(story), on the thread that has merged.
  public void prepare(Replica copy) {
    difference.prepare(copy.pieces());
  }

  /// Must come before more is merged into the copy.
  public void forgetPrepared() {
    difference.forgetPrepared();
  }

  /// Tells the changes from left to right. By now `copy` must have all of `original`'s edits.
  public void tell(Replica original, Replica copy, ChangeListener listener) {
    difference.tell(original.history().logs, original.pieces(), copy.pieces(), listener);
  }
}
