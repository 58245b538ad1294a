package org.quillhouse.trials.cost;

/// One measure of what some edits cost.
enum CostMetric {
  CPU_NANOS("ns of CPU"),
  ALLOCATED_BYTES("bytes allocated"),

  /// What is still in use after a full collection.
  KEPT_BYTES("bytes kept");

  final String unit;

  CostMetric(String unit) {
    this.unit = unit;
  }
}
