package org.quillhouse.trials.faults.history;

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

  private static final class Counts {
    long checked;
    long broken;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<Guarantee, Counts> countsByGuarantee = new EnumMap<>(Guarantee.class);

  public synchronized void checked(Guarantee guarantee, long cases) {
    counts(guarantee).checked += cases;
  }

  public synchronized void broken(Guarantee guarantee, String how) {
    Counts counts = counts(guarantee);
    if (counts.broken++ < EXAMPLES) {
      counts.examples.add(how);
    }
  }

  public synchronized Set<Guarantee> brokenPromises() {
    var guarantees = EnumSet.allOf(Guarantee.class);
    guarantees.removeIf(guarantee -> counts(guarantee).broken == 0);
    return guarantees;
  }

  @Override
  public synchronized String toString() {
    var table = new StringBuilder("%-64s %12s %8s%n".formatted("Promise", "cases", "broken"));
    for (Guarantee guarantee : Guarantee.values()) {
      Counts counts = counts(guarantee);
      String cases = counts.checked == 0 ? "-" : "%,d".formatted(counts.checked);
      table.append(
          "%-15s %-48s %12s %,8d%n".formatted(guarantee, guarantee.words(), cases, counts.broken));
      counts.examples.forEach(example -> table.append("    ! ").append(example).append('\n'));
    }
    return table.toString();
  }

  private Counts counts(Guarantee guarantee) {
    return countsByGuarantee.computeIfAbsent(guarantee, _ -> new Counts());
  }
}
