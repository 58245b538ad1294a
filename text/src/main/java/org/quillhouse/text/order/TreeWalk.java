package org.quillhouse.text.order;

import java.util.Arrays;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.AuthorLog.Kind;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Piece;

/// Puts a whole history in order at once, by sorting every span under its parent and walking the
/// Fugue tree. It gives what [TextOrder] would, a span at a time, but reads and writes memory in
/// order, so a story opens several times faster.
///
/// Spans are numbered here by ascending id, which is how R2 orders most siblings. A span's
/// characters form a chain, so its subtree reads: for each character, its left children, itself,
/// and its author's later right children; then others' right children, of the last character first.
///
/// A writer can make the tree as wide or as deep as it has spans. So the walk keeps no stack, and
/// takes 24 bytes a span whatever the shape: going down to a child overwrites the edge to it with
/// one to its parent, as in Schorr and Waite's marking.
public final class TreeWalk {
  // A child is a long: its parent's step, its group under that parent, its place in the group.
  private static final int STEP_SHIFT = 34;
  private static final int GROUP_SHIFT = 32;
  private static final int LEFT_CHILD = 0;
  private static final int OWN_CHILD = 1;
  private static final int OTHERS_CHILD = 2;

  // What is kept for each span. Its children end where the next span's begin.
  private static final int AUTHOR = 0;
  private static final int END = 1;
  private static final int FIRST_CHILD = 2;
  private static final int REACHED_BY_CHILD = 3;
  private static final int STRIDE = 4;

  private static final int NO_CHILD = -1;

  private final AuthorLogs logs;
  private final int[] inOrder;
  private final int spanCount;
  private final int[] spans;
  private final long[] children;
  private final Tombstones tombstones;
  private final Visitor visitor;

  // Where the walk is: the span, the right depth that its step 0 would have, and its left depth.
  private int current;
  private int depthAtZero;
  private int leftDepth;

  public interface Visitor {
    /// Comes before the pieces of each section, even if it has none.
    void begin(Section section);

    /// Takes the next [Piece] of the text, which may be tombstones, and its depths.
    void visit(long piece, int rightDepth, int leftDepth);
  }

  public static void visit(AuthorLogs logs, Tombstones tombstones, Visitor visitor) {
    new TreeWalk(logs, tombstones, visitor).walk();
  }

  private TreeWalk(AuthorLogs logs, Tombstones tombstones, Visitor visitor) {
    this.logs = logs;
    this.tombstones = tombstones;
    this.visitor = visitor;
    inOrder = logs.indexesInOrder();
    spanCount = Arrays.stream(inOrder).map(index -> logs.get(index).spanCount()).sum();
    // The roots come last as one span with no steps, and one more ends their children.
    spans = new int[(spanCount + 2) * STRIDE];
    children = new long[spanCount];
    sortChildren(fileChildren());
  }

  /// Files each insert with the others whose parent has the same author, and returns where each
  /// such bucket ends. The roots' is at 0, and an author's at its index plus one.
  private int[] fileChildren() {
    var next = new int[logs.size() + 1];
    for (int index : inOrder) {
      countInserts(logs.get(index), next);
    }
    int filed = 0;
    for (int rank = 0; rank <= inOrder.length; rank++) {
      int bucket = rank < inOrder.length ? inOrder[rank] + 1 : 0;
      int size = next[bucket];
      next[bucket] = filed;
      filed += size;
    }
    int number = 0;
    for (int index : inOrder) {
      fileInserts(logs.get(index), number, next);
      number += logs.get(index).spanCount();
    }
    return next;
  }

  private static void countInserts(AuthorLog log, int[] bucketSizes) {
    for (int span = 0; span < log.spanCount(); span++) {
      bucketSizes[log.targetAuthor(span) + 1] += log.isInsert(span) ? 1 : 0;
    }
  }

