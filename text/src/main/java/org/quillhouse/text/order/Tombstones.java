package org.quillhouse.text.order;

import java.util.function.ToIntFunction;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Piece;

/// Which characters are deleted: a bit for each slot, worked out from the logs in O(slots + spans).
public final class Tombstones {
  private final long[][] bits;
  private int visibleCount;

  public Tombstones(AuthorLogs logs) {
    this(logs, AuthorLog::count);
  }

  /// As if each author had stopped after `keptSteps`: later deletes do not count, and later
  /// characters are deleted.
  public Tombstones(AuthorLogs logs, ToIntFunction<AuthorLog> keptSteps) {
    bits = new long[logs.size()][];
    for (int index = 0; index < bits.length; index++) {
      bits[index] = new long[Math.ceilDiv(logs.get(index).slots.count(), Long.SIZE)];
    }
    var deleted = new DeletedRanges();
    DeletedRanges.Visitor marking = this::mark;
    for (int index = 0; index < bits.length; index++) {
      AuthorLog log = logs.get(index);
      int kept = keptSteps.applyAsInt(log);
      for (int span = 0; span < log.spanCount(); span++) {
        int from = log.start(span);
        int to = log.end(span);
        int keptTo = Math.clamp(kept, from, to);
        if (log.isInsert(span)) {
          visibleCount += to - from;
          if (keptTo < to) {
            mark(log.key(keptTo), log.key(keptTo) + to - keptTo);
          }
        } else if (log.isDelete(span) && keptTo > from) {
          long lowest = logs.get(log.targetAuthor(span)).key(log.lowestDeleted(span, from, keptTo));
          deleted.add(lowest, lowest + keptTo - from, marking);
        }
      }
    }
  }

  public int visibleCount() {
    return visibleCount;
  }

  /// Whether none of an author's slots from `from` up to `to` is deleted.
  public boolean areVisible(int author, int from, int to) {
    return !isDeleted(author, from) && stretchEnd(author, from, to) == to;
  }

  /// The longest [Piece] from `slot` on that ends by `limit`.
  long pieceFrom(int author, int slot, int limit) {
    int end = stretchEnd(author, slot, Math.min(limit, slot + Piece.roomInBlock(slot)));
    return Piece.of(Piece.key(author, slot), end - slot, isDeleted(author, slot));
  }

  int countVisible(int author, int from, int to) {
    int count = 0;
    for (int slot = from, end; slot < to; slot = end) {
      end = stretchEnd(author, slot, to);
      count += isDeleted(author, slot) ? 0 : end - slot;
    }
    return count;
  }

  private boolean isDeleted(int author, int slot) {
    return (bits[author][slot / Long.SIZE] & (1L << slot)) != 0;
  }

  /// Where the slots from `from` on stop being all deleted or all not, or `limit` if that is
  /// sooner.
  private int stretchEnd(int author, int from, int limit) {
    long alike = isDeleted(author, from) ? -1 : 0;
    for (int slot = from; slot < limit; slot += Long.SIZE - slot % Long.SIZE) {
      long unlike = (bits[author][slot / Long.SIZE] ^ alike) >>> slot;
      if (unlike != 0) {
        return Math.min(limit, slot + Long.numberOfTrailingZeros(unlike));
      }
    }
    return limit;
  }

  private void mark(long fromKey, long toKey) {
    long[] owner = bits[Piece.author(fromKey)];
    int end = Piece.slot(fromKey) + (int) (toKey - fromKey);
    for (int slot = Piece.slot(fromKey), count; slot < end; slot += count) {
      count = Math.min(end - slot, Long.SIZE - slot % Long.SIZE);
      long mask = (-1L >>> (Long.SIZE - count)) << slot;
      visibleCount -= Long.bitCount(mask & ~owner[slot / Long.SIZE]);
      owner[slot / Long.SIZE] |= mask;
    }
  }
}
