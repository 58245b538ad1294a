package org.quillhouse.sync.node.pacing;

/// A running estimate of the median time that a save takes on this node, in O(1) time and memory.
final class SaveLatency {
  /// Each save moves the estimate this far towards itself, so it settles on the median.
  private static final double STEP_MILLIS = 0.125;

  /// What is left of the estimate after a tick, so that it fades when nobody types here.
  private static final double FADING = 0.99;

  private double usualMillis;
  private long sampledAtMillis;

  double usualMillis() {
    return usualMillis;
  }

  /// Edits that are saved at one moment count as one, so that a backlog cannot skew the estimate.
  void onSaved(long nowMillis, long waitedMillis) {
    if (nowMillis != sampledAtMillis) {
      sampledAtMillis = nowMillis;
      usualMillis += waitedMillis >= usualMillis ? STEP_MILLIS : -STEP_MILLIS;
    }
  }

  void tick() {
    usualMillis *= FADING;
  }
}
