package org.quillhouse.text.history;

import java.util.Arrays;

/// Visits the later spans of some authors in the order of their arrival, which is an order in which
/// they apply. It merges the logs with a heap, at O(log authors) a span, and can be used again once
/// it is done.
public final class ArrivalOrderMerge {
  private final AuthorLogs logs;

  /// For each author in the walk: the log's index, its next span, and the step to start from.
  private int[] cursors = new int[3];

  private int cursorsUsed;

  /// A binary heap of each cursor's next arrival, in the high half, and its offset in `cursors`.
  private long[] heap = new long[1];

  private int size;

  public ArrivalOrderMerge(AuthorLogs logs) {
    this.logs = logs;
  }

  /// Adds `log`'s steps from `from` on, if there are any.
  public void include(AuthorLog log, int from) {
    if (from >= log.count()) {
      return;
    }
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, 2 * size);
      cursors = Arrays.copyOf(cursors, 3 * heap.length);
    }
    int cursor = cursorsUsed;
    cursorsUsed += 3;
    int span = log.spanOf(from);
    cursors[cursor] = log.index;
    cursors[cursor + 1] = span;
    cursors[cursor + 2] = from;
    long entry = ((long) log.arrival(span) << 32) | cursor;
    int at = size++;
    for (; at > 0 && heap[(at - 1) / 2] > entry; at = (at - 1) / 2) {
      heap[at] = heap[(at - 1) / 2];
    }
    heap[at] = entry;
  }

  public boolean isDone() {
    return size == 0;
  }

  public AuthorLog log() {
    return logs.get(cursors[(int) heap[0]]);
  }

  public int span() {
    return cursors[(int) heap[0] + 1];
  }

  /// The first step of the present span that is part of the walk.
  public int from() {
    return cursors[(int) heap[0] + 2];
  }

  public void advance() {
    AuthorLog log = log();
    int cursor = (int) heap[0];
    int span = ++cursors[cursor + 1];
    if (span < log.spanCount()) {
      cursors[cursor + 2] = log.start(span);
      replaceFirst(((long) log.arrival(span) << 32) | cursor);
    } else if (--size > 0) {
      replaceFirst(heap[size]);
    } else {
      cursorsUsed = 0;
    }
  }

  private void replaceFirst(long entry) {
    int at = 0;
    for (int child = 1; child < size; child = 2 * at + 1) {
      if (child + 1 < size && heap[child + 1] < heap[child]) {
        child++;
      }
      if (entry < heap[child]) {
        break;
      }
      heap[at] = heap[child];
      at = child;
    }
    heap[at] = entry;
  }
}
