package org.quillhouse.trials.bench.light;

import org.jspecify.annotations.Nullable;

/// Hears when one author's steps reach a reader that is live.
public interface ArrivalLog {
  /// @param node the one that the reader is connected to
  void onArrival(int from, int to, long atNanos, @Nullable String node);
}
