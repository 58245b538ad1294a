package org.quillhouse.text;

/// A piece of a run, packed in a `long`: consecutive characters of one author that stand together
/// in the text, each the right child of the one before, and all visible or all markers.
///
/// A character is named by a *key*: its author's index above its 28-bit slot (see [Slots]). A piece
/// never crosses a multiple of 256 slots. That keeps its length to a byte, and lets [LeafIndex] be
/// a plain array.
final class Piece {
  static final int BLOCK_BITS = 8;
  private static final int BLOCK = 1 << BLOCK_BITS;

  private static final int SLOT_BITS = 28;
  private static final int KEY_SHIFT = BLOCK_BITS + 1;

  /// The key of the body's root. Roots belong to no author.
  private static final long FIRST_ROOT = key((1 << 26) - 1, 0);

  private Piece() {}

  static long root(Section section) {
    return FIRST_ROOT + section.number();
  }

  static boolean isRoot(long key) {
    return key >= FIRST_ROOT;
  }

  /// The marker that stands for the root of `section`.
  static long ofRoot(Section section) {
    return of(root(section), 1, true);
  }

  static long key(int author, int slot) {
    return ((long) author << SLOT_BITS) | slot;
  }

  static int author(long key) {
    return (int) (key >>> SLOT_BITS);
  }

  static int slot(long key) {
    return (int) key & ((1 << SLOT_BITS) - 1);
  }

  /// How far `key` is into its block.
  static int offset(long key) {
    return (int) key & (BLOCK - 1);
  }

  /// How many slots from `key` on are in its block.
  static int roomInBlock(long key) {
    return BLOCK - offset(key);
  }

  static long of(long first, int length, boolean deleted) {
    return (first << KEY_SHIFT) | ((length - 1L) << 1) | (deleted ? 1 : 0);
  }

  static long joined(long piece, long following) {
    return of(first(piece), length(piece) + length(following), isDeleted(piece));
  }

  static long first(long piece) {
    return piece >>> KEY_SHIFT;
  }

  static long last(long piece) {
    return first(piece) + length(piece) - 1;
  }

  static int length(long piece) {
    return (((int) piece >>> 1) & (BLOCK - 1)) + 1;
  }

  static boolean isDeleted(long piece) {
    return (piece & 1) != 0;
  }

  /// The length, or zero for markers, without a branch: leaves are scanned with this.
  static int visible(long piece) {
    return length(piece) & (((int) piece & 1) - 1);
  }

  static boolean contains(long piece, long key) {
    return Long.compareUnsigned(key - first(piece), length(piece)) < 0;
  }
}
