package org.quillhouse.text.order;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Characters;
import org.quillhouse.text.history.Piece;

/// How some leaves of a [PieceTree] differ from an earlier text. It comes from one pass over their
/// pieces, so it never guesses as a diff of two strings must.
final class LeafChanges {
  /// The earlier text. Authors are indexes in the later logs.
  interface Earlier {
    /// How many of these slots, which it had, were visible in it.
    int countVisible(int author, int from, int to);
  }

  // A change: how many characters are kept before it, how many it deletes, and where its text ends.
  // A leaf's last change may be empty.
  private static final int KEPT = 0;
  private static final int DELETED = 1;
  private static final int TEXT_END = 2;
  private static final int STRIDE = 3;

  private static final String[] ASCII_KEYS =
      IntStream.range(0, 128).mapToObj(Character::toString).toArray(String[]::new);

  private final AuthorLogs logs;
  private final int[] slotsBefore;
  private final Earlier earlier;

  /// By leaf, where its changes start and end.
  private final int[] bounds;

  /// The first is no leaf's, so that each has one before it.
  private int[] changes;

  private int open = STRIDE;

  /// Inserted pieces whose characters are not yet in `text`. Fetching many together lets the
  /// processor wait for all their cache misses at once.
  private final long[] unfetched = new long[256];

  private int unfetchedCount;
  private int[] text;
  private int fetched;

  /// @param slotsBefore by author, how many slots the earlier text had
  /// @param expected about how many changes there are
  /// @param characters about how many they insert
  LeafChanges(
      AuthorLogs logs,
      PieceTree tree,
      BitSet leaves,
      int[] slotsBefore,
      Earlier earlier,
      int expected,
      int characters) {
    this.logs = logs;
    this.slotsBefore = Arrays.copyOf(slotsBefore, logs.size());
    this.earlier = earlier;
    changes = new int[(expected + leaves.cardinality() + 2) * STRIDE];
    text = new int[characters];
    bounds = new int[2 * leaves.length()];
    LongConsumer visitor = this::visit;
    leaves.stream()
        .forEach(leaf -> {
          bounds[2 * leaf] = open;
          tree.forEachInBody(leaf, visitor);
          endChange();
          bounds[2 * leaf + 1] = open;
        });
    fetch();
  }

  /// Tells the changes of a leaf that starts at `position`, and returns where it ends.
  int tell(int leaf, int position, ChangeListener listener) {
    int at = position;
    for (int change = bounds[2 * leaf]; change < bounds[2 * leaf + 1]; change += STRIDE) {
      at += changes[change + KEPT];
      if (!isEmpty(change)) {
        int from = changes[change - STRIDE + TEXT_END];
        int length = changes[change + TEXT_END] - from;
        boolean isKey = length == 1 && text[from] < ASCII_KEYS.length;
        String inserted = isKey ? ASCII_KEYS[text[from]] : new String(text, from, length);
        listener.changed(at, changes[change + DELETED], inserted);
        at += length;
      }
    }
    return at;
  }

  private void visit(long piece) {
    int author = Piece.author(Piece.first(piece));
    int from = Piece.slot(Piece.first(piece));
    int to = from + Piece.length(piece);
    int firstNew = Math.clamp(slotsBefore[author], from, to);
    if (Piece.isDeleted(piece)) {
      changes[open + DELETED] += from < firstNew ? earlier.countVisible(author, from, firstNew) : 0;
      return;
    }
    if (from < firstNew) {
      if (!isEmpty(open)) {
        endChange();
      }
      changes[open + KEPT] += firstNew - from;
    }
    if (firstNew < to) {
      unfetched[unfetchedCount++] = Piece.of(Piece.key(author, firstNew), to - firstNew, false);
      changes[open + TEXT_END] += to - firstNew;
      if (unfetchedCount == unfetched.length) {
        fetch();
      }
    }
  }

  private void fetch() {
    if (changes[open + TEXT_END] > text.length) {
      text = Arrays.copyOf(text, 2 * changes[open + TEXT_END]);
    }
    for (int i = 0; i < unfetchedCount; i++) {
      long key = Piece.first(unfetched[i]);
      Characters characters = logs.get(Piece.author(key)).characters;
      for (long last = Piece.last(unfetched[i]); key <= last; key++) {
        text[fetched++] = characters.codePointAt(Piece.slot(key));
      }
    }
    unfetchedCount = 0;
  }

  private boolean isEmpty(int change) {
    return changes[change + DELETED] == 0
        && changes[change + TEXT_END] == changes[change - STRIDE + TEXT_END];
  }

  private void endChange() {
    open += STRIDE;
    if (open == changes.length) {
      changes = Arrays.copyOf(changes, 2 * open);
    }
    changes[open + TEXT_END] = changes[open - STRIDE + TEXT_END];
  }
}
