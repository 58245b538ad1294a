package org.quillhouse.text.order;

import java.util.Arrays;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.AuthorLog.Kind;
import org.quillhouse.text.history.AuthorLogs;

/// The Fugue tree of a whole history, with every span sorted under its parent, in 24 bytes a span.
///
/// Spans are numbered here by ascending id, which is how R2 orders most siblings. A span's
/// characters form a chain, so its subtree reads: for each character, its left children, itself,
/// and its author's later right children; then others' right children, of the last character first.
///
/// A stamp starts a new span in the log even if its author types straight on. The walk joins such a
/// span to the one before, whose chain it continues, which saves a third of a busy story's visits.
final class SpanTree {
  static final int NONE = -1;

  // A child is a long: its parent's step, its group under that parent, its place in the group.
  private static final int STEP_SHIFT = 34;
  static final int GROUP_SHIFT = 32;
  static final int LEFT_CHILD = 0;
  private static final int OWN_CHILD = 1;
  static final int OTHERS_CHILD = 2;

  // What is kept for each span. Its children end where the next span's begin.
  private static final int AUTHOR = 0;
  private static final int END = 1;
  private static final int FIRST_CHILD = 2;
  private static final int MARK = 3;
  private static final int STRIDE = 4;

  /// The number of spans, which is also the number of the one that stands for the roots.
  final int spanCount;

  /// A child of a root has its section's number where another has its parent's step.
  final long[] children;

  private final AuthorLogs logs;
  private final int[] inOrder;
  private final int[] spans;
  private final BucketSort sorter;

  SpanTree(AuthorLogs logs, BucketSort sorter) {
    this.sorter = sorter;
    this.logs = logs;
    inOrder = logs.indexesInOrder();
    var bucketSizes = new int[logs.size() + 1];
    spanCount = Arrays.stream(inOrder).map(index -> count(logs.get(index), bucketSizes)).sum();
    // The roots come last as one span with no steps, and one more ends their children.
    spans = new int[(spanCount + 2) * STRIDE];
    children = new long[spanCount];
    sortChildren(fileChildren(bucketSizes));
  }

  int author(int span) {
    return spans[span * STRIDE + AUTHOR];
  }

  int end(int span) {
    return spans[span * STRIDE + END];
  }

  /// Until it is set, an insert's place in the order of arrival, and [#NONE] for any other span.
  int mark(int span) {
    return spans[span * STRIDE + MARK];
  }

  void setMark(int span, int mark) {
    spans[span * STRIDE + MARK] = mark;
  }

  /// The first child in the span's last group of others' children before `limit`.
  int lastOthersBefore(int span, int limit) {
    for (int child = limit - 1; child >= firstChild(span); child--) {
      if (group(children[child]) == OTHERS_CHILD) {
        return firstOfGroup(span, child);
      }
    }
    return NONE;
  }

  int firstOfGroup(int span, int child) {
    int first = child;
    while (first > firstChild(span) && shareGroup(first - 1, first)) {
      first--;
    }
    return first;
  }

  int start(int span) {
    int before = (span - 1) * STRIDE;
    boolean follows = span > 0 && spans[before + AUTHOR] == spans[span * STRIDE + AUTHOR];
    return follows ? spans[before + END] : 0;
  }

  int firstChild(int span) {
    return spans[span * STRIDE + FIRST_CHILD];
  }

  boolean shareGroup(int child, int other) {
    return children[child] >>> GROUP_SHIFT == children[other] >>> GROUP_SHIFT;
  }

  /// The parent's first step that is not left of `child`.
  static int cut(long child) {
    return parentStep(child) + (group(child) == LEFT_CHILD ? 0 : 1);
  }

  static int parentStep(long child) {
    return (int) (child >>> STEP_SHIFT);
  }

  static int group(long child) {
    return (int) (child >>> GROUP_SHIFT) & 3;
  }

  static int spanOf(long child) {
    return group(child) == OWN_CHILD ? Integer.MAX_VALUE - (int) child : (int) child;
  }

  /// Whether `span` begins with the step after its parent's. That is the parent's oldest own child,
  /// so it stands where it would if the two spans were one.
  private static boolean continues(AuthorLog log, int span) {
    return log.targetStep(span) == log.start(span) - 1
        && log.targetAuthor(span) == log.index
        && log.kind(span) == Kind.INSERT_RIGHT;
  }

  /// Adds `log`'s inserts to the sizes of their buckets, and returns its number of joined spans.
  private static int count(AuthorLog log, int[] bucketSizes) {
    int count = 0;
    for (int span = 0; span < log.spanCount(); span++) {
      if (!continues(log, span)) {
        bucketSizes[log.targetAuthor(span) + 1] += log.isInsert(span) ? 1 : 0;
        count++;
      }
    }
    return count;
  }

  /// Files each insert with the others whose parent has the same author. `next` has the size of
  /// each such bucket, and is returned with where each ends. The roots' is at 0, and an author's at
  /// its index plus one.
  private int[] fileChildren(int[] next) {
    int filed = 0;
    for (int rank = 0; rank <= inOrder.length; rank++) {
      int bucket = rank < inOrder.length ? inOrder[rank] + 1 : 0;
      int size = next[bucket];
      next[bucket] = filed;
      filed += size;
    }
    int number = 0;
    for (int index : inOrder) {
      number = fileInserts(logs.get(index), number, next);
    }
    return next;
  }

  /// Numbers `log`'s spans from `firstNumber`, and returns the number after its last.
  private int fileInserts(AuthorLog log, int firstNumber, int[] next) {
    int number = firstNumber - 1;
    for (int span = 0; span < log.spanCount(); span++) {
      if (!continues(log, span)) {
        number++;
        spans[number * STRIDE + AUTHOR] = log.index;
        spans[number * STRIDE + MARK] = log.isInsert(span) ? log.arrival(span) : NONE;
        if (log.isInsert(span)) {
          children[next[log.targetAuthor(span) + 1]++] = child(log, span, number);
        }
      }
      spans[number * STRIDE + END] = log.end(span);
    }
    return number + 1;
  }

  private static long child(AuthorLog log, int span, int number) {
    int group =
        log.kind(span) == Kind.INSERT_LEFT
            ? LEFT_CHILD
            : log.targetAuthor(span) == log.index ? OWN_CHILD : OTHERS_CHILD;
    return ((long) log.targetStep(span) << STEP_SHIFT)
        | ((long) group << GROUP_SHIFT)
        | (group == OWN_CHILD ? Integer.MAX_VALUE - number : number);
  }

  private void sortChildren(int[] bucketEnds) {
    int child = 0;
    int at = 0;
    for (int index : inOrder) {
      at = shareOut(index, at, child, bucketEnds[index + 1]);
      child = bucketEnds[index + 1];
    }
    Arrays.sort(children, child, bucketEnds[0]);
    spans[at + FIRST_CHILD] = child;
    spans[at + STRIDE + FIRST_CHILD] = bucketEnds[0];
  }

  /// Sorts the bucket of `author`'s children, and shares it out among that author's spans, which
  /// begin at `firstAt`. Returns where the next author's begin.
  private int shareOut(int author, int firstAt, int bucketStart, int bucketEnd) {
    sorter.sort(children, bucketStart, bucketEnd, (long) logs.get(author).count() << STEP_SHIFT);
    int at = firstAt;
    for (int child = bucketStart;
        at < spanCount * STRIDE && spans[at + AUTHOR] == author;
        at += STRIDE) {
      spans[at + FIRST_CHILD] = child;
      while (child < bucketEnd && parentStep(children[child]) < spans[at + END]) {
        child++;
      }
    }
    return at;
  }
}
