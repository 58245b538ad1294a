package org.quillhouse.trials.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.load.UrgentRequests;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench saturation`: what a cluster does with more typists than it can hold.
///
/// Each step starts new laptops, which all begin to type at once. Rates are taken over the measured
/// time. Waits and moves include the warm-up, since the onset is the hardest part.
@Command(
    name = "saturation",
    description = "Once, twice and four times the laptops that a cluster holds, and then back.")
public final class SaturationBench extends ClusterBenchmark {
  private static final int TYPISTS_A_STORY = 5;

  /// One point of the curve, in keys a second.
  public record Step(int laptops, double offered, double saved) {}

  @Option(
      names = "--holds",
      description = "The laptops that the cluster holds at a seen p99 of 100 ms (default: 1,000).")
  int holds = 1_000;

  @Option(
      names = "--times",
      split = ",",
      description = "The steps, as multiples of that (default: 1,2,4,1).")
  List<Double> times = List.of(1.0, 2.0, 4.0, 1.0);

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    var steps = new ArrayList<Step>();
    for (double multiple : times) {
      String label = String.format(Locale.ROOT, "step %d, x%.1f: ", steps.size() + 1, multiple);
      int stories = options.scaled((int) Math.ceil(multiple * holds / TYPISTS_A_STORY));
      Step step = step(testbed, stories, label, measurements);
      steps.add(step);
      double best = steps.stream().mapToDouble(Step::saved).max().orElseThrow();
      double share = step.saved() / Math.min(best, step.offered());
      measurements.atLeast(label + "saved, of the best so far", "%", 100 * share, 90.0);
    }
    measurements.attach("steps", steps);
  }

  private Step step(Testbed testbed, int stories, String label, Measurements measurements) {
    var shape =
        new LoadShape(
            new LoadShape.Hot(stories, 0, TYPISTS_A_STORY, 0, false), LoadShape.Ordinary.NOBODY);
    int seconds = options.seconds();
    RunLatencies latencies;
    try (var run = new LoadRun(testbed, shape)) {
      run.arrive();
      var urgent = new UrgentRequests(testbed, seconds);
      run.begin(seconds);
      urgent.sendDuring(run);
      latencies = run.end();
      run.answerCheck().checkAll();
      urgent.addTo(measurements, label);
    }

    List<RunLatencies.Key> keys = latencies.keys();
    ToDoubleFunction<RunLatencies.Key> savedAt = key -> key.second() + key.savedMicros() / 1e6;
    ToDoubleFunction<RunLatencies.Key> seenAt =
        key -> key.second() + Math.max(key.savedMicros(), key.seenMicros()) / 1e6;
    var step = new Step(shape.laptops(), rate(keys, RunLatencies.Key::second), rate(keys, savedAt));
    measurements.atLeast(label + "keys saved", "a second", step.saved(), null);
    latencies.addLatencies(measurements, label, true, null);
    measurements.atMost(
        label + "saved or refused, worst",
        "ms",
        most(keys, RunLatencies.Key::answeredMicros) / 1e3,
        2_000.0);
    measurements.atMost(
        label + "from saved to seen, worst",
        "ms",
        most(keys, key -> key.seenMicros() - key.savedMicros()) / 1e3,
        2_000.0);
    measurements.add(
        label + "longest wait of any user", "ms", most(keys, RunLatencies.Key::savedMicros) / 1e3);
    measurements.atMost(
        label + "all saved and seen after the last key",
        "ms",
        1e3 * (most(keys, seenAt) - most(keys, RunLatencies.Key::second)),
        5_000.0);
    measurements.atMost(
        label + "moves for 100 laptops",
        "",
        100.0 * latencies.movesWhileTyping() / shape.laptops(),
        10.0);
    int onset = -options.warmUpSeconds();
    measurements.add(
        label + "of those, in the first two seconds",
        "",
        100.0 * latencies.moves(_ -> true, onset, onset + 2) / shape.laptops());
    measurements.add(label + "retryable refusals", "", latencies.retryableRefusals());
    measurements.atMost(label + "other refusals", "", latencies.otherRefusals(), 0.0);
    latencies.addCosts(measurements, label, null);
    testbed.say(label + step);
    return step;
  }

  /// How many keys a second have their `second` in the measured time.
  private double rate(List<RunLatencies.Key> keys, ToDoubleFunction<RunLatencies.Key> second) {
    int seconds = options.seconds();
    long count = keys.stream().mapToDouble(second).filter(at -> 0 <= at && at < seconds).count();
    return Math.rint((double) count / seconds);
  }

  private static double most(
      List<RunLatencies.Key> keys, ToDoubleFunction<RunLatencies.Key> figure) {
    return keys.stream().mapToDouble(figure).max().orElse(0);
  }
}
