package org.quillhouse.text.order;

import java.util.Arrays;
import org.quillhouse.text.history.Piece;

/// The runs that others are typing now, whose latest keystrokes are not yet in the [PieceTree].
///
/// A watcher must be told where each keystroke went, and asking the tree costs a dozen cache
/// misses. But a keystroke that continues a run goes straight after the one before (R2), so it is
/// enough to know where each open run stands. One pass over two short arrays then gives a position,
/// and the tree gets the run in one piece when somebody needs it there.
///
/// A run hangs from its *anchor*: its last character that is in the tree, which must be visible.
/// Authors are indexes, and each has at most one open run, which ends with its latest step.
final class PendingRuns {
  /// Beyond this many, a pass would cost more than the tree, so further runs go straight there. An
  /// idle run needs no eviction: it keeps 16 bytes, and any read of the text closes every run.
  private static final int MAX_RUNS = 1024;

  /// For each author, its slot plus one, or zero.
  private int[] slots = {};

  private long[] anchors = {};

  /// How many visible characters the tree has, up to and including the anchor.
  private int[] ends = {};

  private int[] lengths = {};
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  boolean isOpen(int author) {
    return author < slots.length && slots[author] > 0;
  }

  /// The author of some open run.
  int anyAuthor() {
    return Piece.author(anchors[size - 1]);
  }

  long anchor(int author) {
    return anchors[slots[author] - 1];
  }

  /// Opens an empty run after `anchor`, which ends at `end` in the tree, unless too many are open.
  void open(long anchor, int end) {
    if (size == MAX_RUNS) {
      return;
    }
    int author = Piece.author(anchor);
    if (author >= slots.length) {
      slots = Arrays.copyOf(slots, 2 * author + 1);
    }
    if (size == ends.length) {
      anchors = Arrays.copyOf(anchors, 2 * size + 1);
      ends = Arrays.copyOf(ends, anchors.length);
      lengths = Arrays.copyOf(lengths, anchors.length);
    }
    anchors[size] = anchor;
    ends[size] = end;
    lengths[size] = 0;
    slots[author] = ++size;
  }

  /// Adds `count` characters to a run, and returns the position of the first in the text.
  int extend(int author, int count) {
    int slot = slots[author] - 1;
    int position = inText(ends[slot]);
    lengths[slot] += count;
    return position;
  }

  /// Forgets a run, and returns how many characters the caller must now put after its anchor.
  int close(int author) {
    int slot = slots[author] - 1;
    int length = lengths[slot];
    if (length > 0) {
      shift(ends[slot], length);
    }
    size--;
    anchors[slot] = anchors[size];
    ends[slot] = ends[size];
    lengths[slot] = lengths[size];
    slots[Piece.author(anchors[slot])] = slot + 1;
    slots[author] = 0;
    return length;
  }

  /// The tree has gained or lost characters at `position`, none of them an anchor.
  void shift(int position, int change) {
    for (int slot = 0; slot < size; slot++) {
      ends[slot] += change & ((position - ends[slot]) >> 31);
    }
  }

  /// Turns a position in the tree into one in the text. With no branch, the loop is vectorised.
  int inText(int position) {
    int before = 0;
    for (int slot = 0; slot < size; slot++) {
      before += lengths[slot] & ((ends[slot] - position - 1) >> 31);
    }
    return position + before;
  }
}
