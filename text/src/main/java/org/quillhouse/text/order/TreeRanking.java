package org.quillhouse.text.order;

import java.util.Arrays;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Piece;

/// Finds what a [TreeWalk] does, sooner and in twice the memory.
///
/// A walk waits for one cache miss after another. This counts the pieces in each subtree, from the
/// last span to arrive to the first, and then adds up where each subtree begins, from the first to
/// the last. No read in a pass depends on the one before, so the processor waits for many at once.
///
/// A span that is one piece with no children is *lone*, as nearly all of a backlog's are. It counts
/// as a piece of its parent. The other inserts, and the sections' roots, are *nodes*.
final class TreeRanking {
  interface Visitor {
    /// Takes each [Piece] once, before any is placed.
    void note(long piece);

    /// @param count of the pieces, with the sections' roots
    void begin(int count);

    /// Takes the piece that is `rank`th in the text, and its depths. They come in any order.
    void place(int rank, long piece, long depths);
  }

  // What is kept for each node. PLACE is first the number of pieces in the subtree. It and the
  // depths of its first character are then relative to the parent's, and at last absolute.
  private static final int PARENT = 0;
  private static final int PLACE = 1;
  private static final int RIGHT_DEPTH = 2;
  private static final int LEFT_DEPTH = 3;
  private static final int STRIDE = 4;

  private static final int MOST_SORTED_IN_CACHE = 1 << 17;
  private static final long NO_INSERT = Long.MIN_VALUE;

  // Above the value in an item that is no piece: whether a lone child follows, and is on the left.
  private static final long LONE = 2L << 32;
  private static final long LEFT = 1L << 32;

  private final AuthorLogs logs;
  private final Tombstones tombstones;
  private final Visitor visitor;
  private final SpanTree tree;

  /// By span, its piece if it is lone, and otherwise the complement of its node.
  private final long[] roles;

  /// The same, by place in [SpanTree#children].
  private final long[] childRoles;

  private final int[] nodes;
  private final int firstRoot;

  /// For each node in turn, its pieces and its children in the order of the text. A child that is a
  /// node is the complement of its number, and later of the size of its subtree. A lone one is the
  /// complement of `LONE` and its relative depths, and then its piece.
  private long[] items;

  private int itemCount;
  private final int[] itemEnds;

  private TreeRanking(AuthorLogs logs, Tombstones tombstones, Visitor visitor) {
    this.logs = logs;
    this.tombstones = tombstones;
    this.visitor = visitor;
    tree = new SpanTree(logs, new BucketSort(MOST_SORTED_IN_CACHE));
    roles = new long[tree.spanCount];
    firstRoot = assignRoles();
    childRoles = new long[tree.firstChild(tree.spanCount + 1)];
    for (int child = 0; child < childRoles.length; child++) {
      childRoles[child] = roles[SpanTree.spanOf(tree.children[child])];
    }
    itemEnds = new int[firstRoot + Section.COUNT];
    nodes = new int[itemEnds.length * STRIDE];
    items = new long[3 * (tree.spanCount + Section.COUNT)];
  }

  static void visit(AuthorLogs logs, Tombstones tombstones, Visitor visitor) {
    var ranking = new TreeRanking(logs, tombstones, visitor);
    ranking.listItems();
    int[] arrived = ranking.nodesByArrival();
    ranking.addUpSizes(arrived);
    visitor.begin(ranking.placeRoots());
    ranking.placeUnderParents();
    ranking.addUpPlaces(arrived);
    ranking.placePieces();
  }

  /// Returns the number of nodes.
  private int assignRoles() {
    int count = 0;
    for (int span = 0; span < tree.spanCount; span++) {
      if (tree.mark(span) == SpanTree.NONE) {
        roles[span] = NO_INSERT;
        continue;
      }
      int author = tree.author(span);
      int length = tree.end(span) - tree.start(span);
      int slot = logs.get(author).slots.slotOf(tree.start(span));
      long piece = tombstones.pieceFrom(author, slot, slot + length);
      if (Piece.length(piece) == length && tree.firstChild(span) == tree.firstChild(span + 1)) {
        roles[span] = piece;
        visitor.note(piece);
      } else {
        roles[span] = ~count++;
      }
    }
    return count;
  }

