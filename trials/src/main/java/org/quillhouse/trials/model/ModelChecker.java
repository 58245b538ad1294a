package org.quillhouse.trials.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Visits every state of a [ProtocolModel], breadth first, so that a counterexample is a shortest
/// one.
///
/// If all of them keep the promises, it also checks that from each the cluster *can* heal with no
/// operator. That shows the absence of dead ends, and not that it *will* heal.
final class ModelChecker {
  static final String STUCK = "the shard cannot heal without an operator";

  private static final List<String> NAMES = List.of("A", "B", "C", "D");

  /// @param violation null if the promises hold
  /// @param trace the steps that lead to it
  record Verdict(Scenario scenario, int states, @Nullable String violation, List<String> trace) {
    @Override
    public String toString() {
      var lines = new ArrayList<String>();
      lines.add(
          String.format(
              Locale.ROOT,
              "%-56s %,11d states  %s",
              scenario,
              states,
              violation == null ? "holds" : "FAILS: " + violation));
      trace.forEach(step -> lines.add("    " + step));
      return String.join("\n", lines);
    }
  }

  private final Scenario scenario;
  private final ProtocolModel model;
  private final StateSet states = new StateSet();

  private ModelChecker(Scenario scenario) {
    this.scenario = scenario;
    this.model = new ProtocolModel(scenario);
  }

  static Verdict check(Scenario scenario) {
    return new ModelChecker(scenario).explore();
  }

  private Verdict explore() {
    states.add(ModelState.first(), 0);
    for (int each = 0; each < states.size(); each++) {
      int number = each;
      ModelState state = states.get(number);
      Optional<String> violation = model.violation(state);
      if (violation.isPresent()) {
        return new Verdict(scenario, states.size(), violation.get(), traceTo(number));
      }
      model.steps(state, (_, _, _, _, change) -> states.add(after(number, change), number));
    }
    int stuck =
        scenario.has(Scenario.Feature.MAY_STALL)
            ? states.size()
            : statesThatCanHeal().nextClearBit(0);
    return stuck < states.size()
        ? new Verdict(scenario, states.size(), STUCK, traceTo(stuck))
        : new Verdict(scenario, states.size(), null, List.of());
  }

  /// Works back from the healed states, until a pass over the rest adds none.
  private BitSet statesThatCanHeal() {
    var canHeal = new BitSet();
    int before;
    do {
      before = canHeal.cardinality();
      for (int number = states.size() - 1; number >= 0; number--) {
        if (!canHeal.get(number)) {
          markIfItCanHeal(number, canHeal);
        }
      }
    } while (canHeal.cardinality() > before);
    return canHeal;
  }

  private void markIfItCanHeal(int number, BitSet canHeal) {
    ModelState state = states.get(number);
    if (model.isHealed(state)) {
      canHeal.set(number);
      return;
    }
    model.steps(
        state,
        (_, _, _, isAutomatic, change) -> {
          if (isAutomatic
              && !canHeal.get(number)
              && canHeal.get(states.numberOf(after(number, change)))) {
            canHeal.set(number);
          }
        });
  }

  private List<String> traceTo(int last) {
    var trace = new ArrayList<String>();
    for (int number = last; number != 0; number = states.parentOf(number)) {
      trace.addFirst(describeStep(states.parentOf(number), number));
    }
    return trace;
  }

  private String describeStep(int from, int to) {
    var found = new ArrayList<String>();
    model.steps(
        states.get(from),
        (words, node, other, _, change) -> {
          if (states.numberOf(after(from, change)) == to) {
            found.add(words.formatted(NAMES.get(node), NAMES.get(other)));
          }
        });
    return found.getFirst();
  }

  private ModelState after(int number, Consumer<ModelState> change) {
    ModelState next = states.get(number);
    change.accept(next);
    return next;
  }
}
