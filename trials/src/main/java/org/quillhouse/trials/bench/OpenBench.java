package org.quillhouse.trials.bench;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.harness.AnswerCheck;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.LatencyHistogram;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.HotStoryWriter;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.text.BigStory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench open`. An open is timed from the laptop's start, with no connection and an
/// empty folder, until its text is in order and can be edited.
@Command(
    name = "open",
    description =
        "A new laptop opens an ordinary story; the big story; 600 open that at once, also while hot runs.")
public final class OpenBench extends ClusterBenchmark {
  private static final String USER = "newcomer";
  private static final int ORDINARY_CHARACTERS = 5_000;
  private static final int ALONE = 10;
  private static final int CROWD = 600;

  /// A copy of the big story, and the garbage that opening it leaves.
  private static final int HEAP_MEGABYTES_A_LAPTOP = 56;

  @Option(
      names = "--typists",
      description = "How many type while the last 600 open (default: 150).")
  int typists = BigStory.TYPISTS;

  record Latencies(List<Double> millis) {}

  private record Opened(Laptop laptop, Story story, double millis) {}

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    testbed.beginRun();
    long laptops = options.scaled(CROWD + typists) / testbed.barrier().parts();
    testbed.touchHeap(laptops * options.scaled(HEAP_MEGABYTES_A_LAPTOP));
    long heapBytes = Runtime.getRuntime().totalMemory();
    String ordinary = testbed.story("ordinary");
    String big = testbed.story("big");
    if (testbed.barrier().isLeader()) {
      testbed.say("typing the stories");
      new HotStoryWriter(testbed, ordinary, ORDINARY_CHARACTERS).typeTheRest();
      new HotStoryWriter(testbed, big, options.scaled(BigStory.CHARACTERS)).typeTheRest();
    }
    add(measurements, "an ordinary story", open(testbed, ordinary, ALONE, 1), 100);
    add(measurements, "the big story", open(testbed, big, ALONE, 1), 500);
    // The copies of laptops that have stopped are no crowd's to pay for.
    System.gc();
    LatencyHistogram crowd = open(testbed, big, options.scaled(CROWD), CROWD);
    measurements.add("600 at once, the median", "ms", crowd.median());
    measurements.atMost("600 at once, the last", "ms", crowd.worst(), 3_000.0);
    openWhileTyping(testbed, measurements);
    long grownBytes = Runtime.getRuntime().totalMemory() - heapBytes;
    measurements.add("growth of the laptops' heap meanwhile", "MB", (double) (grownBytes >> 20));
  }

  /// The newcomers stay until the typing ends, and must then have the typists' text.
  private void openWhileTyping(Testbed testbed, Measurements measurements) {
    var hot = new LoadShape.Hot(1, BigStory.CHARACTERS, typists, 0, false, 6);
    var shape = new LoadShape(hot, LoadShape.Ordinary.NOBODY);
    try (var run = new LoadRun(testbed, shape.scaled(options.scale()))) {
      run.arrive();
      System.gc();
      run.begin(options.seconds());
      run.sleepUntil(options.seconds() / 10.0);
      double began = run.second();
      List<Opened> opened = openAll(testbed, run.hotStory(0), options.scaled(CROWD), CROWD);
      LatencyHistogram crowd = latenciesOf(testbed.barrier(), opened);
      RunLatencies keys = run.end();
      checkAndStop(run.answerCheck(), opened);
      double until = began + crowd.worst() / 1000 + 1;
      var others = keys.of(key -> began <= key.second() && key.second() < until);
      String label = "600 while hot runs, ";
      measurements.add(label + "the median", "ms", crowd.median());
      measurements.atMost(label + "the last", "ms", crowd.worst(), 5_000.0);
      measurements.add(label + "typists' saved p99", "ms", others.saved().p99());
      measurements.atMost(label + "typists' seen p99", "ms", others.seen().p99(), 50.0);
      keys.addCosts(measurements, label, null);
    }
  }

  private static void add(
      Measurements measurements, String what, LatencyHistogram latencies, double target) {
    measurements.atMost(what + ", median of 10", "ms", latencies.median(), target);
    measurements.add(what + ", worst of them", "ms", latencies.worst());
  }

  private static LatencyHistogram open(Testbed testbed, String story, int count, int atOnce) {
    List<Opened> opened = openAll(testbed, story, count, atOnce);
    LatencyHistogram latencies = latenciesOf(testbed.barrier(), opened);
    checkAndStop(new AnswerCheck(testbed), opened);
    return latencies;
  }

  private static List<Opened> openAll(Testbed testbed, String story, int count, int atOnce) {
    Barrier barrier = testbed.barrier();
    List<Integer> mine =
        IntStream.range(0, count)
            .filter(i -> atOnce == 1 ? barrier.isLeader() : barrier.owns(i))
            .boxed()
            .toList();
    testbed.say("%d laptops open %s, %d at a time".formatted(count, story, atOnce));
    barrier.awaitOthers();
    long togetherNanos = System.nanoTime();
    return BoundedWaits.forEach(
        mine,
        atOnce,
        i -> open(testbed, story, i, atOnce == 1 ? System.nanoTime() : togetherNanos));
  }

  private static LatencyHistogram latenciesOf(Barrier barrier, List<Opened> opened) {
    var latencies = new LatencyHistogram();
    barrier
        .gather(new Latencies(opened.stream().map(Opened::millis).toList()), Latencies.class)
        .forEach(part -> part.millis().forEach(millis -> latencies.add((long) (1000 * millis))));
    barrier.awaitOthers();
    return latencies;
  }

  private static void checkAndStop(AnswerCheck answerCheck, List<Opened> opened) {
    opened.forEach(one -> answerCheck.expectEqual(one.story()));
    answerCheck.checkAll();
    BoundedWaits.forEach(opened, CROWD, one -> one.laptop().stop().thenApply(_ -> true));
  }

  private static CompletableFuture<Opened> open(
      Testbed testbed, String id, int number, long beganNanos) {
    return testbed
        .start(USER, number, new LaptopListener() {})
        .thenCompose(laptop ->
            laptop
                .open(id)
                .thenApplyAsync(
                    story -> {
                      story.moveCaret(story.length() / 2);
                      return new Opened(laptop, story, (System.nanoTime() - beganNanos) / 1e6);
                    },
                    laptop.thread()));
  }
}
