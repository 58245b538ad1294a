package org.quillhouse.sync.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.wire.Reply.Report;

/// One node's reports on a story, each kept until this node has caught up with it.
///
/// Keeping only the newest would be chasing a moving target for as long as people type.
final class Testimony {
  private static final int MAX_OPEN = 4;

  private final Predicate<Report> isMet;
  private final List<Report> open = new ArrayList<>(0);
  private @Nullable Report met;

  Testimony(Predicate<Report> isMet) {
    this.isMet = isMet;
  }

  void hear(Report report) {
    if (open.size() == MAX_OPEN) {
      open.removeLast();
    }
    open.add(report);
  }

  /// Looks again, and says whether another report has been met.
  boolean check() {
    for (int i = open.size() - 1; i >= 0; i--) {
      if (isMet.test(open.get(i))) {
        met = open.get(i);
        open.subList(0, i + 1).clear();
        return true;
      }
    }
    return false;
  }

  /// The newest report that this node has caught up with.
  @Nullable Report met() {
    return met;
  }

  /// Whether this node has caught up with a report made after `probe` was drawn.
  boolean answers(long probe) {
    return met != null && met.probe() >= probe;
  }

  void clear() {
    open.clear();
    met = null;
  }
}
