package org.quillhouse.text.order;

import static org.quillhouse.text.edit.Preconditions.checkState;
import static org.quillhouse.text.order.TreeNodes.NONE;
import static org.quillhouse.text.order.TreeNodes.SLOTS;
import static org.quillhouse.text.order.TreeNodes.high;
import static org.quillhouse.text.order.TreeNodes.node;
import static org.quillhouse.text.order.TreeNodes.pair;
import static org.quillhouse.text.order.TreeNodes.place;
import static org.quillhouse.text.order.TreeNodes.slot;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Piece;

/// All of a story's [Piece]s, tombstones included, in the order of the text: a B+ tree of
/// [TreeNodes].
///
/// Each piece carries two *depths*: the numbers of right and of left edges between the root of the
/// Fugue tree and its first character. Along a piece the first rises by one and the second stays.
/// For each child, a branch keeps the visible length and the least of each depth. So finding a
/// position, a character, or the nearest piece no deeper than a bound are all O(log pieces), and
/// that last search is how [TextOrder] steps over a whole subtree.
///
/// A piece is addressed by its *place*, an int made of a leaf's number and a slot. Places last only
/// until the next change. Nothing is ever removed, so nodes split and never merge.
///
/// The three [Section]s follow each other, each after a tombstone that stands for its root, and
/// positions run on from one into the next. The body is first, so its positions need no offset.
public final class PieceTree {
  static final int NOWHERE = -1;

  /// The two depths.
  static final int RIGHT = 0;

  static final int LEFT = 1;

  /// A tree that is built at once leaves some room, so that the first edits split nothing.
  private static final int APPENDED_SLOTS = SLOTS * 7 / 8;

  private final TreeNodes nodes = new TreeNodes();
  private final LeafIndex index = new LeafIndex();
  private int lastLeaf = nodes.add(true);
  private int top = lastLeaf;

  /// The visible characters of each section, by its number.
  private final int[] lengths = new int[Section.COUNT];

  /// Typing stays in one spot, so a search by key first tries the last piece found.
  private int recentPlace;

  /// A search by position starts from its last answer too, until anything before that may have
  /// moved.
  private int cursor = NOWHERE;

  private int cursorPosition;

  private PieceTree() {}

  static PieceTree empty() {
    var tree = new PieceTree();
    for (Section section : Section.values()) {
      tree.nodes.append(section.number(), Piece.ofRoot(section), pair(section.rootDepth(), 0));
    }
    return tree;
  }

  /// The whole of `logs` in order, in O(spans).
  static PieceTree of(AuthorLogs logs) {
    var tree = new PieceTree();
    TreeRanking.visit(logs, new Tombstones(logs), tree.new Placing(logs));
    tree.buildBranches();
    return tree;
  }

  /// The number of visible characters in `section`.
  public int length(Section section) {
    return lengths[section.number()];
  }

  /// The position at which `section` begins.
  public int start(Section section) {
    int position = 0;
    for (int number = 0; number < section.number(); number++) {
      position += lengths[number];
    }
    return position;
  }

  Section section(int place) {
    return Section.atDepth(depth(place, LEFT));
  }

  public long piece(int place) {
    return nodes.item(place);
  }

  /// The `RIGHT` or `LEFT` depth of the piece's first character.
  int depth(int place, int side) {
    return TreeNodes.depth(nodes.depths(place), side);
  }

  int next(int place) {
    if (slot(place) + 1 < nodes.size(node(place))) {
      return place + 1;
    }
    int after = nodes.next(node(place));
    return after == NONE ? NOWHERE : place(after, 0);
  }

  /// The first visible piece after `place`, of which there must be one. O(1) as a rule, and O(log
  /// pieces) across any number of tombstones.
  public int nextVisible(int place) {
    int at = next(place);
    for (int steps = 0; Piece.isDeleted(piece(at)); steps++) {
      at = steps < SLOTS ? next(at) : find(keyAt(positionOf(at)));
    }
    return at;
  }

  int previous(int place) {
    if (slot(place) > 0) {
      return place - 1;
    }
    int before = nodes.previous(node(place));
    return before == NONE ? NOWHERE : lastIn(before);
  }

  /// The numbers of the leaves. The first in the text is 0.
  BitSet leaves() {
    var leaves = new BitSet();
    for (int node = 0; node < nodes.count(); node++) {
      leaves.set(node, nodes.isLeaf(node));
    }
    return leaves;
  }

  int leafAfter(int leaf) {
    return nodes.next(leaf);
  }

