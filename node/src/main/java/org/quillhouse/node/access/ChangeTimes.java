package org.quillhouse.node.access;

import java.time.Instant;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/// When one user changed a story, as lines of its audit. A laptop chooses those times, so their
/// number is bounded: past [#MOST_LINES], each line stands for a longer stretch, and says so.
final class ChangeTimes {
  /// A week of work without a pause.
  static final int MOST_LINES = 1_024;

  /// One author's changes make one line for each stretch of this long.
  static final int STRETCH_SECONDS = 600;

  private final NavigableSet<Long> times = new TreeSet<>();

  /// While it is not 0, only the earliest time is kept of each period of this length.
  private long periodSeconds;

  void add(long epochSeconds) {
    keepIfEarliest(epochSeconds);
    while (times.size() > MOST_LINES) {
      periodSeconds = Math.max(STRETCH_SECONDS, 2 * periodSeconds);
      List<Long> all = List.copyOf(times);
      times.clear();
      all.forEach(this::keepIfEarliest);
    }
  }

  List<AuditEntry> linesOf(String user) {
    String detail =
        periodSeconds == 0
            ? ""
            : "and perhaps in the next " + (periodSeconds + STRETCH_SECONDS) / 60 + " minutes";
    return times.stream()
        .map(it -> Instant.ofEpochSecond(Math.min(it, Instant.MAX.getEpochSecond())))
        .map(at -> new AuditEntry(at, user, "change", detail))
        .toList();
  }

  private void keepIfEarliest(long seconds) {
    if (periodSeconds == 0) {
      times.add(seconds);
      return;
    }
    long start = seconds - seconds % periodSeconds;
    Long kept = times.ceiling(start);
    if (kept == null || kept > seconds) {
      times.subSet(start, start + periodSeconds).clear();
      times.add(seconds);
    }
  }
}
