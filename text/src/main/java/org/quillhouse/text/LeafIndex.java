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

  /// Files the pieces of a whole tree, in any order. Each is first `mark`ed and then `put`, so
  /// every block is made once, and an entry's place in it is a count of bits.
  final class Filling {
    private static final int WORDS = (1 << Piece.BLOCK_BITS) / Long.SIZE;

    /// By author, a bit for each step that starts a piece.
    private final long[][] starts;

    Filling(AuthorLogs logs) {
      starts = new long[logs.size()][];
      Arrays.setAll(
          starts, i -> new long[Math.ceilDiv(logs.get(i).count(), WORDS * Long.SIZE) * WORDS]);
    }

    void mark(long key) {
      starts[Piece.author(key)][Piece.step(key) / Long.SIZE] |= 1L << key;
    }

    void makeBlocks() {
      blocks = new int[starts.length][][];
      firstLeaves = new int[starts.length];
      for (int author = 0; author < starts.length; author++) {
        blocks[author] = new int[starts[author].length / WORDS][];
        for (int number = 0; number < blocks[author].length; number++) {
          int count = marked(starts[author], number * WORDS, (number + 1) * WORDS);
          blocks[author][number] = new int[count + 3];
          blocks[author][number][0] = count;
        }
      }
    }

    void put(long key, int leaf) {
      long[] bits = starts[Piece.author(key)];
      int word = Piece.step(key) / Long.SIZE;
      int before =
          marked(bits, word - word % WORDS, word) + Long.bitCount(bits[word] & ~(-1L << key));
      set(block(key), before + 1, key, leaf);
    }

    private static int marked(long[] bits, int fromWord, int toWord) {
      int count = 0;
      for (int word = fromWord; word < toWord; word++) {
        count += Long.bitCount(bits[word]);
      }
      return count;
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
    // Pieces are spread about evenly, so this guess saves reading the block from its end.
    int at = 1 + ((block[0] * Piece.offset(key)) >>> Piece.BLOCK_BITS);
    while (at < block[0] && Piece.offset(block[at + 1]) <= Piece.offset(key)) {
      at++;
    }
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
