package org.quillhouse.trials.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.text.Prose;
import picocli.CommandLine.Command;

/// `quillhouse bench overload`. The feed runs in the leading part.
@Command(
    name = "overload",
    description = {
      "1,500 typists in a story of 20M characters, and a runaway feed, beside ordinary work.",
      "Each of those typists needs about 170 MB of heap, so this takes many parts."
    })
public final class OverloadBench extends ClusterBenchmark {
  @Override
  void run(Rig rig, Figures figures) {
    var shape = new Shape(new Shape.Hot(1, 20_000_000, 1_500, 0, false), Shape.desk().ordinary());
    try (var shift = new Shift(rig, shape.scaled(options.scale))) {
      shift.arrive();
      var feed = new Feed(rig);
      shift.begin(options.seconds);
      while (rig.meeting().isLeader() && shift.second() < options.seconds) {
        feed.push();
      }
      long fed = feed.savedCharacters();
      Outcome outcome = shift.end();
      feed.finish(shift.audit());
      shift.audit().checkAll();
      Outcome.Waited others = outcome.of(key -> !key.hot());
      figures.atMost("other stories: saved p99", "ms", others.saved().p99(), 100.0);
      figures.atMost("other stories: seen p99", "ms", others.seen().p99(), 100.0);
      outcome.addWaits(figures, "the overloaded story: ", true, null);
      figures.add("the feed: saved", "chars/s", (double) fed / options.seconds);
      figures.add("retryable refusals", "", outcome.retryableRefusals() + feed.retryable.get());
      figures.atMost("other refusals", "", outcome.otherRefusals() + feed.permanent.get(), 0.0);
      outcome.addCosts(figures, "", 512.0);
    }
  }

  /// A robot that pastes as fast as its laptop lets it. Only its own memory stops it: it keeps at
  /// most a few stories ahead of what is saved.
  private static final class Feed implements LaptopListener {
    private static final String USER = "feed";
    private static final int PASTE_CHARACTERS = 10_000;
    private static final int PASTES_A_STORY = 200;
    private static final int STORIES_AHEAD = 4;

    private final Rig rig;
    private final Laptop laptop;
    private final String text;
    private final List<String> stories = new ArrayList<>();
    private final AtomicInteger savedStories = new AtomicInteger();
    private final AtomicInteger retryable = new AtomicInteger();
    private final AtomicInteger permanent = new AtomicInteger();

    Feed(Rig rig) {
      this.rig = rig;
      laptop = rig.start(USER, 0, this).join();
      text = new Prose(rig.random(USER)).next(PASTES_A_STORY * PASTE_CHARACTERS);
    }

    void push() {
      if (stories.size() - savedStories.get() >= STORIES_AHEAD) {
        Waits.sleepMillis(1);
        return;
      }
      stories.add(rig.story("feed-" + stories.size()));
      try (Story story = laptop.open(stories.getLast()).join()) {
        for (int at = 0; at < text.length(); at += PASTE_CHARACTERS) {
          story.insert(at, text.substring(at, at + PASTE_CHARACTERS));
        }
      }
    }

    long savedCharacters() {
      return (long) savedStories.get() * text.length();
    }

    void finish(Audit audit) {
      Waits.until(() -> savedStories.get() == stories.size(), 300, "the feed is not saved");
      laptop.stop().join();
      stories.forEach(story -> audit.expectSaved(story, USER, text.length()));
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
