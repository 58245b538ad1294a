package org.quillhouse.trials.bench;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.text.BigStory;
import picocli.CommandLine.Command;

/// `quillhouse bench open`. An open is timed from the laptop's start, with no connection and an
/// empty folder, until its text is in order and can be edited.
@Command(
    name = "open",
    description = "A new laptop opens an ordinary story; the big story; 600 open that at once.")
public final class OpenBench extends ClusterBenchmark {
  private static final String USER = "newcomer";
  private static final int ORDINARY_CHARACTERS = 5_000;
  private static final int ALONE = 10;
  private static final int CROWD = 600;

  record Waited(List<Double> millis) {}

  private record Opened(Laptop laptop, Story story, double millis) {}

  @Override
  void run(Rig rig, Figures figures) {
    rig.beginRun();
    String ordinary = rig.story("ordinary");
    String big = rig.story("big");
    if (rig.meeting().isLeader()) {
      rig.say("typing the stories");
      new HotStory(rig, ordinary, ORDINARY_CHARACTERS).typeTheRest();
      new HotStory(rig, big, options.scaled(BigStory.CHARACTERS)).typeTheRest();
    }
    add(figures, "an ordinary story", open(rig, ordinary, ALONE, 1), 100);
    add(figures, "the big story", open(rig, big, ALONE, 1), 500);
    Spread crowd = open(rig, big, options.scaled(CROWD), CROWD);
    figures.add("600 at once, the median", "ms", crowd.median());
    figures.atMost("600 at once, the last", "ms", crowd.worst(), 3_000.0);
  }

  private static void add(Figures figures, String what, Spread waits, double target) {
    figures.atMost(what + ", median of 10", "ms", waits.median(), target);
    figures.add(what + ", worst of them", "ms", waits.worst());
  }

  private static Spread open(Rig rig, String story, int count, int atOnce) {
    Meeting meeting = rig.meeting();
    List<Integer> mine =
        IntStream.range(0, count)
            .filter(i -> atOnce == 1 ? meeting.isLeader() : meeting.owns(i))
            .boxed()
            .toList();
    rig.say("%d laptops open %s, %d at a time".formatted(count, story, atOnce));
    meeting.awaitOthers();
    long togetherNanos = System.nanoTime();
    List<Opened> opened =
        Waits.forEach(
            mine,
            atOnce,
            i -> open(rig, story, i, atOnce == 1 ? System.nanoTime() : togetherNanos));
    var waits = new Spread();
    meeting
        .gather(new Waited(opened.stream().map(Opened::millis).toList()), Waited.class)
        .forEach(part -> part.millis().forEach(millis -> waits.add((long) (1000 * millis))));
    meeting.awaitOthers();
    var audit = new Audit(rig);
    opened.forEach(one -> audit.expectEqual(one.story()));
    audit.checkAll();
    Waits.forEach(opened, CROWD, one -> one.laptop().stop().thenApply(_ -> true));
    return waits;
  }

  private static CompletableFuture<Opened> open(Rig rig, String id, int number, long beganNanos) {
    return rig.start(USER, number, new LaptopListener() {})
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
