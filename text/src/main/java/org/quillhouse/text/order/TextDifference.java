package org.quillhouse.text.order;

import java.util.Arrays;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Piece;
import org.quillhouse.text.history.TextBuilder;

/// What a story's later edits did to its body, all together. It comes from one pass over the later
/// text's pieces, so it costs nothing for each edit, and never guesses as a diff of two strings
/// must.
public final class TextDifference {
  private final AuthorLogs logs;
  private final ChangeListener listener;
  private final Tombstones deletedBefore;

  // By an author's index in `logs`: its index in the earlier ones, and how many slots it had there.
  private final int[] indexesBefore;
  private final int[] slotsBefore;

  // The change that is being gathered.
  private int at;
  private int deleted;
  private long[] inserted = new long[16];
  private int insertedPieces;
  private int insertedLength;

  private TextDifference(AuthorLogs before, AuthorLogs logs, ChangeListener listener) {
    this.logs = logs;
    this.listener = listener;
    deletedBefore = new Tombstones(before);
    indexesBefore = new int[logs.size()];
    slotsBefore = new int[logs.size()];
    before.stream()
        .forEach(log -> {
          int index = logs.of(log.author).index;
          indexesBefore[index] = log.index;
          slotsBefore[index] = log.slots.count();
        });
  }

  /// @param tree of `after`, which has every step that `before` has
  public static void tell(
      AuthorLogs before, AuthorLogs after, PieceTree tree, ChangeListener listener) {
    var difference = new TextDifference(before, after, listener);
    tree.forEachInBody(difference::visit);
    difference.keep(0);
  }

  private void visit(long piece) {
    int author = Piece.author(Piece.first(piece));
    int from = Piece.slot(Piece.first(piece));
    int to = from + Piece.length(piece);
    int firstNew = Math.max(from, Math.min(to, slotsBefore[author]));
    if (Piece.isDeleted(piece)) {
      countDeleted(indexesBefore[author], from, firstNew);
      return;
    }
    if (from < firstNew) {
      keep(firstNew - from);
    }
    if (firstNew < to) {
      if (insertedPieces == inserted.length) {
        inserted = Arrays.copyOf(inserted, 2 * insertedPieces);
      }
      inserted[insertedPieces++] = Piece.of(Piece.key(author, firstNew), to - firstNew, false);
      insertedLength += to - firstNew;
    }
  }

  private void countDeleted(int authorBefore, int from, int to) {
    for (int slot = from, end; slot < to; slot = end) {
      end = deletedBefore.stretchEnd(authorBefore, slot, to);
      deleted += deletedBefore.isDeleted(authorBefore, slot) ? 0 : end - slot;
    }
  }

  /// Passes characters that both texts have, which ends a change.
  private void keep(int count) {
    if (deleted > 0 || insertedLength > 0) {
      var text = new TextBuilder(insertedLength);
      for (int i = 0; i < insertedPieces; i++) {
        long key = Piece.first(inserted[i]);
        int slot = Piece.slot(key);
        text.append(logs.get(Piece.author(key)).characters, slot, slot + Piece.length(inserted[i]));
      }
      listener.changed(at, deleted, text.toString());
      at += insertedLength;
      deleted = 0;
      insertedPieces = 0;
      insertedLength = 0;
    }
    at += count;
  }
}
