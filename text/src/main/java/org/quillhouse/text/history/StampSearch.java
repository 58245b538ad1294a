package org.quillhouse.text.history;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/// Follows stamps back from one step, to find whether its author had seen another. For one thread.
///
/// Only a burst with a later Lamport time can have named the step that is looked for. Of those that
/// are known to have been seen, the earliest is read first, since that is the likeliest to name it.
/// So a yes costs little while somebody has been typing all along, and a no costs the bursts
/// between the two steps.
public final class StampSearch {
  private final AuthorLogs logs;
  private final FrozenStamps stamps;
  private long work;

  /// One author's spans that have been seen, and are still to be read.
  private final class Unread {
    final AuthorLog log;
    int next;
    int end;

    Unread(AuthorLog log, int afterLamport) {
      this.log = log;
      for (int high = log.spanCount(); next < high; ) {
        int middle = (next + high) >>> 1;
        if (stamps.lamport(log.burst(middle)) <= afterLamport) {
          next = middle + 1;
        } else {
          high = middle;
        }
      }
    }

    int lamport() {
      return stamps.lamport(log.burst(next));
    }
  }

  public StampSearch(AuthorLogs logs, FrozenStamps stamps) {
    this.logs = logs;
    this.stamps = stamps;
  }

  /// How many spans and named steps all its searches have read.
  public long work() {
    return work;
  }

  public int lamport(AuthorLog log, int step) {
    return stamps.lamport(log.burst(log.spanOf(step)));
  }

  /// Whether stamps show that the author of `log` had seen `otherStep` on taking `step`.
  public boolean hadSeen(AuthorLog log, int step, AuthorLog other, int otherStep) {
    if (log.index == other.index) {
      return otherStep <= step;
    }
    int floor = lamport(other, otherStep);
    Map<Integer, Unread> reached = new HashMap<>();
    var queue = new PriorityQueue<>(Comparator.comparingInt(Unread::lamport));
    for (int[] named = {log.index, step}; ; named = takeFrom(queue)) {
      work += 1 + named.length / 2;
      for (int at = 0; at < named.length; at += 2) {
        AuthorLog seen = logs.get(named[at]);
        if (seen.index == other.index && named[at + 1] >= otherStep) {
          return true;
        }
        Unread unread = reached.computeIfAbsent(seen.index, _ -> new Unread(seen, floor));
        boolean isQueued = unread.next < unread.end;
        // The logs may be cut short at a version that lacks the named step.
        int end = seen.count() == 0 ? 0 : seen.spanOf(named[at + 1]) + 1;
        unread.end = Math.max(unread.end, end);
        if (!isQueued && unread.next < unread.end) {
          queue.add(unread);
        }
      }
      if (queue.isEmpty()) {
        return false;
      }
    }
  }

  /// What the earliest unread span names.
  private int[] takeFrom(PriorityQueue<Unread> queue) {
    Unread unread = queue.remove();
    int span = unread.next++;
    if (unread.next < unread.end) {
      queue.add(unread);
    }
    return unread.log.opensBurst(span) ? stamps.saw(unread.log.burst(span)) : new int[0];
  }
}
