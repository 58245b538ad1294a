package org.quillhouse.text.order;

import java.util.Arrays;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Piece;

/// Which leaf of the [PieceTree] holds each character.
///
/// Each block of 256 slots has a short sorted list with an entry for each of its pieces. So every
/// operation is O(1), however often a long paste has been cut, at about six bytes a piece. The
/// lists lie in a few large arrays, to save cache misses and garbage collection, as in [TreeNodes].
final class LeafIndex {
  private static final int[] NO_BLOCKS = {};
  private static final int NO_LIST = 0;
  private static final int SLAB_BITS = 12;
  private static final int SLAB_INTS = 1 << SLAB_BITS;
  private static final int COUNT_BITS = 16;

  /// By author and block, the address of its list.
  private int[][] lists = {};

  /// By author, a copy of the leaf of slot 0. When thousands of authors each type one character
  /// into the same gap, nearly every look-up is for slot 0, and this saves two cache misses.
  private int[] firstLeaves = {};

  /// A list takes a power of two ints. The first has that power in its high bits and the number of
  /// entries in its low bits. Each entry likewise packs a leaf and an offset in the block. Only the
  /// first slab is ever short.
  private int[][] slabs = {new int[8]};

  private int used = NO_LIST + 1;

  /// By power, the last list that was outgrown. Each starts with the address of the one before.
  private final int[] outgrown = new int[Piece.BLOCK_BITS + 2];

  /// Files the pieces of a whole tree, in any order. Each is first `mark`ed and then `put`, so
  /// every list is made once, and an entry's place in it is a count of bits.
  final class Filling {
    private static final int WORDS = (1 << Piece.BLOCK_BITS) / Long.SIZE;

    /// By author, a bit for each slot that starts a piece.
    private final long[][] starts;

    Filling(AuthorLogs logs) {
      starts = new long[logs.size()][];
      Arrays.setAll(
          starts,
          i -> new long[Math.ceilDiv(logs.get(i).slots.count(), WORDS * Long.SIZE) * WORDS]);
    }

    void mark(long key) {
      starts[Piece.author(key)][Piece.slot(key) / Long.SIZE] |= 1L << key;
    }

    void makeLists() {
      lists = new int[starts.length][];
      firstLeaves = new int[starts.length];
      Arrays.setAll(lists, author -> listsFor(starts[author]));
    }

    void put(long key, int leaf) {
      long[] bits = starts[Piece.author(key)];
      int word = Piece.slot(key) / Long.SIZE;
      int before = Long.bitCount(bits[word] & ~(-1L << key));
      // With no branch, since none could be predicted.
      for (int i = 0; i < WORDS - 1; i++) {
        before += Long.bitCount(bits[(word & -WORDS) + i]) & ((i - word % WORDS) >> 31);
      }
      set(listOf(key) + 1 + before, key, leaf);
    }

    private int[] listsFor(long[] bits) {
      var addresses = new int[bits.length / WORDS];
      for (int block = 0; block < addresses.length; block++) {
        int count = 0;
        for (int i = 0; i < WORDS; i++) {
          count += Long.bitCount(bits[block * WORDS + i]);
        }
        addresses[block] = count == 0 ? NO_LIST : newList(count, count);
      }
      return addresses;
    }
  }

  int leafOf(long key) {
    if (Piece.slot(key) == 0) {
      return firstLeaves[Piece.author(key)];
    }
    int entry = entryFor(key);
    return slab(entry)[offset(entry)] >>> Piece.BLOCK_BITS;
  }

  /// Reads the start of the list for `key`. The result means nothing.
  int touch(long key) {
    return count(listOf(key));
  }

  /// Records a new piece that starts at `key`.
  void add(long key, int leaf) {
    int list = listWithRoom(key);
    int before = entriesUpTo(list, key);
    int at = list + 1 + before;
    System.arraycopy(slab(at), offset(at), slab(at), offset(at) + 1, count(list) - before);
    slab(list)[offset(list)]++;
    set(at, key, leaf);
  }

