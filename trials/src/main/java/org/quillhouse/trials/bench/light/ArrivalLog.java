package org.quillhouse.trials.bench.light;

/// Hears when one author's steps reach a reader that is live.
public interface ArrivalLog {
  void onArrival(int from, int to, long atNanos);
}
