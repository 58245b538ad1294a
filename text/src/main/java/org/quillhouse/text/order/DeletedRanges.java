package org.quillhouse.text.order;

import java.util.Map;
import java.util.TreeMap;

/// The ranges of keys that long deletes have covered, so that the next need not go over them again.
///
/// A delete is a few bytes however many pieces it hits, and anybody may repeat it. With this, only
/// the first long delete visits a piece. A short one costs no more than a look-up here would.
public final class DeletedRanges {
  private static final int LONG_DELETE = 32;

  public interface Visitor {
    void visit(long from, long to);
  }

  /// The end of each range by its start. No two touch.
  private final TreeMap<Long, Long> ends = new TreeMap<>();

  /// Adds the keys from `from` up to `to`, and visits in order the parts that may be new.
  public void add(long from, long to, Visitor fresh) {
    if (to - from < LONG_DELETE) {
      fresh.visit(from, to);
      return;
    }
    Map.Entry<Long, Long> before = ends.floorEntry(from);
    boolean joins = before != null && before.getValue() >= from;
    long start = before != null && joins ? before.getKey() : from;
    long reached = before != null && joins ? before.getValue() : from;
    while (reached < to) {
      Map.Entry<Long, Long> next = ends.ceilingEntry(reached);
      long end = next == null ? to : Math.min(to, next.getKey());
      if (reached < end) {
        fresh.visit(reached, end);
      }
      Long joined = ends.remove(end);
      reached = joined == null ? end : joined;
    }
    ends.put(start, reached);
  }
}