  void move(long key, int leaf) {
    set(entryFor(key), key, leaf);
  }

  /// Forgets the piece at `key`, which has joined the one numbered before it.
  void remove(long key) {
    int list = listOf(key);
    int at = entryFor(key);
    System.arraycopy(slab(at), offset(at) + 1, slab(at), offset(at), list + count(list) - at);
    slab(list)[offset(list)]--;
  }

  private int listOf(long key) {
    return lists[Piece.author(key)][Piece.slot(key) >>> Piece.BLOCK_BITS];
  }

  private int entryFor(long key) {
    int list = listOf(key);
    return list + entriesUpTo(list, key);
  }

  /// How many of the list's pieces start at or before `key`.
  private int entriesUpTo(int list, long key) {
    int[] slab = slab(list);
    int head = offset(list);
    int count = count(list);
    // Pieces are spread about evenly, so this guess saves reading the list from its start.
    int entries = (count * Piece.offset(key)) >>> Piece.BLOCK_BITS;
    while (entries < count && Piece.offset(slab[head + entries + 1]) <= Piece.offset(key)) {
      entries++;
    }
    while (entries > 0 && Piece.offset(slab[head + entries]) > Piece.offset(key)) {
      entries--;
    }
    return entries;
  }

  private int listWithRoom(long key) {
    int author = Piece.author(key);
    int block = Piece.slot(key) >>> Piece.BLOCK_BITS;
    if (author >= lists.length) {
      int before = lists.length;
      lists = Arrays.copyOf(lists, author + author / 2 + 1);
      firstLeaves = Arrays.copyOf(firstLeaves, lists.length);
      Arrays.fill(lists, before, lists.length, NO_BLOCKS);
    }
    if (block >= lists[author].length) {
      lists[author] = Arrays.copyOf(lists[author], block + block / 2 + 1);
    }
    int list = lists[author][block];
    if (list == NO_LIST) {
      lists[author][block] = newList(0, 2);
    } else if (count(list) + 1 == 1 << power(list)) {
      lists[author][block] = enlarged(list);
    }
    return lists[author][block];
  }

  private int enlarged(int list) {
    int count = count(list);
    int power = power(list);
    int larger = newList(count, count + 1);
    System.arraycopy(slab(list), offset(list) + 1, slab(larger), offset(larger) + 1, count);
    slab(list)[offset(list)] = outgrown[power];
    outgrown[power] = list;
    return larger;
  }

  /// A list that claims `count` entries, and has room for `room`.
  private int newList(int count, int room) {
    int power = Integer.SIZE - Integer.numberOfLeadingZeros(room);
    int list = outgrown[power];
    if (list == NO_LIST) {
      list = takeRoom(1 << power);
    } else {
      outgrown[power] = slab(list)[offset(list)];
    }
    slab(list)[offset(list)] = (power << COUNT_BITS) | count;
    return list;
  }

  private int takeRoom(int ints) {
    int address = offset(used) + ints > SLAB_INTS ? used - offset(used) + SLAB_INTS : used;
    used = address + ints;
    int number = address >>> SLAB_BITS;
    if (number == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * number);
    }
    if (offset(address) == 0) {
      slabs[number] = new int[SLAB_INTS];
    } else if (number == 0 && used > slabs[0].length) {
      slabs[0] = Arrays.copyOf(slabs[0], Math.min(2 * used, SLAB_INTS));
    }
    return address;
  }

  private void set(int entry, long key, int leaf) {
    slab(entry)[offset(entry)] = (leaf << Piece.BLOCK_BITS) | Piece.offset(key);
    if (Piece.slot(key) == 0) {
      firstLeaves[Piece.author(key)] = leaf;
    }
  }

  private int count(int list) {
    return slab(list)[offset(list)] & ((1 << COUNT_BITS) - 1);
  }

  private int power(int list) {
    return slab(list)[offset(list)] >>> COUNT_BITS;
  }

  private int[] slab(int address) {
    return slabs[address >>> SLAB_BITS];
  }

  private static int offset(int address) {
    return address & (SLAB_INTS - 1);
  }
}
