package org.quillhouse.text;

import static org.quillhouse.text.Checks.checkState;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// All of a story's [Piece]s, markers included, in the order of the text: a B+ tree.
///
/// Each piece carries two *depths*: the numbers of right and of left edges between the root of the
/// Fugue tree and its first character. Along a piece the first rises by one and the second stays.
/// For each child, a branch keeps the visible length and the least of each depth. So finding a
/// position, a character, or the nearest piece no deeper than a bound are all O(log pieces), and
/// that last search is how [TextOrder] steps over a whole subtree.
///
/// A piece is addressed by its *place*, an int made of a leaf's number and a slot. Places last only
/// until the next change. Place 0 is always a marker that stands for the root. Nothing is ever
/// removed, so nodes split and never merge.
final class PieceTree {
  static final int NOWHERE = -1;

  /// The two depths.
  static final int RIGHT = 0;

  static final int LEFT = 1;

  private static final int SLOT_BITS = 6;
  private static final int LEAF_SLOTS = 1 << SLOT_BITS;
  private static final int BRANCH_SLOTS = 32;

  /// A leaf's arrays grow by this many slots, so half-full leaves cost no more than they hold.
  private static final int LEAF_GROWTH = 8;

  /// A tree that is built at once leaves some room, so that the first edits copy no leaf.
  private static final int APPENDED_LEAF_SLOTS = LEAF_SLOTS - LEAF_GROWTH;

  private static final int APPENDED_BRANCH_SLOTS = BRANCH_SLOTS * 3 / 4;

  private abstract static sealed class Node {
    @Nullable Branch parent;
    int slot;
    int size;

    /// Two for each slot: a piece's depths, or the least in a child.
    int[] depths = {};

    /// The visible length of the slots before `end`.
    abstract int visibleBefore(int end);
  }

  private static final class Leaf extends Node {
    final int number;
    long[] pieces = {};
    @Nullable Leaf previous;
    @Nullable Leaf next;

    Leaf(int number) {
      this.number = number;
    }

    @Override
    int visibleBefore(int end) {
      int sum = 0;
      for (int i = 0; i < end; i++) {
        sum += Piece.visible(pieces[i]);
      }
      return sum;
    }

    void set(int slot, long piece, int rightDepth, int leftDepth) {
      pieces[slot] = piece;
      depths[2 * slot + RIGHT] = rightDepth;
      depths[2 * slot + LEFT] = leftDepth;
    }

    /// Keeps the slots of `source` from `from` on, in arrays with room for `capacity`.
    void take(Leaf source, int from, int capacity) {
      pieces = Arrays.copyOfRange(source.pieces, from, from + capacity);
      depths = Arrays.copyOfRange(source.depths, 2 * from, 2 * (from + capacity));
    }
  }

  private static final class Branch extends Node {
    final Node[] children = new Node[BRANCH_SLOTS];
    final int[] visible = new int[BRANCH_SLOTS];

    Branch() {
      depths = new int[2 * BRANCH_SLOTS];
    }

    @Override
    int visibleBefore(int end) {
      int sum = 0;
      for (int i = 0; i < end; i++) {
        sum += visible[i];
      }
      return sum;
    }
  }

  private final LeafIndex index = new LeafIndex();
  private Leaf[] leaves = {new Leaf(0)};
  private int leafCount = 1;
  private Leaf lastLeaf = leaves[0];
  private Node top = leaves[0];
  private int length;

  /// Typing stays in one spot, so a search by key first tries the last piece found.
  private int recentPlace;

  /// A search by position starts from its last answer too, until anything before that may have
  /// moved.
  private int cursor = NOWHERE;

  private int cursorPosition;

  PieceTree() {
    insert(lastLeaf, 0, Piece.of(Piece.ROOT, 1, true), 0, 0);
  }

  /// The number of visible characters.
  int length() {
    return length;
  }

  long piece(int place) {
    return leaf(place).pieces[slot(place)];
  }

  /// The `RIGHT` or `LEFT` depth of the piece's first character.
  int depth(int place, int side) {
    return leaf(place).depths[2 * slot(place) + side];
  }

