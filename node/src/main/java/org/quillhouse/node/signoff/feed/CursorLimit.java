package org.quillhouse.node.signoff.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import org.quillhouse.node.signoff.feed.LanePoll.Result;

/// Keeps a cursor short enough for a request's line, at the price of repeats. The main lane takes
/// up to 3,600 characters, and the first spare that has more to read 1,900. The other spares share
/// [#SPARES_LENGTH], but each needs about 35.
final class CursorLimit {
  private static final int SPARES_LENGTH = 2_400;

  private CursorLimit() {}

  /// Changes the results of one page's lanes until their cursors fit.
  static void fit(SortedMap<Integer, Result> byLane) {
    var spares = new ArrayList<>(byLane.tailMap(FeedLane.MAIN + 1).entrySet());
    // It keeps its place, so that each page gets further.
    spares.stream().filter(it -> it.getValue().more()).findFirst().ifPresent(spares::remove);
    // A lane that nobody writes in loses nothing by being shortened.
    spares.sort(Comparator.comparing(it -> !it.getValue().items().isEmpty()));
    for (UnaryOperator<Result> step :
        List.<UnaryOperator<Result>>of(CursorLimit::shortened, CursorLimit::withNothingNewlyOwed)) {
      int length = spares.stream().mapToInt(it -> lengthOf(it.getValue())).sum();
      for (int i = 0; i < spares.size() && length > SPARES_LENGTH; i++) {
        Result next = step.apply(spares.get(i).getValue());
        length += lengthOf(next) - lengthOf(spares.get(i).setValue(next));
      }
    }
  }

  private static Result shortened(Result it) {
    return new Result(
        it.items(), it.from(), it.cursor().shortened(), it.more(), it.delayed(), it.unread());
  }

  /// Waits before an entry that is delayed, and so need not name it.
  private static Result withNothingNewlyOwed(Result it) {
    return it.from().delayed().containsAll(it.cursor().delayed())
        ? it
        : new Result(
            it.items(),
            it.from(),
            it.from().shortened(),
            false,
            it.delayed() + (it.more() ? Feed.UNKNOWN_ITEMS : 0),
            it.unread());
  }

  private static int lengthOf(Result it) {
    return "~100~".length() + it.cursor().encode().length();
  }
}