  private void listItems() {
    for (int span = 0, node = 0; node < firstRoot; span++) {
      if (roles[span] == ~node) {
        listItemsOf(span, node);
        itemEnds[node++] = itemCount;
      }
    }
    int child = tree.firstChild(tree.spanCount);
    for (int section = 0; section < Section.COUNT; section++) {
      addPiece(firstRoot + section, Piece.ofRoot(Section.numbered(section)));
      while (child < childRoles.length && SpanTree.parentStep(tree.children[child]) == section) {
        addChild(firstRoot + section, section, child++);
      }
      itemEnds[firstRoot + section] = itemCount;
    }
  }

  private void listItemsOf(int span, int node) {
    int start = tree.start(span);
    int author = tree.author(span);
    int toSlot = logs.get(author).slots.slotOf(start) - start;
    int from = start;
    int limit = tree.firstChild(span + 1);
    for (int child = tree.firstChild(span); child < limit; child++) {
      long edge = tree.children[child];
      if (SpanTree.group(edge) != SpanTree.OTHERS_CHILD) {
        addPieces(node, author, from + toSlot, SpanTree.cut(edge) + toSlot);
        from = SpanTree.cut(edge);
        addChild(node, start, child);
      }
    }
    addPieces(node, author, from + toSlot, tree.end(span) + toSlot);
    for (int first = tree.lastOthersBefore(span, limit);
        first != SpanTree.NONE;
        first = tree.lastOthersBefore(span, first)) {
      for (int child = first; child < limit && tree.shareGroup(first, child); child++) {
        addChild(node, start, child);
      }
    }
  }

  private void addChild(int parent, int parentsStart, int child) {
    long edge = tree.children[child];
    int rightDepth = SpanTree.cut(edge) - parentsStart;
    int leftDepth = SpanTree.group(edge) == SpanTree.LEFT_CHILD ? 1 : 0;
    long role = childRoles[child];
    if (role >= 0) {
      add(~(LONE | (leftDepth * LEFT) | rightDepth));
      addPiece(parent, role);
      return;
    }
    int at = (int) ~role * STRIDE;
    nodes[at + PARENT] = parent;
    nodes[at + RIGHT_DEPTH] = rightDepth;
    nodes[at + LEFT_DEPTH] = leftDepth;
    add(role);
  }

  private void addPieces(int node, int author, int fromSlot, int toSlot) {
    for (int slot = fromSlot; slot < toSlot; ) {
      long piece = tombstones.pieceFrom(author, slot, toSlot);
      visitor.note(piece);
      addPiece(node, piece);
      slot += Piece.length(piece);
    }
  }

  private void addPiece(int node, long piece) {
    add(piece);
    nodes[node * STRIDE + PLACE]++;
  }

  private void add(long item) {
    if (itemCount == items.length) {
      items = Arrays.copyOf(items, itemCount + itemCount / 2);
    }
    items[itemCount++] = item;
  }

  /// The offset in `nodes` of each but the roots.
  private int[] nodesByArrival() {
    var arrived = new int[logs.stream().mapToInt(AuthorLog::spanCount).sum()];
    Arrays.fill(arrived, SpanTree.NONE);
    for (int span = 0, node = 0; node < firstRoot; span++) {
      if (roles[span] == ~node) {
        arrived[tree.mark(span)] = node++ * STRIDE;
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

  /// Returns the number of pieces.
  private int placeRoots() {
    int place = 0;
    for (Section section : Section.values()) {
      int at = (firstRoot + section.number()) * STRIDE;
      int size = nodes[at + PLACE];
      nodes[at + PLACE] = place;
      nodes[at + LEFT_DEPTH] = section.rootDepth();
      place += size;
    }
    return place;
  }

  private void placeUnderParents() {
    int item = 0;
    for (int end : itemEnds) {
      for (int place = 0; item < end; item++) {
        long value = items[item];
        if (TreeNodes.high(~value) == 0) {
          int at = (int) ~value * STRIDE + PLACE;
          int size = nodes[at];
          nodes[at] = place;
          items[item] = ~size;
          place += size;
        }
        place += (int) (~value >>> 63);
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

  private void placePieces() {
    for (int node = 0, item = 0; node < itemEnds.length; node++) {
      int place = nodes[node * STRIDE + PLACE];
      long firstDepths =
          TreeNodes.pair(nodes[node * STRIDE + LEFT_DEPTH], nodes[node * STRIDE + RIGHT_DEPTH]);
      for (long depths = firstDepths; item < itemEnds[node]; ) {
        long value = items[item++];
        if (value >= 0) {
          visitor.place(place++, value, depths);
          depths += Piece.length(value);
        } else if (~value >= LONE) {
          visitor.place(place++, items[item++], firstDepths + (~value - LONE));
        } else {
          place += (int) ~value;
        }
      }
    }
  }
}
