package org.quillhouse.text;

import java.util.Arrays;
import org.quillhouse.text.AuthorLog.Kind;

/// Puts a whole history in order at once, by sorting every span under its parent and walking the
/// Fugue tree with a stack. It gives what [TextOrder] would, a span at a time, but reads and writes
/// memory in order, so a story opens several times faster.
///
/// Spans are numbered here by ascending id, which is how R2 orders most siblings. A span's
/// characters form a chain, so its subtree reads: for each character, its left children, itself,
/// and its author's later right children; then others' right children, of the last character first.
final class TreeWalk {
  // A child is a long: its parent's step, its group under that parent, its place in the group.
  private static final int STEP_SHIFT = 34;
  private static final int GROUP_SHIFT = 32;
  private static final int LEFT_CHILD = 0;
  private static final int OWN_CHILD = 1;
  private static final int OTHERS_CHILD = 2;

  // What is kept for each span. Its children end where the next span's begin.
  private static final int AUTHOR = 0;
  private static final int START = 1;
  private static final int END = 2;
  private static final int FIRST_CHILD = 3;
  private static final int STRIDE = 4;

  /// An item of work is some characters of one span, with their children: see `expand`.
  private static final int ITEM = 7;

  private final AuthorLogs logs;
  private final int[] inOrder;
  private final int spanCount;
  private final int[] spans;
  private final long[] children;
  private final Markers markers;
  private final Visitor visitor;
  private int[] stack = new int[64 * ITEM];
  private int top;

  interface Visitor {
    /// Comes before the pieces of each section, even if it has none.
    void begin(Section section);

    /// Takes the next [Piece] of the text, which may be markers, and its depths.
    void visit(long piece, int rightDepth, int leftDepth);
  }

  static void visit(AuthorLogs logs, Markers markers, Visitor visitor) {
    new TreeWalk(logs, markers, visitor).walk();
  }

  private TreeWalk(AuthorLogs logs, Markers markers, Visitor visitor) {
    this.logs = logs;
    this.markers = markers;
    this.visitor = visitor;
    inOrder = logs.indexesInOrder();
    spanCount = Arrays.stream(inOrder).map(index -> logs.get(index).spanCount()).sum();
    // The roots come last as one span with no steps, and one more ends their children.
    spans = new int[(spanCount + 2) * STRIDE];
    children = new long[spanCount];
    sortChildren(fileChildren());
  }

  /// Files each insert with the others whose parent has the same author, and returns where each
  /// such heap ends. The roots' is at 0, and an author's at its index plus one.
  private int[] fileChildren() {
    var next = new int[logs.size() + 1];
    for (int index : inOrder) {
      countInserts(logs.get(index), next);
    }
    int filed = 0;
    for (int rank = 0; rank <= inOrder.length; rank++) {
      int heap = rank < inOrder.length ? inOrder[rank] + 1 : 0;
      int size = next[heap];
      next[heap] = filed;
      filed += size;
    }
    int number = 0;
    for (int index : inOrder) {
      fileInserts(logs.get(index), number, next);
      number += logs.get(index).spanCount();
    }
    return next;
  }

