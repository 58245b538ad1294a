package org.quillhouse.text;

/// Which characters are deleted: a bit for each step, worked out from the logs.
final class Markers {
  private final long[][] bits;
  private int visibleCount;

  Markers(AuthorLogs logs) {
    bits = new long[logs.size()][];
    for (int index = 0; index < bits.length; index++) {
      bits[index] = new long[Math.ceilDiv(logs.get(index).count(), Long.SIZE)];
    }
    logs.stream().forEach(this::mark);
  }

  int visibleCount() {
    return visibleCount;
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

  private void mark(AuthorLog log) {
    for (int span = 0; span < log.spanCount(); span++) {
      int from = log.start(span);
      int to = log.end(span);
      if (log.isInsert(span)) {
        visibleCount += to - from;
      } else if (log.isDelete(span)) {
        long[] owner = bits[log.targetAuthor(span)];
        int lowest = log.lowestDeleted(span, from, to);
        for (int step = lowest; step < lowest + to - from; step++) {
          visibleCount -= (int) (~owner[step / Long.SIZE] >>> step) & 1;
          owner[step / Long.SIZE] |= 1L << step;
        }
      }
    }
  }
}
