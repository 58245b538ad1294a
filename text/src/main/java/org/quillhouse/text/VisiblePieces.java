package org.quillhouse.text;

import java.util.Arrays;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.Piece;
import org.quillhouse.text.order.TreeWalk;

/// One section's visible pieces, from index 1, and where text that is typed after each would go.
/// Index 0 stands for the section's root. Filled once, by a [TreeWalk] or by [KeptOrder].
final class VisiblePieces implements TreeWalk.Visitor {
  static final int BYTES_PER_PIECE = 2 * Long.BYTES + Integer.BYTES;
  static final long NO_KEY = -1;

  final Section section;
  final long[] pieces;

  /// The position after each.
  final int[] ends;

  /// For each, the next character if that descends from its last one. It may be deleted.
  final long[] firstBelow;

  int last;
  private boolean inSection;

  /// Whether the piece that was visited before is the one at `last`, and how deep it ends.
  private boolean followsLast = true;

  private int lastRightDepth;

  VisiblePieces(Section section, int capacity) {
    this.section = section;
    pieces = new long[capacity];
    ends = new int[capacity];
    firstBelow = new long[capacity];
    firstBelow[0] = NO_KEY;
  }

  @Override
  public void begin(Section next) {
    inSection = next == section;
  }

  @Override
  public void visit(long piece, int rightDepth, int leftDepth) {
    if (!inSection) {
      return;
    }
    if (followsLast && rightDepth > lastRightDepth) {
      firstBelow[last] = Piece.first(piece);
    }
    followsLast = !Piece.isDeleted(piece);
    if (followsLast) {
      add(piece, NO_KEY);
      lastRightDepth = rightDepth + Piece.length(piece) - 1;
    }
  }

  void add(long piece, long below) {
    last++;
    pieces[last] = piece;
    ends[last] = ends[last - 1] + Piece.length(piece);
    firstBelow[last] = below;
  }

  /// The first piece that ends at `position` or later.
  int indexEndingAt(int position) {
    int found = Arrays.binarySearch(ends, 0, last + 1, position);
    return found < 0 ? -found - 1 : found;
  }

  long keyAt(int index, int position) {
    return Piece.first(pieces[index]) + position - ends[index - 1];
  }
}
