package org.quillhouse.sync.laptop.connection;

import org.quillhouse.sync.protocol.Protocol;

/// Notices when a busy stream of edits stops, which is long before a heartbeat would be missed.
///
/// A *lull* is a silence of four times the stream's usual gap. Either the typing has stopped or the
/// node has, and one ping tells which.
final class LullDetector {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long SHORTEST_LULL_MILLIS = 25;

  private double usualGapMillis = Protocol.HEARTBEAT_MILLIS;
  private long editsAtMillis;
  private long lullAtMillis = NEVER;

  void onEdits(long nowMillis) {
    long gapMillis = Math.min(nowMillis - editsAtMillis, Protocol.HEARTBEAT_MILLIS);
    usualGapMillis += (gapMillis - usualGapMillis) / 16;
    editsAtMillis = nowMillis;
    long lullMillis = Math.max(SHORTEST_LULL_MILLIS, (long) (4 * usualGapMillis));
    lullAtMillis = lullMillis < Protocol.HEARTBEAT_MILLIS ? nowMillis + lullMillis : NEVER;
  }

  /// The node has answered in this lull, so there is no other until more edits come.
  void onExplained() {
    lullAtMillis = NEVER;
  }

  boolean isBusy() {
    return lullAtMillis != NEVER;
  }

  /// When the lull begins, or began. `Long.MAX_VALUE` unless the stream is busy.
  long lullAtMillis() {
    return lullAtMillis;
  }
}
