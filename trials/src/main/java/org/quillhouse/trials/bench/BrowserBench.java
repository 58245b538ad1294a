package org.quillhouse.trials.bench;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.format.Style;
import org.quillhouse.trials.bench.fixture.Chromium;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.LatencyHistogram;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.LoadRun;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.OfflineReporter;
import org.quillhouse.trials.bench.text.BigStory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/// `quillhouse bench browser`. The editor, in a real Chromium, joins `hot` as one more typist.
@Command(
    name = "browser",
    description = "The editor opens the big story and types in it, among 150 others and merges.")
public final class BrowserBench extends ClusterBenchmark {
  private static final String USER = "journalist";
  private static final int KEYS_A_SECOND = 10;
  private static final int OPENING_SECONDS = 10;
  private static final int MERGING_SECONDS = 8;
  private static final int CROWD_SECONDS = 15;

  /// The others type so much longer, so that a slow open is a miss and not a failure.
  private static final int SPARE_SECONDS = 12;

  /// How long the browser may take over a request, beyond the time that it is asked to type for.
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Option(names = "--marks", description = "How often the story has been formatted (20,000).")
  private int marks = 20_000;

  @Option(names = "--crowd", description = "How many reporters then return together (50).")
  private int crowdSize = 50;

  @Option(names = "--backlog", description = "How they have typed: SCATTERED (default) or TYPED.")
  private OfflineReporter.Backlog backlog = OfflineReporter.Backlog.SCATTERED;

  public BrowserBench() {
    options.tls = false;
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    if (testbed.barrier().parts() > 1) {
      throw new BenchFailure("this benchmark runs in one part");
    }
    try (var run = new LoadRun(testbed, LoadShape.hot(false).scaled(options.scale()));
        var browser = new Chromium(testbed.log("browser"))) {
      String story = run.hotStory(0);
      String address = testbed.cluster().urls().getFirst() + "/stories/" + story;
      String signInUrl = address + "#token=" + testbed.cluster().token(USER, "reporter");
      var reporter = new OfflineReporter(0);
      int offlineKeys = options.scaled(BigStory.OFFLINE_KEYS);
      reporter.typeOffline(testbed, run, offlineKeys);
      List<OfflineReporter> crowd =
          IntStream.rangeClosed(1, options.scaled(crowdSize))
              .mapToObj(OfflineReporter::new)
              .toList();
      BoundedWaits.inParallel(
          crowd,
          Math.max(1, crowd.size()),
          each -> each.typeOffline(testbed, run, offlineKeys, backlog));
      run.arrive();
      format(testbed, story);
      run.showCarets();
      int seconds = OPENING_SECONDS + options.seconds() + MERGING_SECONDS + CROWD_SECONDS;
      run.begin(seconds + SPARE_SECONDS);

      JsonNode first = browser.ask("open " + signInUrl, PATIENCE);
      run.sleepUntil(OPENING_SECONDS * 0.7);
      JsonNode again = browser.ask("open " + address, PATIENCE);
      JsonNode steady = type(browser, options.seconds());
      reporter.laptop().thread().execute(reporter.laptop()::online);
      JsonNode merging = type(browser, MERGING_SECONDS);
      browser.ask("watch", PATIENCE);
      crowd.forEach(each -> each.laptop().thread().execute(each.laptop()::online));
      double returned = run.second();
      JsonNode crowded = type(browser, CROWD_SECONDS);
      if (run.second() > seconds + SPARE_SECONDS) {
        throw new BenchFailure(
            "the browser took so long that the others had stopped typing; its opens took "
                + first
                + " and "
                + again);
      }
      run.end();
      List<Double> saved =
          BoundedWaits.forEach(crowd, Math.max(1, crowd.size()), OfflineReporter::saved);

      int keys = KEYS_A_SECOND * (options.seconds() + MERGING_SECONDS + CROWD_SECONDS);
      BoundedWaits.until(
          () -> stepsOfUser(reporter.story(), Edit.Insert.class) >= keys,
          PATIENCE.toSeconds(),
          "the browser's keys did not all reach a colleague");
      // A key may come with a mark, or with a claim that it met a colleague's change unnoticed.
      int others =
          stepsOfUser(reporter.story(), Edit.Field.class)
              + stepsOfUser(reporter.story(), Edit.Annotation.class);
      run.answerCheck().expectSaved(story, USER, keys + others);
      run.answerCheck().expectSaved(story, reporter.user(), offlineKeys);
      crowd.forEach(each -> run.answerCheck().expectSaved(story, each.user(), offlineKeys));
      run.answerCheck().expectEqual(reporter.story());
      run.answerCheck().checkAll();
      if (!browser.ask("text", PATIENCE).path("text").asString().equals(reporter.story().text())) {
        throw new BenchFailure("the browser's text differs from the cluster's");
      }
      // Only now is the page known to have them all.
      JsonNode shown = browser.ask("shown", PATIENCE);
      crowd.forEach(each -> each.laptop().stop().join());
      reporter.laptop().stop().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();

      measurements.atMost(
          "opens, new to this browser", "ms", first.path("millis").asDouble(), 1_000.0);
      measurements.atMost(
          "opens, from its own copy", "ms", again.path("millis").asDouble(), 1_000.0);
      add(measurements, "typing: ", steady, 32.0);
      add(measurements, "during a merge: ", merging, null);
      measurements.add(
          "a crowd's backlogs: saved",
          "ms",
          1000 * (saved.stream().reduce(returned, Math::max) - returned));
      measurements.atMost(
          "a crowd's backlogs: shown",
          "ms",
          shown.path("millis").asDouble(),
          backlog == OfflineReporter.Backlog.SCATTERED ? 3_000.0 : 1_500.0);
      add(measurements, "during a crowd's merge: ", crowded, null);
    }
  }