  int next(int place) {
    Leaf leaf = leaf(place);
    if (slot(place) + 1 < leaf.size) {
      return place + 1;
    }
    return leaf.next == null ? NOWHERE : place(leaf.next, 0);
  }

  /// The first visible piece after `place`, of which there must be one. O(1) as a rule, and O(log
  /// pieces) across any number of markers.
  int nextVisible(int place) {
    int at = next(place);
    for (int steps = 0; Piece.isDeleted(piece(at)); steps++) {
      at = steps < LEAF_SLOTS ? next(at) : find(keyAt(positionOf(at)));
    }
    return at;
  }

  int previous(int place) {
    if (slot(place) > 0) {
      return place - 1;
    }
    Leaf before = leaf(place).previous;
    return before == null ? NOWHERE : place(before, before.size - 1);
  }

  /// The place of the piece that holds `key`, which must be here.
  int find(long key) {
    Leaf leaf = leaf(recentPlace);
    if (slot(recentPlace) < leaf.size && Piece.contains(leaf.pieces[slot(recentPlace)], key)) {
      return recentPlace;
    }
    if (key == Piece.ROOT) {
      return 0;
    }
    leaf = leaves[index.leafOf(key)];
    long[] pieces = leaf.pieces;
    int slot = 0;
    while (!Piece.contains(pieces[slot], key)) {
      slot++;
    }
    recentPlace = place(leaf, slot);
    return recentPlace;
  }

  /// The key of the visible character at `position`.
  long keyAt(int position) {
    if (cursor == NOWHERE || position < cursorPosition || !advanceCursor(position)) {
      descendTo(position);
      advanceCursor(position);
    }
    recentPlace = cursor;
    return Piece.first(piece(cursor)) + (position - cursorPosition);
  }

  /// How many visible characters come before the piece at `place`.
  int positionOf(int place) {
    Node node = leaf(place);
    int position = node.visibleBefore(slot(place));
    for (; node.parent != null; node = node.parent) {
      position += node.parent.visibleBefore(node.slot);
    }
    return position;
  }

  /// The last piece of those from `place` on that, after the first, lie deeper than `rightDepth`.
  int lastDeeperThan(int place, int rightDepth) {
    Node node = leaf(place);
    int slot = scanOn(node, slot(place) + 1, rightDepth);
    while (slot == node.size) {
      if (node.parent == null) {
        return place(lastLeaf, lastLeaf.size - 1);
      }
      slot = scanOn(node.parent, node.slot + 1, rightDepth);
      node = node.parent;
    }
    while (node instanceof Branch branch) {
      node = branch.children[slot];
      slot = scanOn(node, 0, rightDepth);
    }
    return previous(place((Leaf) node, slot));
  }

  /// The nearest piece at or before `place` whose depth on `side` is at most `bound`. There is
  /// always one, since the root's are zero.
  int backTo(int place, int side, int bound) {
    Node node = leaf(place);
    int slot = scanBack(node, slot(place), side, bound);
    while (slot < 0 && node.parent != null) {
      slot = scanBack(node.parent, node.slot - 1, side, bound);
      node = node.parent;
    }
    while (node instanceof Branch branch) {
      node = branch.children[slot];
      slot = scanBack(node, node.size - 1, side, bound);
    }
    return place((Leaf) node, slot);
  }

  /// Makes `key`, which is in the piece at `place`, the last of its piece. Returns its place.
  int cutAfter(int place, long key) {
    long piece = piece(place);
    if (key == Piece.last(piece)) {
      return place;
    }
    changing(place);
    int at = withRoom(place);
    int kept = (int) (key - Piece.first(piece)) + 1;
    long rest = Piece.of(key + 1, Piece.length(piece) - kept, Piece.isDeleted(piece));
    Leaf leaf = leaf(at);
    leaf.pieces[slot(at)] = Piece.of(Piece.first(piece), kept, Piece.isDeleted(piece));
    insert(leaf, slot(at) + 1, rest, depth(at, RIGHT) + kept, depth(at, LEFT));
    index.add(key + 1, leaf.number);
    return at;
  }

