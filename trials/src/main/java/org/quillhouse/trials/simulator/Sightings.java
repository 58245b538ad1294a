package org.quillhouse.trials.simulator;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/// Counts what runs came across, to show that the rare paths are taken and the checks are made.
final class Sightings {
  private final Map<String, Long> counts = new TreeMap<>();

  void count(String what) {
    add(what, 1);
  }

  void add(String what, long times) {
    if (times != 0) {
      counts.merge(what, times, Long::sum);
    }
  }

  Map<String, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }
}
