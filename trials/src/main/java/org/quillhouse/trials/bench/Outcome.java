package org.quillhouse.trials.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// The waits of every key of a [Shift], from all its parts. A key belongs to the moment when it was
/// due, in seconds of the measured time; those of the warm-up are below zero.
final class Outcome {
  /// @param seenMicros or -1 if nobody else had its story open
  record Key(boolean hot, double second, long lateMicros, long savedMicros, long seenMicros) {}

  /// The waits of some of the keys.
  record Waited(Spread late, Spread saved, Spread seen) {
    static Waited by(List<Key> keys) {
      var waited = new Waited(new Spread(), new Spread(), new Spread());
      for (Key key : keys) {
        waited.late.add(key.lateMicros());
        waited.saved.add(key.savedMicros());
        if (key.seenMicros() >= 0) {
          waited.seen.add(key.seenMicros());
        }
      }
      return waited;
    }
  }

  /// One line of the timeline, in milliseconds.
  record Second(
      int second,
      boolean hot,
      long keys,
      double savedP50,
      double savedP99,
      double savedWorst,
      double seenP50,
      double seenP99,
      double seenWorst,
      double lateWorst) {}

  private final List<Tape> tapes;
  private final int warmUpSeconds;
  private final int seconds;
  private final Floor floor;
  private final List<Usage.Load> loads;
  private final List<Key> keys = new ArrayList<>();

  Outcome(List<Tape> tapes, int warmUpSeconds, int seconds, Floor floor, List<Usage.Load> loads) {
    this.tapes = tapes;
    this.warmUpSeconds = warmUpSeconds;
    this.seconds = seconds;
    this.floor = floor;
    this.loads = loads;
    var seen = new HashMap<Tape.Writer, Tape.Seen>();
    tapes.forEach(tape -> tape.seen().forEach(s -> seen.merge(s.writer(), s, Tape.Seen::later)));
    tapes.forEach(tape -> tape.typed().forEach(typed -> addKeys(typed, seen.get(typed.writer()))));
  }

  Waited of(Predicate<Key> which) {
    return Waited.by(keys.stream().filter(key -> key.second() >= 0).filter(which).toList());
  }

  /// How long it took until all who were on one of `nodes` at `second` were live again.
  double liveAgainMillis(List<String> nodes, double second) {
    return tapes.stream()
        .flatMap(tape -> tape.moves().stream())
        .filter(move -> nodes.contains(move.node()) && secondOf(move.cameAt()) < second)
        .mapToDouble(move -> Math.max(0, 1000 * (secondOf(move.liveAt()) - second)))
        .max()
        .orElse(0);
  }

  int refusals() {
    return retryableRefusals() + otherRefusals();
  }

  int retryableRefusals() {
    return tapes.stream().mapToInt(Tape::retryableRefusals).sum();
  }

  int otherRefusals() {
    return tapes.stream().mapToInt(Tape::otherRefusals).sum();
  }

  double serverCores() {
    return loads.stream().mapToDouble(Usage.Load::cores).sum();
  }

  /// Adds the waits of the hot stories' keys or of the others', with a target for their p99.
  void addWaits(Figures figures, String label, boolean hot, @Nullable Double p99Millis) {
    Waited waited = of(key -> key.hot() == hot);
    figures.add(label + "saved p50", "ms", waited.saved().median());
    figures.atMost(label + "saved p99", "ms", waited.saved().p99(), p99Millis);
    figures.add(label + "saved worst", "ms", waited.saved().worst());
    figures.add(label + "seen p50", "ms", waited.seen().median());
    figures.atMost(label + "seen p99", "ms", waited.seen().p99(), p99Millis);
    figures.add(label + "seen worst", "ms", waited.seen().worst());
  }

  /// Adds what the run cost, and what says whether it can be trusted.
  void addCosts(Figures figures, String label, @Nullable Double residentMegabytes) {
    Spread late = of(_ -> true).late();
    figures.atLeast(label + "keys", "a second", Math.rint((double) late.count() / seconds), null);
    figures.add(label + "generator's lateness p99", "ms", late.p99());
    figures.add(label + "generator's lateness worst", "ms", late.worst());
    figures.add(label + "floor (round trip and fsync) p50", "ms", floor.save().median());
    figures.add(label + "floor (round trip and fsync) p99", "ms", floor.save().p99());
    figures.add(label + "laptops' moves to another node", "", moves());
    double resident = loads.stream().mapToDouble(Usage.Load::residentMegabytes).max().orElse(0);
    // A node can read its own only on Linux.
    if (resident > 0) {
      figures.atMost(label + "resident memory, largest node", "MB", resident, residentMegabytes);
    }
    figures.add(
        label + "CPU, busiest node", "cores", loads.isEmpty() ? 0 : loads.getFirst().cores());
    figures.add(label + "CPU, all nodes", "cores", serverCores());
    figures.add(label + "CPU, all laptops", "cores", tapes.stream().mapToDouble(Tape::cores).sum());
    if (tapes.size() > 1) {
      figures.add(
          label + "round trip to the slowest machine p50", "ms", floor.slowestTrip().median());
      figures.add(label + "round trip to the slowest machine p99", "ms", floor.slowestTrip().p99());
      long error = tapes.stream().mapToLong(Tape::clockErrorMicros).max().orElse(0);
      figures.add(label + "error between the parts' clocks", "ms", error / 1000.0);
    }
    figures.attach(label + "nodes", loads);
    figures.attach(label + "timeline", timeline());
  }

  private double moves() {
    return (double)
        tapes.stream()
            .flatMap(t -> t.moves().stream())
            .filter(m -> secondOf(m.liveAt()) >= 0)
            .count();
  }

  private List<Second> timeline() {
    record Slot(int second, boolean hot) {}
    Map<Slot, List<Key>> slots =
        keys.stream()
            .collect(Collectors.groupingBy(k -> new Slot((int) Math.floor(k.second()), k.hot())));
    var lines = new ArrayList<Second>();
    slots.forEach((slot, its) -> {
      Waited waited = Waited.by(its);
      lines.add(
          new Second(
              slot.second(),
              slot.hot(),
              its.size(),
              waited.saved().median(),
              waited.saved().p99(),
              waited.saved().worst(),
              waited.seen().median(),
              waited.seen().p99(),
              waited.seen().worst(),
              waited.late().worst()));
    });
    lines.sort(Comparator.comparingInt(Second::second).thenComparing(Second::hot));
    return lines;
  }

  private void addKeys(Tape.Typed typed, Tape.@Nullable Seen seen) {
    for (int i = 0; i < typed.due().length; i++) {
      long due = typed.due()[i];
      long seenAt = seen == null || i >= seen.last().length ? Moments.NEVER : seen.last()[i];
      keys.add(
          new Key(
              typed.hot(),
              secondOf(due),
              typed.pressed()[i] - due,
              typed.saved()[i] - due,
              seenAt == Moments.NEVER ? -1 : Math.max(0, seenAt - due)));
    }
  }

  private double secondOf(long micros) {
    return micros / 1e6 - warmUpSeconds;
  }
}