  /// Makes `key`, which is in the piece at `place`, the first of its piece. Returns its place.
  int cutBefore(int place, long key) {
    return key == Piece.first(piece(place)) ? place : cutAfter(place, key - 1) + 1;
  }

  /// Puts `count` new characters after the piece at `place`. The depths are those of the `first`.
  void insertAfter(int place, long first, int count, int rightDepth, int leftDepth) {
    changing(place);
    int at = place;
    for (int done = 0; done < count; ) {
      long key = first + done;
      int part = Math.min(count - done, Piece.roomInBlock(key));
      long piece = Piece.of(key, part, false);
      if (isContinuedBy(leaf(at), slot(at), piece, rightDepth + done, leftDepth)) {
        leaf(at).pieces[slot(at)] = joined(piece(at), piece);
      } else {
        at = withRoom(at) + 1;
        insert(leaf(at), slot(at), piece, rightDepth + done, leftDepth);
        index.add(key, leaf(at).number);
        lowerDepths(leaf(at), rightDepth + done, leftDepth);
      }
      addVisible(leaf(at), part);
      done += part;
    }
    recentPlace = at;
  }

  /// Turns the visible piece at `place` into markers.
  void delete(int place) {
    // It may join the piece before.
    changing(place - 1);
    Leaf leaf = leaf(place);
    int slot = slot(place);
    long piece = leaf.pieces[slot];
    leaf.pieces[slot] = Piece.of(Piece.first(piece), Piece.length(piece), true);
    addVisible(leaf, -Piece.length(piece));
    joinWithNext(leaf, slot);
    joinWithNext(leaf, slot - 1);
  }

  /// Adds a piece at the end of a new tree, which is of no other use until `finishAppending`.
  void append(long piece, int rightDepth, int leftDepth) {
    Leaf leaf = lastLeaf;
    length += Piece.visible(piece);
    if (isContinuedBy(leaf, leaf.size - 1, piece, rightDepth, leftDepth)) {
      leaf.pieces[leaf.size - 1] = joined(leaf.pieces[leaf.size - 1], piece);
      return;
    }
    if (leaf.size == APPENDED_LEAF_SLOTS) {
      leaf = newLeafAfter(leaf);
    }
    if (leaf.size == leaf.pieces.length) {
      leaf.take(leaf, 0, LEAF_SLOTS);
    }
    leaf.set(leaf.size++, piece, rightDepth, leftDepth);
  }

  /// Builds the index and the branches over the appended leaves, whose pieces are those of `logs`.
  void finishAppending(AuthorLogs logs) {
    LeafIndex.Filling filling = index.new Filling(logs);
    for (int place = next(0); place != NOWHERE; place = next(place)) {
      filling.mark(Piece.first(piece(place)));
    }
    filling.makeBlocks();
    for (int place = next(0); place != NOWHERE; place = next(place)) {
      filling.put(Piece.first(piece(place)), leaf(place).number);
    }
    Node[] level = Arrays.copyOf(leaves, leafCount, Node[].class);
    while (level.length > 1) {
      var above = new Branch[Math.ceilDiv(level.length, APPENDED_BRANCH_SLOTS)];
      Arrays.setAll(above, _ -> new Branch());
      for (int i = 0; i < level.length; i++) {
        Branch branch = above[i / APPENDED_BRANCH_SLOTS];
        setChild(branch, branch.size++, level[i]);
      }
      level = above;
    }
    top = level[0];
  }

  /// Checks every summary, link and index entry against the pieces. O(pieces).
  void checkInvariants() {
    checkNode(top);
    checkState(top.visibleBefore(top.size) == length, "the length is wrong");
    int before = NOWHERE;
    for (int place = 0; place != NOWHERE; before = place, place = next(place)) {
      checkState(previous(place) == before, "the leaves are not linked both ways");
      long piece = piece(place);
      if (place != 0) {
        int leaf = leaf(place).number;
        checkState(index.leafOf(Piece.first(piece)) == leaf, "the index misses a piece's start");
        checkState(index.leafOf(Piece.last(piece)) == leaf, "the index misses a piece's end");
      }
    }
    checkState(leaf(before) == lastLeaf, "the last leaf is wrong");
  }