  /// Visits those of a leaf's pieces that are in the body, tombstones too.
  void forEachInBody(int leaf, LongConsumer visitor) {
    int last = lastIn(leaf);
    while (node(last) == leaf && section(last) != Section.BODY) {
      last--;
    }
    for (int place = Math.max(1, place(leaf, 0)); place <= last; place++) {
      visitor.accept(piece(place));
    }
  }

  /// Adds the leaves that hold the keys from `from` up to `to`.
  void addLeavesOf(long from, long to, BitSet leaves) {
    for (long key = from; key < to; key = Piece.last(piece(find(key))) + 1) {
      leaves.set(node(find(key)));
    }
  }

  /// How many of the `count` characters from the key `first` on are visible.
  int countVisible(long first, int count) {
    int visible = 0;
    for (long key = first, end; key < first + count; key = end) {
      long piece = piece(find(key));
      end = Math.min(first + count, Piece.last(piece) + 1);
      visible += Piece.isDeleted(piece) ? 0 : (int) (end - key);
    }
    return visible;
  }

  /// Visits the body's pieces on both sides of `position`, tombstones too, nearest first. Each way
  /// it stops after `reach` visible characters or `mostPieces`.
  public void forEachNear(int position, int reach, int mostPieces, LongConsumer visitor) {
    int left = position == 0 ? 0 : find(keyAt(position - 1));
    for (boolean isForward : new boolean[] {false, true}) {
      int at = isForward ? next(left) : left;
      for (int pieces = 0, width = 0; pieces < mostPieces && width <= reach; pieces++) {
        long piece = piece(at);
        if (Piece.isRoot(Piece.first(piece))) {
          break;
        }
        visitor.accept(piece);
        // The first piece may lie almost wholly on the other side.
        width += pieces == 0 ? 0 : Piece.visible(piece);
        at = isForward ? next(at) : previous(at);
      }
    }
  }

  /// The place of the piece that holds `key`, which must be here.
  public int find(long key) {
    if (slot(recentPlace) < nodes.size(node(recentPlace))
        && Piece.contains(piece(recentPlace), key)) {
      return recentPlace;
    }
    recentPlace = Piece.isRoot(key) ? findRoot(key) : nodes.find(index.leafOf(key), key);
    return recentPlace;
  }

  /// Roots are not in the index. They are the only pieces with a right depth of zero.
  private int findRoot(long key) {
    int place = 0;
    while (Piece.first(piece(place)) != key) {
      place = next(lastDeeperThan(place, 0));
    }
    return place;
  }

  /// The key of the visible character at `position`.
  public long keyAt(int position) {
    if (cursor == NOWHERE || position < cursorPosition || !advanceCursor(position)) {
      descendTo(position);
      advanceCursor(position);
    }
    recentPlace = cursor;
    return Piece.first(piece(cursor)) + (position - cursorPosition);
  }

  /// How many visible characters come before the piece at `place`.
  int positionOf(int place) {
    int position = 0;
    for (int at = place; at != NONE; at = nodes.above(node(at))) {
      position += nodes.visibleBefore(node(at), slot(at));
    }
    return position;
  }

  /// The last piece of those from `place` on that, after the first, lie deeper than `rightDepth`.
  int lastDeeperThan(int place, int rightDepth) {
    int node = node(place);
    int slot = nodes.scanOn(node, slot(place) + 1, rightDepth);
    while (slot == NONE) {
      int above = nodes.above(node);
      if (above == NONE) {
        return lastIn(lastLeaf);
      }
      node = node(above);
      slot = nodes.scanOn(node, slot(above) + 1, rightDepth);
    }
    while (!nodes.isLeaf(node)) {
      node = child(place(node, slot));
      slot = nodes.scanOn(node, 0, rightDepth);
    }
    return previous(place(node, slot));
  }

