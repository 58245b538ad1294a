package org.quillhouse.text;

import java.util.function.ToIntFunction;

/// Which characters are deleted at some version: a bit for each step, worked out from the logs.
final class Markers {
  private final long[][] bits;

  /// Counts the deletes among the first `count` steps of each log.
  Markers(AuthorLogs logs, ToIntFunction<AuthorLog> count) {
    bits = new long[logs.size()][];
    for (int index = 0; index < bits.length; index++) {
      bits[index] = new long[Math.ceilDiv(logs.get(index).count(), Long.SIZE)];
    }
    for (int index = 0; index < bits.length; index++) {
      mark(logs.get(index), count.applyAsInt(logs.get(index)));
    }
  }

  boolean isDeleted(int author, int step) {
    return (bits[author][step / Long.SIZE] & (1L << step)) != 0;
  }

  /// Where the steps from `from` on stop being all deleted or all not, or `limit` if that is
  /// sooner.
  int stretchEnd(int author, int from, int limit) {
    long alike = isDeleted(author, from) ? -1 : 0;
    for (int step = from; step < limit; step += Long.SIZE - step % Long.SIZE) {
      long unlike = (bits[author][step / Long.SIZE] ^ alike) >>> step;
      if (unlike != 0) {
        return Math.min(limit, step + Long.numberOfTrailingZeros(unlike));
      }
    }
    return limit;
  }

  private void mark(AuthorLog log, int count) {
    for (int span = 0; span < log.spanCount() && log.start(span) < count; span++) {
      if (log.isDelete(span)) {
        int from = log.start(span);
        int to = Math.min(count, log.end(span));
        long[] owner = bits[log.targetAuthor(span)];
        int lowest = log.lowestDeleted(span, from, to);
        for (int step = lowest; step < lowest + to - from; step++) {
          owner[step / Long.SIZE] |= 1L << step;
        }
      }
    }
  }
}
