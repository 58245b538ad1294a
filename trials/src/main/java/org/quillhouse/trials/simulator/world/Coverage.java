package org.quillhouse.trials.simulator.world;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/// Counts what runs came across, to show that the rare paths are taken and the checks are made.
public final class Coverage {
  private final Map<String, Long> counts = new TreeMap<>();

  public void count(String what) {
    add(what, 1);
  }

  public void add(String what, long times) {
    if (times != 0) {
      counts.merge(what, times, Long::sum);
    }
  }

  public Map<String, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }
}
