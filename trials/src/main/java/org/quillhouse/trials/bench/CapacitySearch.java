package org.quillhouse.trials.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.load.RunLatencies;

/// Finds the most laptops that a server holds within a seen p99. It adds half as many again until a
/// size is missed, and then bisects.
///
/// A size that fails its first try is still held if it passes the next two, so one hiccup does not
/// end the search. Every server gets the same rule, and every try is reported.
///
/// @param step every try is a multiple of this
record CapacitySearch(int step, int most, int halvings) {
  /// One try.
  ///
  /// @param isMetered false if a server was too busy to report its CPU, and so would look cheaper
  record Attempt(
      int laptops,
      double savedP99,
      double seenP99,
      double lateP99,
      double serverCores,
      boolean isMetered) {
    static final Attempt NONE = new Attempt(0, 0, 0, 0, 0, true);

    boolean isHeldWithin(double millis) {
      return isMetered && seenP99 <= millis;
    }

    double laptopsForEachBusyCore() {
      return serverCores == 0 ? 0 : laptops / serverCores;
    }

    @Override
    public String toString() {
      return "%,d laptops: saved p99 %.0f ms, seen p99 %.0f ms, %.2f cores, generator %.1f ms late"
          .formatted(laptops, savedP99, seenP99, serverCores, lateP99);
    }
  }

  /// @param missed the smallest try that was not held, if any
  record Result(Attempt best, @Nullable Attempt missed, List<Attempt> attempts) {
    /// Whether the search found the generator's limit, and not the server's.
    boolean isVoid() {
      return missed == null
          || Math.max(best.lateP99(), missed.lateP99()) > RunLatencies.MAX_LATE_P99_MILLIS;
    }
  }

  Result run(int from, double seenP99Millis, IntFunction<Attempt> attempt) {
    return run(from, seenP99Millis, attempt, new HashMap<>());
  }

  /// @param tried each size's earlier tries, which count in their order before any new one is made
  Result run(
      int from,
      double seenP99Millis,
      IntFunction<Attempt> attempt,
      Map<Integer, List<Attempt>> tried) {
    var attempts = new ArrayList<Attempt>();
    Attempt best = Attempt.NONE;
    Attempt missed = null;
    int laptops = Math.clamp(roundDown(from), step, Math.max(step, roundDown(most)));
    for (int halved = 0; laptops > best.laptops() && halved <= halvings; ) {
      List<Attempt> tries = tried.computeIfAbsent(laptops, _ -> new ArrayList<>());
      for (int i = 0; i < 3; i++) {
        if (i == tries.size()) {
          tries.add(attempt.apply(laptops));
        }
        attempts.add(tries.get(i));
        if (tries.get(i).isHeldWithin(seenP99Millis) == (i == 0)) {
          break;
        }
      }
      if (attempts.getLast().isHeldWithin(seenP99Millis)) {
        best = attempts.getLast();
      } else {
        missed = attempts.getLast();
      }
      if (missed == null) {
        laptops = roundDown(Math.min(most, laptops + Math.max(step, laptops / 2)));
      } else {
        laptops = roundDown((best.laptops() + missed.laptops()) / 2);
        halved += best.laptops() > 0 ? 1 : 0;
      }
    }
    return new Result(best, missed, attempts);
  }

  private int roundDown(int laptops) {
    return laptops / step * step;
  }
}