  /// Each mark has a random style, on up to 40 characters or on their paragraphs.
  private void format(Testbed testbed, String id) {
    Laptop laptop = testbed.start("sub-editor", 0, new LaptopListener() {}).join();
    Story story = laptop.open(id).join();
    var random = testbed.random("marks");
    for (int i = 0; i < marks * options.scale(); i++) {
      int from = random.nextInt(story.length() - 40);
      int to = from + 1 + random.nextInt(40);
      Style style = Style.values()[random.nextInt(Style.values().length)];
      var _ =
          style == Style.LINK
              ? story.link(from, to, "https://wire.example/" + i)
              : story.format(from, to, style);
    }
    story.saved().join();
    laptop.stop().join();
  }

  private static int stepsOfUser(Story story, Class<? extends Edit> kind) {
    return story.read(copy ->
        copy.history().authorsOf(USER).stream()
            .flatMap(by -> copy.history().editsOf(by, 0, copy.history().count(by)).stream())
            .filter(kind::isInstance)
            .mapToInt(edit -> edit.end() - edit.number())
            .sum());
  }

  private JsonNode type(Chromium browser, int seconds) {
    return browser.ask(
        "type " + KEYS_A_SECOND * seconds + " " + options.seed(), PATIENCE.plusSeconds(seconds));
  }

  private static void add(
      Measurements measurements, String label, JsonNode typed, @Nullable Double p99) {
    LatencyHistogram latencies = histogramOf(typed.path("millis"));
    measurements.add(label + "key to paint, median", "ms", latencies.median());
    measurements.atMost(label + "key to paint, p99", "ms", latencies.p99(), p99);
    measurements.atMost(label + "key to paint, worst", "ms", latencies.worst(), 100.0);
    measurements.add(
        label + "keys sent late, p99", "ms", histogramOf(typed.path("lateMillis")).p99());
    measurements.atLeast(label + "people shown", "people", typed.path("people").asDouble(), null);
    measurements.atLeast(
        label + "the page's text grew by", "words", typed.path("words").asDouble(), null);
  }

  private static LatencyHistogram histogramOf(JsonNode millis) {
    var histogram = new LatencyHistogram();
    millis.forEach(wait -> histogram.add(Math.round(1000 * wait.asDouble())));
    return histogram;
  }
}