  private void fileInserts(AuthorLog log, int firstNumber, int[] next) {
    for (int span = 0; span < log.spanCount(); span++) {
      if (log.isInsert(span)) {
        children[next[log.targetAuthor(span) + 1]++] = child(log, span, firstNumber + span);
      }
    }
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
      describeSpans(logs.get(index), at, child, bucketEnds[index + 1]);
      at += logs.get(index).spanCount() * STRIDE;
      child = bucketEnds[index + 1];
    }
    Arrays.sort(children, child, bucketEnds[0]);
    spans[at + FIRST_CHILD] = child;
    spans[at + STRIDE + FIRST_CHILD] = bucketEnds[0];
  }

  /// Sorts the bucket of `log`'s children, and shares it out among the spans from `firstAt` on.
  private void describeSpans(AuthorLog log, int firstAt, int bucketStart, int bucketEnd) {
    Arrays.sort(children, bucketStart, bucketEnd);
    int child = bucketStart;
    for (int span = 0, at = firstAt; span < log.spanCount(); span++, at += STRIDE) {
      spans[at + AUTHOR] = log.index;
      spans[at + END] = log.end(span);
      spans[at + FIRST_CHILD] = child;
      while (child < bucketEnd && parentStep(children[child]) < log.end(span)) {
        child++;
      }
    }
  }

  /// A child of a root has its section's number where another has its parent's step.
  private void walk() {
    int child = firstChild(spanCount);
    int limit = firstChild(spanCount + 1);
    for (Section section : Section.values()) {
      visitor.begin(section);
      for (; child < limit && parentStep(children[child]) == section.number(); child++) {
        current = spanCount;
        depthAtZero = -section.number();
        leftDepth = section.rootDepth();
        for (int next = goDown(child); current != spanCount; ) {
          next = next == NO_CHILD ? goUp() : goDown(next);
        }
      }
    }
  }

  /// Enters `child` of the current span, and returns the first of its own to enter.
  private int goDown(int child) {
    long edge = children[child];
    children[child] = (edge >>> GROUP_SHIFT << GROUP_SHIFT) | current;
    current = spanOf(edge);
    spans[current * STRIDE + REACHED_BY_CHILD] = child;
    int start = start(current);
    depthAtZero += cut(edge) - start;
    leftDepth += group(edge) == LEFT_CHILD ? 1 : 0;
    return emitUpToChild(start, firstChild(current));
  }

  /// Returns to the parent of the current span, and returns the next of its children to enter.
  private int goUp() {
    int child = spans[current * STRIDE + REACHED_BY_CHILD];
    long edge = children[child];
    depthAtZero -= cut(edge) - start(current);
    leftDepth -= group(edge) == LEFT_CHILD ? 1 : 0;
    current = (int) edge;
    if (current == spanCount) {
      return NO_CHILD;
    } else if (group(edge) != OTHERS_CHILD) {
      return emitUpToChild(cut(edge), child + 1);
    } else if (child + 1 < firstChild(current + 1) && shareGroup(child, child + 1)) {
      return child + 1;
    }
    return lastOthersBefore(firstOfGroup(child));
  }

  /// Emits the current span's characters from step `from` until the next child to enter, which it
  /// returns. The left and own children before `child` are done.
  private int emitUpToChild(int from, int child) {
    int limit = firstChild(current + 1);
    for (int next = child; next < limit; next++) {
      if (group(children[next]) != OTHERS_CHILD) {
        emit(from, cut(children[next]));
        return next;
      }
    }
    emit(from, spans[current * STRIDE + END]);
    return lastOthersBefore(limit);
  }

  /// The first child in the current span's last group of others' children before `limit`.
  private int lastOthersBefore(int limit) {
    for (int child = limit - 1; child >= firstChild(current); child--) {
      if (group(children[child]) == OTHERS_CHILD) {
        return firstOfGroup(child);
      }
    }
    return NO_CHILD;
  }

  private int firstOfGroup(int child) {
    int first = child;
    while (first > firstChild(current) && shareGroup(first - 1, first)) {
      first--;
    }
    return first;
  }

  private void emit(int from, int to) {
    if (from == to) {
      return;
    }
    int author = spans[current * STRIDE + AUTHOR];
    int first = logs.get(author).slots.slotOf(from);
    for (int slot = first, limit = first + to - from, end; slot < limit; slot = end) {
      end = tombstones.stretchEnd(author, slot, Math.min(limit, slot + Piece.roomInBlock(slot)));
      long piece =
          Piece.of(Piece.key(author, slot), end - slot, tombstones.isDeleted(author, slot));
      visitor.visit(piece, depthAtZero + from + slot - first, leftDepth);
    }
  }

  private int start(int span) {
    int before = (span - 1) * STRIDE;
    boolean follows = span > 0 && spans[before + AUTHOR] == spans[span * STRIDE + AUTHOR];
    return follows ? spans[before + END] : 0;
  }

  private int firstChild(int span) {
    return spans[span * STRIDE + FIRST_CHILD];
  }

  private boolean shareGroup(int child, int other) {
    return children[child] >>> GROUP_SHIFT == children[other] >>> GROUP_SHIFT;
  }

  /// The parent's first step that is not left of `child`.
  private static int cut(long child) {
    return parentStep(child) + (group(child) == LEFT_CHILD ? 0 : 1);
  }

  private static int parentStep(long child) {
    return (int) (child >>> STEP_SHIFT);
  }

  private static int group(long child) {
    return (int) (child >>> GROUP_SHIFT) & 3;
  }

  private static int spanOf(long child) {
    return group(child) == OWN_CHILD ? Integer.MAX_VALUE - (int) child : (int) child;
  }
}
