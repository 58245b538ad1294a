package org.quillhouse.trials.cost;

import java.util.List;
import java.util.Map;

/// A part of the system that takes in one story's edits, and says what that cost it.
interface CostTarget {
  String name();

  /// Starts from an empty story each time.
  Map<CostMetric, Long> measure(List<EncodedEdits> offers);
}
