package org.quillhouse.trials.simulator;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/// Runs a range of seeds on several threads, and adds up their failures and coverage.
final class SeedRunner {
  /// In three cases the five seconds count from a later event than the healing, such as an
  /// operator's command. No check is waived in them. They must stay rare: once in this many seeds,
  /// plus [#SPARE_WAITS] times so that a short range may be unlucky.
  private static final int SEEDS_PER_WAIT = 500;

  private static final int SPARE_WAITS = 5;
  private static final String WAITED = "waited: ";

  /// The [Operator] came for a case that the documents name, or for an open bug.
  private static final String OPERATOR = "operator: ";

  private static final String OPEN_BUG = "open bug: ";

  /// How often runs had to wait, and how often they may.
  record Cap(String what, long used, long most) {
    boolean isExceeded() {
      return used > most;
    }
  }

  private final Map<Long, Simulation.Outcome> failures = new TreeMap<>();
  private final Map<String, Long> seedsWith = new TreeMap<>();
  private final LongFunction<Simulation.Outcome> simulation;
  private final int maxFailures;
  private final Consumer<Simulation.Outcome> listener;
  private long seeds;
  private long steps;
  private long micros;
  private long fingerprint;

  /// @param listener hears of each run, on any thread, but of one at a time
  SeedRunner(
      LongFunction<Simulation.Outcome> simulation,
      int maxFailures,
      Consumer<Simulation.Outcome> listener) {
    this.simulation = simulation;
    this.maxFailures = maxFailures;
    this.listener = listener;
  }

  void run(long first, long count, int threads) throws InterruptedException {
    run(first, count, threads, _ -> true);
  }

  /// Seeds start in order and all that start finish, so the lowest that fails is always found.
  void run(long first, long count, int threads, LongPredicate isWanted)
      throws InterruptedException {
    var taken = new AtomicLong();
    var skipped = new AtomicLong();
    Runnable work =
        () -> {
          for (long next; !hasFailedEnough() && (next = taken.getAndIncrement()) < count; ) {
            if (isWanted.test(first + next)) {
              add(simulation.apply(first + next));
            } else {
              skipped.incrementAndGet();
            }
          }
        };
    List<Thread> workers =
        Stream.generate(() -> Thread.ofPlatform().start(work)).limit(threads).toList();
    for (Thread worker : workers) {
      worker.join();
    }
    if (!hasFailedEnough() && seeds() + skipped.get() != count) {
      throw new IllegalStateException("a thread died, and not every seed was run");
    }
  }

  synchronized long seeds() {
    return seeds;
  }

  /// In the order of their seeds.
  synchronized List<Simulation.Outcome> failures() {
    return List.copyOf(failures.values());
  }

  /// For each coverage key, the number of seeds that reached it.
  synchronized Map<String, Long> seedsWith() {
    return new TreeMap<>(seedsWith);
  }

  /// For each reason to wait, in how many seeds.
  synchronized Map<String, Long> waits() {
    Map<String, Long> waits = seedsWith();
    waits
        .keySet()
        .removeIf(what -> Stream.of(WAITED, OPERATOR, OPEN_BUG).noneMatch(what::startsWith));
    return waits;
  }

  synchronized List<Cap> caps() {
    return List.of(new Cap("waited", uses(WAITED), seeds / SEEDS_PER_WAIT + SPARE_WAITS));
  }

  synchronized String summary() {
    return String.format(
        Locale.ROOT,
        "%,d seeds, %,d failed; %,d steps in %.1f simulated hours; fingerprint %016x",
        seeds,
        failures.size(),
        steps,
        micros / 3.6e9,
        fingerprint);
  }

  private synchronized long uses(String prefix) {
    return seedsWith.entrySet().stream()
        .filter(each -> each.getKey().startsWith(prefix))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private synchronized boolean hasFailedEnough() {
    return failures.size() >= maxFailures;
  }

  private synchronized void add(Simulation.Outcome outcome) {
    seeds++;
    steps += outcome.steps();
    micros += outcome.micros();
    fingerprint += outcome.fingerprint();
    outcome.coverage().keySet().forEach(what -> seedsWith.merge(what, 1L, Long::sum));
    if (outcome.failure() != null) {
      failures.put(outcome.seed(), outcome);
    }
    listener.accept(outcome);
  }
}
