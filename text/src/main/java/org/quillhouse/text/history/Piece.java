package org.quillhouse.text.history;

import org.quillhouse.text.edit.Section;

/// A piece of a run, packed in a `long`: consecutive characters of one author that stand together
/// in the text, each the right child of the one before, and all visible or all tombstones.
///
/// A character is named by a *key*: its author's index in the high bits, and its slot in the low 28
/// (see [CharacterSlots]). A piece never crosses a multiple of 256 slots. That keeps its length to
/// a byte, and lets `LeafIndex` be a plain array.
public final class Piece {
  public static final int BLOCK_BITS = 8;
  private static final int BLOCK = 1 << BLOCK_BITS;

  private static final int SLOT_BITS = 28;
  private static final int KEY_SHIFT = BLOCK_BITS + 1;

  /// The key of the body's root. Roots belong to no author.
  private static final long FIRST_ROOT = key((1 << 26) - 1, 0);

  private Piece() {}

  public static long root(Section section) {
    return FIRST_ROOT + section.number();
  }

  public static boolean isRoot(long key) {
    return key >= FIRST_ROOT;
  }

  /// The tombstone that stands for the root of `section`.
  public static long ofRoot(Section section) {
    return of(root(section), 1, true);
  }

  public static long key(int author, int slot) {
    return ((long) author << SLOT_BITS) | slot;
  }

  public static int author(long key) {
    return (int) (key >>> SLOT_BITS);
  }

  public static int slot(long key) {
    return (int) key & ((1 << SLOT_BITS) - 1);
  }

  /// How far `key` is into its block.
  public static int offset(long key) {
    return (int) key & (BLOCK - 1);
  }

  /// How many slots from `key` on are in its block.
  public static int roomInBlock(long key) {
    return BLOCK - offset(key);
  }

  public static long of(long first, int length, boolean deleted) {
    return (first << KEY_SHIFT) | ((length - 1L) << 1) | (deleted ? 1 : 0);
  }

  public static long joined(long piece, long following) {
    return of(first(piece), length(piece) + length(following), isDeleted(piece));
  }

  public static long first(long piece) {
    return piece >>> KEY_SHIFT;
  }

  public static long last(long piece) {
    return first(piece) + length(piece) - 1;
  }

  public static int length(long piece) {
    return (((int) piece >>> 1) & (BLOCK - 1)) + 1;
  }

  public static boolean isDeleted(long piece) {
    return (piece & 1) != 0;
  }

  /// The length, or zero for tombstones, without a branch: leaves are scanned with this.
  public static int visible(long piece) {
    return length(piece) & (((int) piece & 1) - 1);
  }

  public static boolean contains(long piece, long key) {
    return Long.compareUnsigned(key - first(piece), length(piece)) < 0;
  }
}
