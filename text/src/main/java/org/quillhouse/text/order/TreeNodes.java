package org.quillhouse.text.order;

import java.util.Arrays;
import org.quillhouse.text.history.Piece;

/// The leaves and branches of a [PieceTree], as stretches of a few large arrays.
///
/// A laptop touches a big story here and there, so nearly every read misses the cache. A node that
/// is a number is one miss away, where an object with arrays was four, and leaves the collector
/// nothing to trace or copy.
///
/// A node is a row of slots, each an *item* and two depths. A leaf's items are [Piece]s. A branch's
/// items pack a child's number and its visible length. A slot is addressed by its *place*, which
/// packs its node's number and its own. In each pair, the first is in the high bits.
final class TreeNodes {
  static final int NONE = -1;

  private static final int SLOT_BITS = 5;
  private static final int HALF_WORDS = 1 << SLOT_BITS;
  static final int SLOTS = HALF_WORDS - 1;

  // A node's words: its own place in its parent above its kind and size; the items; its
  // neighbours; the depths.
  private static final int HEAD = 0;
  private static final int ITEMS = 1;
  private static final int NEIGHBOURS = HALF_WORDS;
  private static final int DEPTHS = HALF_WORDS + 1;
  private static final int WORDS = 2 * HALF_WORDS;
  private static final int BRANCH_BIT = HALF_WORDS;

  private static final int WORDS_A_CACHE_LINE = 8;
  private static final int SLAB_BITS = 6;
  private static final int SLAB_NODES = 1 << SLAB_BITS;

  /// Only the first is ever short, so that a short story stays small.
  private long[][] slabs = {new long[WORDS]};

  private int count;

  static int place(int node, int slot) {
    return (node << SLOT_BITS) | slot;
  }

  static int node(int place) {
    return place >>> SLOT_BITS;
  }

  static int slot(int place) {
    return place & (HALF_WORDS - 1);
  }

  static long pair(int high, int low) {
    return ((long) high << 32) | (low & 0xFFFFFFFFL);
  }

  static int high(long pair) {
    return (int) (pair >> 32);
  }

  int count() {
    return count;
  }