  private static void checkNode(Node node) {
    if (node instanceof Branch branch) {
      for (int slot = 0; slot < branch.size; slot++) {
        Node child = branch.children[slot];
        checkState(child.parent == branch && child.slot == slot, "a child is misfiled");
        checkState(branch.visible[slot] == child.visibleBefore(child.size), "a length is wrong");
        checkState(branch.depths[2 * slot + RIGHT] == least(child, RIGHT), "a depth is wrong");
        checkState(branch.depths[2 * slot + LEFT] == least(child, LEFT), "a depth is wrong");
        checkNode(child);
      }
    }
  }

  /// Puts the cursor at the start of the leaf that holds `position`.
  private void descendTo(int position) {
    Node node = top;
    int start = 0;
    while (node instanceof Branch branch) {
      int slot = 0;
      for (; position - start >= branch.visible[slot]; slot++) {
        start += branch.visible[slot];
      }
      node = branch.children[slot];
    }
    cursor = place((Leaf) node, 0);
    cursorPosition = start;
  }

  /// Moves the cursor on to the piece that holds `position`, if that is in the same leaf.
  private boolean advanceCursor(int position) {
    Leaf leaf = leaf(cursor);
    for (int slot = slot(cursor), start = cursorPosition; slot < leaf.size; slot++) {
      int end = start + Piece.visible(leaf.pieces[slot]);
      if (position < end) {
        cursor = place(leaf, slot);
        cursorPosition = start;
        return true;
      }
      start = end;
    }
    return false;
  }

  /// Must be told of each piece that is about to change or get a new neighbour after it.
  private void changing(int place) {
    if (place < cursor || place >>> SLOT_BITS != cursor >>> SLOT_BITS) {
      cursor = NOWHERE;
    }
  }

  private void addVisible(Leaf leaf, int change) {
    length += change;
    for (Node node = leaf; node.parent != null; node = node.parent) {
      node.parent.visible[node.slot] += change;
    }
  }

  private static void lowerDepths(Leaf leaf, int rightDepth, int leftDepth) {
    for (Node node = leaf; node.parent != null; node = node.parent) {
      int[] least = node.parent.depths;
      int at = 2 * node.slot;
      if (least[at + RIGHT] <= rightDepth && least[at + LEFT] <= leftDepth) {
        return;
      }
      least[at + RIGHT] = Math.min(least[at + RIGHT], rightDepth);
      least[at + LEFT] = Math.min(least[at + LEFT], leftDepth);
    }
  }

  /// A neighbour that is one right edge deeper and no left edge deeper is a right child.
  private static boolean isContinuedBy(
      Leaf leaf, int slot, long following, int rightDepth, int leftDepth) {
    long piece = leaf.pieces[slot];
    return Piece.last(piece) + 1 == Piece.first(following)
        && Piece.offset(Piece.first(following)) != 0
        && Piece.isDeleted(piece) == Piece.isDeleted(following)
        && leaf.depths[2 * slot + RIGHT] + Piece.length(piece) == rightDepth
        && leaf.depths[2 * slot + LEFT] == leftDepth;
  }

  private static long joined(long piece, long following) {
    int together = Piece.length(piece) + Piece.length(following);
    return Piece.of(Piece.first(piece), together, Piece.isDeleted(piece));
  }

  private void joinWithNext(Leaf leaf, int slot) {
    int next = slot + 1;
    if (slot < 0 || next == leaf.size) {
      return;
    }
    long following = leaf.pieces[next];
    int[] depths = leaf.depths;
    if (isContinuedBy(leaf, slot, following, depths[2 * next + RIGHT], depths[2 * next + LEFT])) {
      leaf.pieces[slot] = joined(leaf.pieces[slot], following);
      index.remove(Piece.first(following));
      int moved = --leaf.size - next;
      System.arraycopy(leaf.pieces, next + 1, leaf.pieces, next, moved);
      System.arraycopy(depths, 2 * next + 2, depths, 2 * next, 2 * moved);
    }
  }

