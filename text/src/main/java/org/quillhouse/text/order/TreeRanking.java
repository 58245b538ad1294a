package org.quillhouse.text.order;

import java.util.Arrays;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Piece;

/// Gives what a [TreeWalk] does, sooner and in three times the memory.
///
/// A walk waits for one cache miss after another. This counts the pieces in each subtree, from the
/// last span to arrive to the first, and then adds up where each subtree begins, from the first to
/// the last. No read in a pass depends on the one before, so the processor waits for many at once.
final class TreeRanking {
  // What is kept for each span, and after those for each section's root. PLACE is first the number
  // of
  // pieces in the subtree. It and the depths of its first character are then relative to the
  // parent's, and at last absolute.
  private static final int PARENT = 0;
  private static final int PLACE = 1;
  private static final int RIGHT_DEPTH = 2;
  private static final int LEFT_DEPTH = 3;
  private static final int STRIDE = 4;

  private final AuthorLogs logs;
  private final Tombstones tombstones;
  private final SpanTree tree;
  private final int[] nodes;

  /// For each node in turn, its pieces and its children in the order of the text. A child is the
  /// complement of its number, and later of the size of its subtree.
  private long[] items;

  private int itemCount;
  private final int[] itemEnds;

  private TreeRanking(AuthorLogs logs, Tombstones tombstones) {
    this.logs = logs;
    this.tombstones = tombstones;
    tree = new SpanTree(logs);
    itemEnds = new int[tree.spanCount + Section.COUNT];
    nodes = new int[itemEnds.length * STRIDE];
    items = new long[3 * itemEnds.length];
  }

  static void visit(AuthorLogs logs, Tombstones tombstones, TreeWalk.Visitor visitor) {
    var ranking = new TreeRanking(logs, tombstones);
    ranking.listItems();
    int[] arrived = ranking.insertsByArrival();
    ranking.addUpSizes(arrived);
    int[] sectionEnds = ranking.placeRoots();
    ranking.placeUnderParents();
    ranking.addUpPlaces(arrived);
    long[] pieces = ranking.piecesInOrder(sectionEnds[Section.COUNT - 1]);
    int place = 0;
    for (Section section : Section.values()) {
      visitor.begin(section);
      for (; place < sectionEnds[section.number()]; place++) {
        long depths = pieces[2 * place + 1];
        visitor.visit(pieces[2 * place], (int) depths, TreeNodes.high(depths));
      }
    }
  }

  private void listItems() {
    for (int span = 0; span < tree.spanCount; span++) {
      if (tree.mark(span) != SpanTree.NONE) {
        listItemsOf(span);
      }
      itemEnds[span] = itemCount;
    }
    int child = tree.firstChild(tree.spanCount);
    int limit = tree.firstChild(tree.spanCount + 1);
    for (int section = 0; section < Section.COUNT; section++) {
      for (; child < limit && SpanTree.parentStep(tree.children[child]) == section; child++) {
        addChild(tree.spanCount + section, section, tree.children[child]);
      }
      itemEnds[tree.spanCount + section] = itemCount;
    }
  }

  private void listItemsOf(int span) {
    int start = tree.start(span);
    int from = start;
    int limit = tree.firstChild(span + 1);
    for (int child = tree.firstChild(span); child < limit; child++) {
      long edge = tree.children[child];
      if (SpanTree.group(edge) != SpanTree.OTHERS_CHILD) {
        addPieces(span, from, SpanTree.cut(edge));
        from = SpanTree.cut(edge);
        addChild(span, start, edge);
      }
    }
    addPieces(span, from, tree.end(span));
    for (int first = tree.lastOthersBefore(span, limit);
        first != SpanTree.NONE;
        first = tree.lastOthersBefore(span, first)) {
      for (int child = first; child < limit && tree.shareGroup(first, child); child++) {
        addChild(span, start, tree.children[child]);
      }
    }
  }

