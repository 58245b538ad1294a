package org.quillhouse.trials.bench;

import java.util.List;
import java.util.stream.IntStream;
import org.quillhouse.trials.text.BigStory;
import picocli.CommandLine.Command;

/// `quillhouse bench reconnect`. The reporters all run in the leading part.
@Command(
    name = "reconnect",
    description =
        "40,000 offline edits merge into the big story while hot runs; then 50 times that.")
public final class ReconnectBench extends ClusterBenchmark {
  private static final int CROWD = 50;

  /// How long after a merge the others' keys still count as disturbed by it.
  private static final double AFTERMATH_SECONDS = 1;

  /// The moments of one merge, in seconds of the shift.
  private record Merge(double began, double saved, double caughtUp) {}

  @Override
  void run(Rig rig, Figures figures) {
    try (var shift = new Shift(rig, Shape.hot(false).scaled(options.scale))) {
      int count = rig.meeting().isLeader() ? 1 + options.scaled(CROWD) : 0;
      int keys = options.scaled(BigStory.OFFLINE_KEYS);
      rig.say("%d reporters type %,d keys each, offline".formatted(count, keys));
      List<Reporter> reporters = IntStream.range(0, count).mapToObj(Reporter::new).toList();
      Waits.inParallel(reporters, CROWD, reporter -> reporter.typeOffline(rig, shift, keys));
      shift.arrive();
      shift.begin(options.seconds);
      shift.sleepUntil(options.seconds / 10.0);
      Merge one = merge(shift, reporters.stream().limit(1).toList());
      shift.sleepUntil(Math.max(options.seconds / 3.0, shift.second() + AFTERMATH_SECONDS));
      Merge crowd = merge(shift, reporters.stream().skip(1).toList());
      Outcome outcome = shift.end();
      for (Reporter reporter : reporters) {
        shift.audit().expectSaved(shift.hotStory(0), reporter.user(), keys);
        shift.audit().expectEqual(reporter.story());
      }
      shift.audit().checkAll();
      double everywhere = shift.lastStrangerSecond();
      reporters.forEach(reporter -> reporter.laptop().stop().join());
      add(figures, "one reporter: ", one, outcome, 1_000, 2_000);
      add(figures, "50 reporters: ", crowd, outcome, 5_000, 5_000);
      figures.add(
          "50 reporters: on every typist's screen", "ms", 1000 * (everywhere - crowd.began()));
      outcome.addCosts(figures, "", null);
    }
  }

  private static Merge merge(Shift shift, List<Reporter> reporters) {
    double began = shift.second();
    reporters.forEach(reporter -> reporter.laptop().thread().execute(reporter.laptop()::online));
    List<Double> saved = Waits.forEach(reporters, CROWD, Reporter::saved);
    List<Double> live = Waits.forEach(reporters, CROWD, Reporter::live);
    return new Merge(
        began, saved.stream().reduce(began, Math::max), live.stream().reduce(began, Math::max));
  }

  private static void add(
      Figures figures, String label, Merge merge, Outcome outcome, double saved, double caughtUp) {
    figures.atMost(label + "saved", "ms", 1000 * (merge.saved() - merge.began()), saved);
    figures.atMost(label + "caught up", "ms", 1000 * (merge.caughtUp() - merge.began()), caughtUp);
    double until = Math.max(merge.saved(), merge.caughtUp()) + AFTERMATH_SECONDS;
    var others = outcome.of(key -> merge.began() <= key.second() && key.second() < until);
    figures.atMost(label + "others meanwhile, saved p99", "ms", others.saved().p99(), 50.0);
    figures.atMost(label + "others meanwhile, saved worst", "ms", others.saved().worst(), 250.0);
    figures.atMost(label + "others meanwhile, seen p99", "ms", others.seen().p99(), 50.0);
    figures.atMost(label + "others meanwhile, seen worst", "ms", others.seen().worst(), 250.0);
    figures.attach(label + "seconds", merge);
  }
}