  private static void countInserts(AuthorLog log, int[] heapSizes) {
    for (int span = 0; span < log.spanCount(); span++) {
      heapSizes[log.targetAuthor(span) + 1] += log.isInsert(span) ? 1 : 0;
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

  private void sortChildren(int[] heapEnds) {
    int child = 0;
    int at = 0;
    for (int index : inOrder) {
      describeSpans(logs.get(index), at, child, heapEnds[index + 1]);
      at += logs.get(index).spanCount() * STRIDE;
      child = heapEnds[index + 1];
    }
    Arrays.sort(children, child, heapEnds[0]);
    spans[at + FIRST_CHILD] = child;
    spans[at + STRIDE + FIRST_CHILD] = heapEnds[0];
  }

  /// Sorts the heap of `log`'s children, and shares it out among the spans from `firstAt` on.
  private void describeSpans(AuthorLog log, int firstAt, int heapStart, int heapEnd) {
    Arrays.sort(children, heapStart, heapEnd);
    int child = heapStart;
    for (int span = 0, at = firstAt; span < log.spanCount(); span++, at += STRIDE) {
      spans[at + AUTHOR] = log.index;
      spans[at + START] = log.start(span);
      spans[at + END] = log.end(span);
      spans[at + FIRST_CHILD] = child;
      while (child < heapEnd && parentStep(children[child]) < log.end(span)) {
        child++;
      }
    }
  }

  /// A child of a root has its section's number where another has its parent's step.
  private void walk() {
    int first = spans[spanCount * STRIDE + FIRST_CHILD];
    int limit = spans[(spanCount + 1) * STRIDE + FIRST_CHILD];
    for (Section section : Section.values()) {
      int end = first;
      while (end < limit && parentStep(children[end]) == section.number()) {
        end++;
      }
      for (int i = end - 1; i >= first; i--) {
        pushSpan(spanOf(children[i]), 1, section.rootDepth());
      }
      visitor.begin(section);
      drain();
      first = end;
    }
  }

  private void drain() {
    while (top > 0) {
      top -= ITEM;
      expand(
          stack[top],
          stack[top + 1],
          stack[top + 2],
          stack[top + 3],
          stack[top + 4],
          stack[top + 5],
          stack[top + 6]);
    }
  }

  /// Takes `author`'s steps from `start` up to `stop`, whose children are those from `first` up to
  /// `limit`. It emits the characters before any child, and pushes the rest, last first.
  private void expand(
      int author, int start, int stop, int first, int limit, int rightDepth, int leftDepth) {
    int depthAtZero = rightDepth - start;
    for (int from = first, to; from < limit; from = to) {
      int step = parentStep(children[from]);
      to = from + 1;
      while (to < limit && parentStep(children[to]) == step) {
        to++;
      }
      for (int i = to - 1; i >= from && group(children[i]) == OTHERS_CHILD; i--) {
        pushSpan(spanOf(children[i]), depthAtZero + step + 1, leftDepth);
      }
    }
    int end = stop;
    for (int i = limit - 1; i >= first; i--) {
      long child = children[i];
      if (group(child) != OTHERS_CHILD) {
        int own = group(child) == OWN_CHILD ? 1 : 0;
        int cut = parentStep(child) + own;
        if (cut < end) {
          push(author, cut, end, 0, 0, depthAtZero + cut, leftDepth);
          end = cut;
        }
        pushSpan(spanOf(child), depthAtZero + cut, leftDepth + 1 - own);
      }
    }
    emit(author, start, end, rightDepth, leftDepth);
  }

  private void emit(int author, int from, int to, int rightDepth, int leftDepth) {
    int first = logs.get(author).slots.slotOf(from);
    for (int slot = first, limit = first + to - from, end; slot < limit; slot = end) {
      end = markers.stretchEnd(author, slot, Math.min(limit, slot + Piece.roomInBlock(slot)));
      long piece = Piece.of(Piece.key(author, slot), end - slot, markers.isDeleted(author, slot));
      visitor.visit(piece, rightDepth + slot - first, leftDepth);
    }
  }

  /// Reads the span now, so that the wait for memory overlaps other work.
  private void pushSpan(int span, int rightDepth, int leftDepth) {
    int at = span * STRIDE;
    int first = spans[at + FIRST_CHILD];
    int limit = spans[at + STRIDE + FIRST_CHILD];
    push(
        spans[at + AUTHOR],
        spans[at + START],
        spans[at + END],
        first,
        limit,
        rightDepth,
        leftDepth);
  }

  private void push(
      int author, int from, int to, int first, int limit, int rightDepth, int leftDepth) {
    if (top == stack.length) {
      stack = Arrays.copyOf(stack, 2 * top);
    }
    stack[top++] = author;
    stack[top++] = from;
    stack[top++] = to;
    stack[top++] = first;
    stack[top++] = limit;
    stack[top++] = rightDepth;
    stack[top++] = leftDepth;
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
