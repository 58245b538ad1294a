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
/// A stamp starts a new span in the log even if its author types straight on. The walk joins such a
/// span to the one before, whose chain it continues, which saves a third of a busy story's visits.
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
    var bucketSizes = new int[logs.size() + 1];
    spanCount = Arrays.stream(inOrder).map(index -> count(logs.get(index), bucketSizes)).sum();
    // The roots come last as one span with no steps, and one more ends their children.
    spans = new int[(spanCount + 2) * STRIDE];
    children = new long[spanCount];
    sortChildren(fileChildren(bucketSizes));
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
    Arrays.sort(children, bucketStart, bucketEnd);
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
