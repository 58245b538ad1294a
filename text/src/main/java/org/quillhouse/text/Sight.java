package org.quillhouse.text;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.quillhouse.text.TableSteps.Touch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.StampSearch;

/// Tells who had seen which step, until a budget of work is spent. After that nobody has seen
/// another's, which errs towards refusing a table. For one thread.
final class Sight {
  /// How many plain comparisons take as long as a step of a search.
  static final int COMPARISONS_A_STEP = 64;

  private final StampSearch search;
  private final Map<Author, AuthorLog> logs = new HashMap<>();
  private long workLeft;

  Sight(TextSnapshot story, long work) {
    search = new StampSearch(story.frozenLogs(), story.stamps());
    story.frozenLogs().stream().forEach(log -> logs.put(log.author, log));
    workLeft = work;
  }

  AuthorLog logOf(Author author) {
    return Objects.requireNonNull(logs.get(author));
  }

  int lamport(AuthorLog log, int step) {
    return search.lamport(log, step);
  }

  boolean hadSeen(Touch touch, AuthorLog other, int step) {
    return hadSeen(touch.log(), touch.last(), other, step);
  }

  boolean hadSeen(AuthorLog log, int step, AuthorLog other, int otherStep) {
    if (log.index != other.index && isSpent()) {
      return false;
    }
    long before = search.work();
    boolean hadSeen = search.hadSeen(log, step, other, otherStep);
    spend(search.work() - before);
    return hadSeen;
  }

  /// False if that has spent the budget. Work below zero adds to it.
  boolean spend(long work) {
    workLeft -= work;
    return !isSpent();
  }

  boolean isSpent() {
    return workLeft < 0;
  }
}