  /// The nearest piece at or before `place` whose depth on `side` is at most `bound`. There is
  /// always one, since no piece of a section is less deep than its root.
  int backTo(int place, int side, int bound) {
    int node = node(place);
    int slot = nodes.scanBack(node, slot(place), side, bound);
    while (slot == NONE) {
      int above = nodes.above(node);
      node = node(above);
      slot = nodes.scanBack(node, slot(above) - 1, side, bound);
    }
    while (!nodes.isLeaf(node)) {
      node = child(place(node, slot));
      slot = nodes.scanBack(node, nodes.size(node) - 1, side, bound);
    }
    return place(node, slot);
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
    nodes.setItem(at, Piece.of(Piece.first(piece), kept, Piece.isDeleted(piece)));
    nodes.insert(at + 1, rest, nodes.depths(at) + kept);
    index.add(key + 1, node(at));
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
      long depths = pair(leftDepth, rightDepth + done);
      if (!join(at, piece, depths)) {
        at = withRoom(at) + 1;
        nodes.insert(at, piece, depths);
        index.add(key, node(at));
        lowerDepths(node(at), depths);
      }
      addVisible(at, part);
      done += part;
    }
    recentPlace = at;
  }

  /// Turns the visible piece at `place` into tombstones.
  void delete(int place) {
    // It may join the piece before, if that is in the same leaf.
    changing(slot(place) == 0 ? place : place - 1);
    long piece = piece(place);
    nodes.setItem(place, Piece.of(Piece.first(piece), Piece.length(piece), true));
    addVisible(place, -Piece.length(piece));
    if (slot(place) + 1 < nodes.size(node(place))) {
      joinToPrevious(place + 1);
    }
    if (slot(place) > 0) {
      joinToPrevious(place);
    }
  }

  /// Brings into the cache what finding the first `count` of `keys` and their positions will read.
  /// No read in a pass depends on another, so the processor waits for many at once. It overwrites
  /// `keys`.
  void prefetch(long[] keys, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += index.touch(keys[i]);
    }
    for (int i = 0; i < count; i++) {
      keys[i] = index.leafOf(keys[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += nodes.touch((int) keys[i]);
    }
    for (int i = 0; i < count && !nodes.isLeaf(top); i++) {
      sum += nodes.touch(node(nodes.above((int) keys[i])));
    }
    // Or the compiler would drop the reads.
    keys[0] = sum;
  }

  /// Checks every summary, pointer and index entry against the pieces. O(pieces).
  public void checkInvariants() {
    checkNode(top);
    var visible = new int[Section.COUNT];
    int before = NOWHERE;
    for (int place = 0; place != NOWHERE; before = place, place = next(place)) {
      checkState(previous(place) == before, "the leaves are not linked both ways");
      long piece = piece(place);
      visible[section(place).number()] += Piece.visible(piece);
      if (!Piece.isRoot(Piece.first(piece))) {
        int leaf = node(place);
        checkState(index.leafOf(Piece.first(piece)) == leaf, "the index misses a piece's start");
        checkState(index.leafOf(Piece.last(piece)) == leaf, "the index misses a piece's end");
      }
    }
    checkState(Arrays.equals(visible, lengths), "a section's length is wrong");
    checkState(node(before) == lastLeaf, "the last leaf is wrong");
  }

  private void checkNode(int node) {
    for (int place = place(node, 0); !nodes.isLeaf(node) && place <= lastIn(node); place++) {
      int child = child(place);
      checkState(nodes.above(child) == place, "a child is misfiled");
      checkState(nodes.item(place) == summary(child), "a length is wrong");
      checkState(nodes.depths(place) == nodes.leastDepths(child), "a depth is wrong");
      checkNode(child);
    }
  }

  /// Fills the leaves of a new tree, and its index.
  private final class Placing implements TreeRanking.Visitor {
    private final LeafIndex.Filling entries;

    Placing(AuthorLogs logs) {
      entries = index.new Filling(logs);
    }

    @Override
    public void note(long piece) {
      entries.mark(Piece.first(piece));
    }

    @Override
    public void begin(int count) {
      entries.makeLists();
      int rest = count;
      for (; rest > APPENDED_SLOTS; rest -= APPENDED_SLOTS) {
        nodes.addSlots(lastLeaf, APPENDED_SLOTS);
        newLeafAfter(lastLeaf);
      }
      nodes.addSlots(lastLeaf, rest);
    }

    @Override
    public void place(int rank, long piece, long depths) {
      int leaf = rank / APPENDED_SLOTS;
      int place = TreeNodes.place(leaf, rank % APPENDED_SLOTS);
      nodes.setItem(place, piece);
      nodes.setDepths(place, depths);
      lengths[Section.atDepth(high(depths)).number()] += Piece.visible(piece);
      if (!Piece.isRoot(Piece.first(piece))) {
        entries.put(Piece.first(piece), leaf);
      }
    }
  }

  /// Each level is a range of numbers, after that of the level below.
  private void buildBranches() {
    for (int from = 0, to = nodes.count(); to - from > 1; from = to, to = nodes.count()) {
      for (int child = from; child < to; child++) {
        int slot = (child - from) % APPENDED_SLOTS;
        top = slot == 0 ? nodes.add(false) : top;
        insertChild(place(top, slot), child);
      }
    }
  }

  /// Puts the cursor at the start of the leaf that holds `position`.
  private void descendTo(int position) {
    int node = top;
    int start = 0;
    while (!nodes.isLeaf(node)) {
      int place = place(node, 0);
      for (; position - start >= (int) nodes.item(place); place++) {
        start += (int) nodes.item(place);
      }
      node = child(place);
    }
    cursor = place(node, 0);
    cursorPosition = start;
  }

  /// Moves the cursor on to the piece that holds `position`, if that is in the same leaf.
  private boolean advanceCursor(int position) {
    int start = cursorPosition;
    for (int place = cursor, last = lastIn(node(cursor)); place <= last; place++) {
      int end = start + Piece.visible(piece(place));
      if (position < end) {
        cursor = place;
        cursorPosition = start;
        return true;
      }
      start = end;
    }
    return false;
  }

  /// Must be told of each piece that is about to change or get a new neighbour after it.
  private void changing(int place) {
    if (place < cursor || node(place) != node(cursor)) {
      cursor = NOWHERE;
    }
  }

  private void addVisible(int place, int change) {
    lengths[section(place).number()] += change;
    for (int at = nodes.above(node(place)); at != NONE; at = nodes.above(node(at))) {
      nodes.setItem(at, nodes.item(at) + change);
    }
  }

  private void lowerDepths(int leaf, long depths) {
    for (int at = nodes.above(leaf); at != NONE; at = nodes.above(node(at))) {
      long least = TreeNodes.least(nodes.depths(at), depths);
      if (least == nodes.depths(at)) {
        return;
      }
      nodes.setDepths(at, least);
    }
  }

  /// Lengthens the piece at `place` by `following` if that continues it, and says whether it did.
  private boolean join(int place, long following, long depths) {
    boolean continues = continues(piece(place), nodes.depths(place), following, depths);
    if (continues) {
      nodes.setItem(place, Piece.joined(piece(place), following));
    }
    return continues;
  }

  /// A neighbour that is one right edge deeper and no left edge deeper is a right child.
  private static boolean continues(long piece, long depths, long following, long itsDepths) {
    return Piece.last(piece) + 1 == Piece.first(following)
        && Piece.offset(Piece.first(following)) != 0
        && Piece.isDeleted(piece) == Piece.isDeleted(following)
        && depths + Piece.length(piece) == itsDepths;
  }

  private void joinToPrevious(int place) {
    if (join(place - 1, piece(place), nodes.depths(place))) {
      index.remove(Piece.first(piece(place)));
      nodes.remove(place);
    }
  }

  /// Splits the node of `place` if it is full, and returns where that slot is now.
  private int withRoom(int place) {
    return nodes.size(node(place)) < SLOTS ? place : split(place);
  }

  private int split(int place) {
    cursor = NOWHERE;
    int left = node(place);
    int half = SLOTS / 2;
    if (left == top) {
      top = nodes.add(false);
      insertChild(place(top, 0), left);
    }
    int above = withRoom(nodes.above(left));
    boolean isLeaf = nodes.isLeaf(left);
    int right = isLeaf ? newLeafAfter(left) : nodes.add(false);
    nodes.moveRest(place(left, half), right);
    if (isLeaf) {
      for (int moved = place(right, 0), last = lastIn(right); moved <= last; moved++) {
        long key = Piece.first(piece(moved));
        if (!Piece.isRoot(key)) {
          index.move(key, right);
        }
      }
    } else {
      refile(place(right, 0));
    }
    nodes.setItem(above, summary(left));
    nodes.setDepths(above, nodes.leastDepths(left));
    insertChild(above + 1, right);
    return slot(place) < half ? place : place(right, slot(place) - half);
  }

  private int newLeafAfter(int leaf) {
    int added = nodes.add(true);
    int next = nodes.next(leaf);
    nodes.setNeighbours(added, leaf, next);
    nodes.setNeighbours(leaf, nodes.previous(leaf), added);
    if (next == NONE) {
      lastLeaf = added;
    } else {
      nodes.setNeighbours(next, added, nodes.next(next));
    }
    return added;
  }

  private void insertChild(int place, int child) {
    nodes.insert(place, summary(child), nodes.leastDepths(child));
    refile(place);
  }

  /// Tells a branch's children from `place` on where they now are.
  private void refile(int place) {
    for (int at = place, last = lastIn(node(place)); at <= last; at++) {
      nodes.setAbove(child(at), at);
    }
  }

  /// The item that stands for `node` in its parent.
  private long summary(int node) {
    return pair(node, nodes.visibleBefore(node, nodes.size(node)));
  }

  private int child(int place) {
    return high(nodes.item(place));
  }

  private int lastIn(int node) {
    return place(node, nodes.size(node) - 1);
  }
}