  /// A new node, empty and alone. Nodes are numbered from 0.
  int add(boolean leaf) {
    int node = count++;
    int number = node >>> SLAB_BITS;
    if (number == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * number);
    }
    if (number > 0 && start(node) == 0) {
      slabs[number] = new long[SLAB_NODES * WORDS];
    } else if (start(node) == slabs[number].length) {
      slabs[number] = Arrays.copyOf(slabs[number], 2 * start(node));
    }
    slab(node)[start(node) + HEAD] = pair(NONE, leaf ? 0 : BRANCH_BIT);
    setNeighbours(node, NONE, NONE);
    return node;
  }

  boolean isLeaf(int node) {
    return (head(node) & BRANCH_BIT) == 0;
  }

  int size(int node) {
    return (int) head(node) & SLOTS;
  }

  /// The place of the item that stands for `node` in its parent, if it has one.
  int above(int node) {
    return high(head(node));
  }

  void setAbove(int node, int place) {
    slab(node)[start(node) + HEAD] = pair(place, (int) head(node));
  }

  int previous(int leaf) {
    return high(slab(leaf)[start(leaf) + NEIGHBOURS]);
  }

  int next(int leaf) {
    return (int) slab(leaf)[start(leaf) + NEIGHBOURS];
  }

  void setNeighbours(int leaf, int previous, int next) {
    slab(leaf)[start(leaf) + NEIGHBOURS] = pair(previous, next);
  }

  long item(int place) {
    return slab(node(place))[offset(place) + ITEMS];
  }

  void setItem(int place, long item) {
    slab(node(place))[offset(place) + ITEMS] = item;
  }

  /// The left depth in the high half, and the right depth in the low half.
  long depths(int place) {
    return slab(node(place))[offset(place) + DEPTHS];
  }

  void setDepths(int place, long depths) {
    slab(node(place))[offset(place) + DEPTHS] = depths;
  }

  /// Moves the slots from `place` on one up, to make room. The node must not be full.
  void insert(int place, long item, long depths) {
    int node = node(place);
    long[] slab = slab(node);
    int at = offset(place);
    int moved = size(node) - slot(place);
    System.arraycopy(slab, at + ITEMS, slab, at + ITEMS + 1, moved);
    System.arraycopy(slab, at + DEPTHS, slab, at + DEPTHS + 1, moved);
    append(place, item, depths);
  }

  /// Counts one more slot, and fills `place`, which must be free.
  void append(int place, long item, long depths) {
    long[] slab = slab(node(place));
    slab[offset(place) + ITEMS] = item;
    slab[offset(place) + DEPTHS] = depths;
    slab[start(node(place)) + HEAD]++;
  }

  /// Counts more slots, which the caller must fill.
  void addSlots(int node, int count) {
    slab(node)[start(node) + HEAD] += count;
  }

  void remove(int place) {
    int node = node(place);
    long[] slab = slab(node);
    int at = offset(place);
    int moved = size(node) - slot(place) - 1;
    System.arraycopy(slab, at + ITEMS + 1, slab, at + ITEMS, moved);
    System.arraycopy(slab, at + DEPTHS + 1, slab, at + DEPTHS, moved);
    slab[start(node) + HEAD]--;
  }

  /// Moves the slots from `place` on into `empty`.
  void moveRest(int place, int empty) {
    int node = node(place);
    int moved = size(node) - slot(place);
    System.arraycopy(slab(node), offset(place) + ITEMS, slab(empty), start(empty) + ITEMS, moved);
    System.arraycopy(slab(node), offset(place) + DEPTHS, slab(empty), start(empty) + DEPTHS, moved);
    slab(node)[start(node) + HEAD] -= moved;
    slab(empty)[start(empty) + HEAD] += moved;
  }

  /// The place of the piece in `leaf` that holds `key`, which must be there.
  int find(int leaf, long key) {
    long[] slab = slab(leaf);
    int items = start(leaf) + ITEMS;
    int slot = 0;
    while (!Piece.contains(slab[items + slot], key)) {
      slot++;
    }
    return place(leaf, slot);
  }

  /// The visible length of the node's slots before `end`.
  int visibleBefore(int node, int end) {
    long[] slab = slab(node);
    int items = start(node) + ITEMS;
    boolean leaf = isLeaf(node);
    int sum = 0;
    for (int i = items; i < items + end; i++) {
      sum += leaf ? Piece.visible(slab[i]) : (int) slab[i];
    }
    return sum;
  }

  /// The least of each depth in the node.
  long leastDepths(int node) {
    long[] slab = slab(node);
    int depths = start(node) + DEPTHS;
    long least = slab[depths];
    for (int i = depths + size(node) - 1; i > depths; i--) {
      least = least(least, slab[i]);
    }
    return least;
  }

  static long least(long depths, long others) {
    return pair(Math.min(high(depths), high(others)), Math.min((int) depths, (int) others));
  }

  static int depth(long depths, int side) {
    return (int) (depths >>> (32 * side));
  }

  /// The first slot from `from` on whose right depth is at most `bound`, or `NONE`.
  int scanOn(int node, int from, int bound) {
    long[] slab = slab(node);
    int depths = start(node) + DEPTHS;
    for (int slot = from, size = size(node); slot < size; slot++) {
      if ((int) slab[depths + slot] <= bound) {
        return slot;
      }
    }
    return NONE;
  }

  /// The last slot up to `from` whose depth on `side` is at most `bound`, or `NONE`.
  int scanBack(int node, int from, int side, int bound) {
    long[] slab = slab(node);
    int depths = start(node) + DEPTHS;
    int slot = from;
    while (slot >= 0 && depth(slab[depths + slot], side) > bound) {
      slot--;
    }
    return slot;
  }

  /// Reads a word from each cache line of the node. The result means nothing.
  long touch(int node) {
    long[] slab = slab(node);
    int start = start(node);
    long sum = slab[start + WORDS - 1];
    for (int word = 0; word < WORDS; word += WORDS_A_CACHE_LINE) {
      sum += slab[start + word];
    }
    return sum;
  }

  private long head(int node) {
    return slab(node)[start(node) + HEAD];
  }

  private long[] slab(int node) {
    return slabs[node >>> SLAB_BITS];
  }

  private static int start(int node) {
    return (node & (SLAB_NODES - 1)) * WORDS;
  }

  private static int offset(int place) {
    return start(node(place)) + slot(place);
  }
}
