package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// For each promise, how often it was put to the test and how often it broke, with the first few
/// cases. Any thread may add to it.
public final class Findings {
  private static final int EXAMPLES = 8;

  private static final class Tally {
    long checked;
    long broken;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);

  synchronized void checked(Promise promise, long cases) {
    tally(promise).checked += cases;
  }

  synchronized void broken(Promise promise, String how) {
    Tally tally = tally(promise);
    if (tally.broken++ < EXAMPLES) {
      tally.examples.add(how);
    }
  }

  public synchronized Set<Promise> brokenPromises() {
    var promises = EnumSet.allOf(Promise.class);
    promises.removeIf(promise -> tally(promise).broken == 0);
    return promises;
  }

  @Override
  public synchronized String toString() {
    var table = new StringBuilder("%-64s %12s %8s%n".formatted("Promise", "cases", "broken"));
    for (Promise promise : Promise.values()) {
      Tally tally = tally(promise);
      String cases = tally.checked == 0 ? "-" : "%,d".formatted(tally.checked);
      table.append(
          "%-15s %-48s %12s %,8d%n".formatted(promise, promise.words(), cases, tally.broken));
      tally.examples.forEach(example -> table.append("    ! ").append(example).append('\n'));
    }
    return table.toString();
  }

  private Tally tally(Promise promise) {
    return tallies.computeIfAbsent(promise, _ -> new Tally());
  }
}
