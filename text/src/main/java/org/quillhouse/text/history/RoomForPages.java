package org.quillhouse.text.history;

/// Sizes a [History]'s arrays while many pages are applied, taking those to come to be like those
/// so far. Growing each log a quarter at a time would leave four times the story as garbage.
final class RoomForPages {
  /// It reserves no more than so many times what has come.
  private static final int STEP = 4;

  private static final int LEAST_BYTES = 32 << 10;

  /// Some authors will do more than their share.
  private static final double SLACK = 1.15;

  private final History history;
  private final long allBytes;
  private final int[] olderSpans;
  private final int olderStampBytes;
  private long doneBytes;
  private long reservedBytes = LEAST_BYTES;

  RoomForPages(History history, long allBytes) {
    this.history = history;
    this.allBytes = allBytes;
    olderSpans = history.logs.stream().mapToInt(AuthorLog::spanCount).toArray();
    olderStampBytes = history.causalIndex.sizeBytes();
  }

  void onApplied(int bytes) {
    doneBytes += bytes;
    if (doneBytes == allBytes && reservedBytes > LEAST_BYTES) {
      history.logs.stream().forEach(AuthorLog::trim);
      history.causalIndex.trim();
    } else if (doneBytes < allBytes && doneBytes >= reservedBytes) {
      reservedBytes = allBytes;
      while (reservedBytes > STEP * doneBytes) {
        reservedBytes = Math.ceilDiv(reservedBytes, STEP);
      }
      reserve(SLACK * reservedBytes / doneBytes);
    }
  }

  private void reserve(double factor) {
    history.logs.stream()
        .forEach(
            log -> log.reserve(log.index < olderSpans.length ? olderSpans[log.index] : 0, factor));
    history.causalIndex.reserve(olderStampBytes, factor);
  }
}
