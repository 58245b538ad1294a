package org.quillhouse.trials.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.harness.AnswerCheck;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.text.ProseGenerator;
import picocli.CommandLine.Command;

/// `quillhouse bench overload`: whether an overloaded story and a runaway robot slow the other
/// stories. The robot runs in part 1.
@Command(
    name = "overload",
    description = {
      "1,500 typists in a story of 20M characters, and a runaway feed, beside ordinary work.",
      "Each of those typists needs about 170 MB of heap, so this takes many parts."
    })
public final class OverloadBench extends ClusterBenchmark {
  @Override
  public void run(Testbed testbed, Measurements measurements) {
    var shape =
        new LoadShape(
            new LoadShape.Hot(1, 20_000_000, 1_500, 0, false), LoadShape.desk().ordinary());
    try (var run = new LoadRun(testbed, shape.scaled(options.scale()))) {
      run.arrive();
      var robot = new RunawayRobot(testbed);
      run.begin(options.seconds());
      while (testbed.barrier().isLeader() && run.second() < options.seconds()) {
        robot.push();
      }
      long fed = robot.savedCharacters();
      RunLatencies latencies = run.end();
      robot.finish(run.answerCheck());
      run.answerCheck().checkAll();
      RunLatencies.Latencies others = latencies.of(key -> !key.hot());
      measurements.atMost("other stories: saved p99", "ms", others.saved().p99(), 100.0);
      measurements.atMost("other stories: seen p99", "ms", others.seen().p99(), 100.0);
      latencies.addLatencies(measurements, "the overloaded story: ", true, null);
      measurements.add("the feed: saved", "chars/s", (double) fed / options.seconds());
      measurements.add(
          "retryable refusals", "", latencies.retryableRefusals() + robot.retryable.get());
      measurements.atMost(
          "other refusals", "", latencies.otherRefusals() + robot.permanent.get(), 0.0);
      latencies.addCosts(measurements, "", 2_048.0);
    }
  }

  /// A robot that pastes as fast as its laptop lets it. Only its own memory stops it: it keeps at
  /// most a few stories ahead of what is saved.
  private static final class RunawayRobot implements LaptopListener {
    private static final String USER = "feed";
    private static final int PASTE_CHARACTERS = 10_000;
    private static final int PASTES_A_STORY = 200;
    private static final int STORIES_AHEAD = 4;

    private final Testbed testbed;
    private final Laptop laptop;
    private final String text;
    private final List<String> stories = new ArrayList<>();
    private final AtomicInteger savedStories = new AtomicInteger();
    private final AtomicInteger retryable = new AtomicInteger();
    private final AtomicInteger permanent = new AtomicInteger();

    RunawayRobot(Testbed testbed) {
      this.testbed = testbed;
      laptop = testbed.start(USER, 0, this).join();
      text = new ProseGenerator(testbed.random(USER)).next(PASTES_A_STORY * PASTE_CHARACTERS);
    }

    void push() {
      if (stories.size() - savedStories.get() >= STORIES_AHEAD) {
        BoundedWaits.sleepMillis(1);
        return;
      }
      stories.add(testbed.story("feed-" + stories.size()));
      try (Story story = laptop.open(stories.getLast()).join()) {
        for (int at = 0; at < text.length(); at += PASTE_CHARACTERS) {
          story.insert(at, text.substring(at, at + PASTE_CHARACTERS));
        }
      }
    }

    long savedCharacters() {
      return (long) savedStories.get() * text.length();
    }

    void finish(AnswerCheck answerCheck) {
      BoundedWaits.until(() -> savedStories.get() == stories.size(), 300, "the feed is not saved");
      laptop.stop().join();
      stories.forEach(story -> answerCheck.expectSaved(story, USER, text.length()));
    }

    @Override
    public void onSaved(String story, long edit) {
      savedStories.addAndGet(edit == PASTES_A_STORY ? 1 : 0);
    }

    @Override
    public void onRefused(String story, boolean isRetryable, String reason) {
      (isRetryable ? retryable : permanent).incrementAndGet();
    }
  }
}
