package org.quillhouse.text.order;

import static org.quillhouse.text.order.SpanTree.GROUP_SHIFT;
import static org.quillhouse.text.order.SpanTree.LEFT_CHILD;
import static org.quillhouse.text.order.SpanTree.OTHERS_CHILD;
import static org.quillhouse.text.order.SpanTree.cut;
import static org.quillhouse.text.order.SpanTree.group;
import static org.quillhouse.text.order.SpanTree.parentStep;
import static org.quillhouse.text.order.SpanTree.spanOf;

import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Piece;

/// Puts a whole history in order at once, by walking its [SpanTree]. It gives what [TextOrder]
/// would, a span at a time, but reads and writes memory in order, so a story opens several times
/// faster.
///
/// A writer can make the tree as wide or as deep as it has spans. So the walk keeps no stack, and
/// takes 24 bytes a span whatever the shape: going down to a child overwrites the edge to it with
/// one to its parent, as in Schorr and Waite's marking.
public final class TreeWalk {
  private static final int NO_CHILD = SpanTree.NONE;

  private final AuthorLogs logs;
  private final SpanTree tree;
  private final int spanCount;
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
    tree = new SpanTree(logs, new BucketSort(0));
    spanCount = tree.spanCount;
    children = tree.children;
  }

  private void walk() {
    int child = tree.firstChild(spanCount);
    int limit = tree.firstChild(spanCount + 1);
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
    tree.setMark(current, child);
    int start = tree.start(current);
    depthAtZero += cut(edge) - start;
    leftDepth += group(edge) == LEFT_CHILD ? 1 : 0;
    return emitUpToChild(start, tree.firstChild(current));
  }

  /// Returns to the parent of the current span, and returns the next of its children to enter.
  private int goUp() {
    int child = tree.mark(current);
    long edge = children[child];
    depthAtZero -= cut(edge) - tree.start(current);
    leftDepth -= group(edge) == LEFT_CHILD ? 1 : 0;
    current = (int) edge;
    if (current == spanCount) {
      return NO_CHILD;
    } else if (group(edge) != OTHERS_CHILD) {
      return emitUpToChild(cut(edge), child + 1);
    } else if (child + 1 < tree.firstChild(current + 1) && tree.shareGroup(child, child + 1)) {
      return child + 1;
    }
    return tree.lastOthersBefore(current, tree.firstOfGroup(current, child));
  }

  /// Emits the current span's characters from step `from` until the next child to enter, which it
  /// returns. The left and own children before `child` are done.
  private int emitUpToChild(int from, int child) {
    int limit = tree.firstChild(current + 1);
    for (int next = child; next < limit; next++) {
      if (group(children[next]) != OTHERS_CHILD) {
        emit(from, cut(children[next]));
        return next;
      }
    }
    emit(from, tree.end(current));
    return tree.lastOthersBefore(current, limit);
  }

  private void emit(int from, int to) {
    if (from == to) {
      return;
    }
    int author = tree.author(current);
    int first = logs.get(author).slots.slotOf(from);
    for (int slot = first, limit = first + to - from; slot < limit; ) {
      long piece = tombstones.pieceFrom(author, slot, limit);
      visitor.visit(piece, depthAtZero + from + slot - first, leftDepth);
      slot += Piece.length(piece);
    }
  }
}