  private void addChild(int parent, int parentsStart, long edge) {
    int child = SpanTree.spanOf(edge);
    nodes[child * STRIDE + PARENT] = parent;
    nodes[child * STRIDE + RIGHT_DEPTH] = SpanTree.cut(edge) - parentsStart;
    nodes[child * STRIDE + LEFT_DEPTH] = SpanTree.group(edge) == SpanTree.LEFT_CHILD ? 1 : 0;
    add(~child);
  }

  private void addPieces(int span, int from, int to) {
    if (from == to) {
      return;
    }
    int author = tree.author(span);
    int slot = logs.get(author).slots.slotOf(from);
    for (int limit = slot + to - from; slot < limit; ) {
      long piece = tombstones.pieceFrom(author, slot, limit);
      add(piece);
      nodes[span * STRIDE + PLACE]++;
      slot += Piece.length(piece);
    }
  }

  private void add(long item) {
    if (itemCount == items.length) {
      items = Arrays.copyOf(items, itemCount + itemCount / 2);
    }
    items[itemCount++] = item;
  }

  /// Each insert's offset in `nodes`.
  private int[] insertsByArrival() {
    var arrived = new int[logs.stream().mapToInt(AuthorLog::spanCount).sum()];
    Arrays.fill(arrived, SpanTree.NONE);
    for (int span = 0; span < tree.spanCount; span++) {
      if (tree.mark(span) != SpanTree.NONE) {
        arrived[tree.mark(span)] = span * STRIDE;
      }
    }
    int count = 0;
    for (int at : arrived) {
      arrived[count] = at;
      count += at == SpanTree.NONE ? 0 : 1;
    }
    return Arrays.copyOf(arrived, count);
  }

  private void addUpSizes(int[] arrived) {
    for (int i = arrived.length - 1; i >= 0; i--) {
      nodes[nodes[arrived[i] + PARENT] * STRIDE + PLACE] += nodes[arrived[i] + PLACE];
    }
  }

  /// Returns where each section's pieces end.
  private int[] placeRoots() {
    var ends = new int[Section.COUNT];
    int place = 0;
    for (Section section : Section.values()) {
      int at = (tree.spanCount + section.number()) * STRIDE;
      ends[section.number()] = place + nodes[at + PLACE];
      nodes[at + PLACE] = place;
      nodes[at + LEFT_DEPTH] = section.rootDepth();
      place = ends[section.number()];
    }
    return ends;
  }

  private void placeUnderParents() {
    int item = 0;
    for (int end : itemEnds) {
      for (int place = 0; item < end; item++) {
        if (items[item] >= 0) {
          place++;
        } else {
          int at = (int) ~items[item] * STRIDE + PLACE;
          int size = nodes[at];
          nodes[at] = place;
          items[item] = ~size;
          place += size;
        }
      }
    }
  }

  private void addUpPlaces(int[] arrived) {
    for (int at : arrived) {
      int parent = nodes[at + PARENT] * STRIDE;
      nodes[at + PLACE] += nodes[parent + PLACE];
      nodes[at + RIGHT_DEPTH] += nodes[parent + RIGHT_DEPTH];
      nodes[at + LEFT_DEPTH] += nodes[parent + LEFT_DEPTH];
    }
  }

  /// Pairs of a piece and its depths.
  private long[] piecesInOrder(int count) {
    var pieces = new long[2 * count];
    for (int span = 0, item = 0; span < tree.spanCount; span++) {
      int place = nodes[span * STRIDE + PLACE];
      long depths =
          TreeNodes.pair(nodes[span * STRIDE + LEFT_DEPTH], nodes[span * STRIDE + RIGHT_DEPTH]);
      for (; item < itemEnds[span]; item++) {
        if (items[item] < 0) {
          place += (int) ~items[item];
        } else {
          pieces[2 * place] = items[item];
          pieces[2 * place++ + 1] = depths;
          depths += Piece.length(items[item]);
        }
      }
    }
    return pieces;
  }
}