  private static void insert(Leaf leaf, int slot, long piece, int rightDepth, int leftDepth) {
    if (leaf.size == leaf.pieces.length) {
      leaf.take(leaf, 0, leaf.size + LEAF_GROWTH);
    }
    int moved = leaf.size++ - slot;
    System.arraycopy(leaf.pieces, slot, leaf.pieces, slot + 1, moved);
    System.arraycopy(leaf.depths, 2 * slot, leaf.depths, 2 * slot + 2, 2 * moved);
    leaf.set(slot, piece, rightDepth, leftDepth);
  }

  /// Splits the leaf of `place` if it is full, and returns where that piece is now.
  private int withRoom(int place) {
    Leaf leaf = leaf(place);
    if (leaf.size < LEAF_SLOTS) {
      return place;
    }
    cursor = NOWHERE;
    int half = LEAF_SLOTS / 2;
    Leaf right = newLeafAfter(leaf);
    right.take(leaf, half, half + LEAF_GROWTH);
    leaf.take(leaf, 0, half + LEAF_GROWTH);
    right.size = half;
    leaf.size = half;
    for (int slot = 0; slot < half; slot++) {
      index.move(Piece.first(right.pieces[slot]), right.number);
    }
    adopt(leaf, right);
    return slot(place) < half ? place : place(right, slot(place) - half);
  }

  private Leaf newLeafAfter(Leaf leaf) {
    var added = new Leaf(leafCount);
    if (leafCount == leaves.length) {
      leaves = Arrays.copyOf(leaves, 2 * leafCount);
    }
    leaves[leafCount++] = added;
    added.previous = leaf;
    added.next = leaf.next;
    if (leaf.next == null) {
      lastLeaf = added;
    } else {
      leaf.next.previous = added;
    }
    leaf.next = added;
    return added;
  }

  /// Files `right`, which has just been split from `left`, after it.
  private void adopt(Node left, Node right) {
    Branch parent = left.parent;
    if (parent == null) {
      parent = new Branch();
      parent.size = 1;
      top = parent;
    }
    for (int slot = parent.size++; slot > left.slot + 1; slot--) {
      moveChild(parent, slot - 1, parent, slot);
    }
    setChild(parent, left.slot, left);
    setChild(parent, left.slot + 1, right);
    if (parent.size == BRANCH_SLOTS) {
      var sibling = new Branch();
      parent.size = BRANCH_SLOTS / 2;
      for (; sibling.size < BRANCH_SLOTS / 2; sibling.size++) {
        moveChild(parent, parent.size + sibling.size, sibling, sibling.size);
      }
      adopt(parent, sibling);
    }
  }

  private static void setChild(Branch branch, int slot, Node child) {
    link(branch, slot, child);
    branch.visible[slot] = child.visibleBefore(child.size);
    branch.depths[2 * slot + RIGHT] = least(child, RIGHT);
    branch.depths[2 * slot + LEFT] = least(child, LEFT);
  }

  private static void moveChild(Branch from, int fromSlot, Branch to, int toSlot) {
    link(to, toSlot, from.children[fromSlot]);
    to.visible[toSlot] = from.visible[fromSlot];
    System.arraycopy(from.depths, 2 * fromSlot, to.depths, 2 * toSlot, 2);
  }

  private static void link(Branch branch, int slot, Node child) {
    branch.children[slot] = child;
    child.parent = branch;
    child.slot = slot;
  }

  private static int least(Node node, int side) {
    int least = Integer.MAX_VALUE;
    for (int slot = 0; slot < node.size; slot++) {
      least = Math.min(least, node.depths[2 * slot + side]);
    }
    return least;
  }

  private static int scanOn(Node node, int from, int rightDepth) {
    int slot = from;
    while (slot < node.size && node.depths[2 * slot + RIGHT] > rightDepth) {
      slot++;
    }
    return slot;
  }

  private static int scanBack(Node node, int from, int side, int bound) {
    int slot = from;
    while (slot >= 0 && node.depths[2 * slot + side] > bound) {
      slot--;
    }
    return slot;
  }

  private Leaf leaf(int place) {
    return leaves[place >>> SLOT_BITS];
  }

  private static int slot(int place) {
    return place & (LEAF_SLOTS - 1);
  }

  private static int place(Leaf leaf, int slot) {
    return (leaf.number << SLOT_BITS) | slot;
  }
}
