package org.quillhouse.text;

import java.util.Arrays;

/// Which leaf of the [PieceTree] holds each character.
///
/// Each block of 256 steps has a short sorted array with an entry for each of its pieces. So every
/// operation is O(1), however often a long paste has been cut, at four bytes a piece.
final class LeafIndex {
  private static final int[][] NO_BLOCKS = {};

  /// By author and block: the number of entries, then each as a leaf above an offset in the block.
  private int[][][] blocks = {};

  /// By author, the leaf of step 0 again. A crowd that floods one gap has little else, and reaching
  /// each one's block costs two more cache misses.
  private int[] firstLeaves = {};

  /// Pieces that are gathered by author, so that adding them touches one author's blocks at a time.
  static final class Entries {
    private final long[][] byAuthor;
    private final int[] counts;

    Entries(int authors) {
      byAuthor = new long[authors][];
      counts = new int[authors];
      Arrays.fill(byAuthor, new long[0]);
    }

    void add(long key, int leaf) {
      int author = Piece.author(key);
      if (counts[author] == byAuthor[author].length) {
        byAuthor[author] = Arrays.copyOf(byAuthor[author], 2 * counts[author] + 1);
      }
      byAuthor[author][counts[author]++] = ((long) Piece.step(key) << 32) | leaf;
    }
  }

  void addAll(Entries entries) {
    for (int author = 0; author < entries.counts.length; author++) {
      long[] pieces = entries.byAuthor[author];
      for (int i = 0; i < entries.counts[author]; i++) {
        add(Piece.key(author, (int) (pieces[i] >>> 32)), (int) pieces[i]);
      }
    }
  }

  int leafOf(long key) {
    if (Piece.step(key) == 0) {
      return firstLeaves[Piece.author(key)];
    }
    int[] block = block(key);
    return block[entryFor(block, key)] >>> Piece.BLOCK_BITS;
  }

  /// Records a new piece that starts at `key`.
  void add(long key, int leaf) {
    int[] block = blockWithRoom(key);
    int at = ++block[0];
    for (; at > 1 && Piece.offset(block[at - 1]) > Piece.offset(key); at--) {
      block[at] = block[at - 1];
    }
    set(block, at, key, leaf);
  }

  void move(long key, int leaf) {
    int[] block = block(key);
    set(block, entryFor(block, key), key, leaf);
  }

  /// Forgets the piece at `key`, which has joined the one numbered before it.
  void remove(long key) {
    int[] block = block(key);
    int at = entryFor(block, key);
    System.arraycopy(block, at + 1, block, at, block[0]-- - at);
  }

  private int[] block(long key) {
    return blocks[Piece.author(key)][Piece.step(key) >>> Piece.BLOCK_BITS];
  }

  private int[] blockWithRoom(long key) {
    int author = Piece.author(key);
    int number = Piece.step(key) >>> Piece.BLOCK_BITS;
    if (author >= blocks.length) {
      int before = blocks.length;
      blocks = Arrays.copyOf(blocks, author + author / 2 + 1);
      firstLeaves = Arrays.copyOf(firstLeaves, blocks.length);
      Arrays.fill(blocks, before, blocks.length, NO_BLOCKS);
    }
    if (number >= blocks[author].length) {
      blocks[author] = Arrays.copyOf(blocks[author], number + number / 2 + 1);
    }
    int[] block = blocks[author][number];
    if (block == null || block[0] + 1 == block.length) {
      block = block == null ? new int[3] : Arrays.copyOf(block, block.length + 8);
      blocks[author][number] = block;
    }
    return block;
  }

  private static int entryFor(int[] block, long key) {
    int at = block[0];
    while (Piece.offset(block[at]) > Piece.offset(key)) {
      at--;
    }
    return at;
  }

  private void set(int[] block, int at, long key, int leaf) {
    block[at] = (leaf << Piece.BLOCK_BITS) | Piece.offset(key);
    if (Piece.step(key) == 0) {
      firstLeaves[Piece.author(key)] = leaf;
    }
  }
}
