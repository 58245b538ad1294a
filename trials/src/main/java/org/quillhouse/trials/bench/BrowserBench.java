package org.quillhouse.trials.bench;

import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.text.BigStory;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/// `quillhouse bench browser`. The editor, in a real Chromium, joins `hot` as one more typist.
@Command(
    name = "browser",
    description = "The editor opens the big story and types in it, among 150 others and a merge.")
public final class BrowserBench extends ClusterBenchmark {
  private static final String USER = "journalist";
  private static final int KEYS_A_SECOND = 10;
  private static final int OPENING_SECONDS = 10;
  private static final int MERGING_SECONDS = 8;

  @Override
  void run(Rig rig, Figures figures) {
    if (rig.meeting().parts() > 1) {
      throw new BenchFailure("this benchmark runs in one part");
    }
    try (var shift = new Shift(rig, Shape.hot(false).scaled(options.scale));
        var browser = new Chromium()) {
      String story = shift.hotStory(0);
      String address = rig.cluster().urls().getFirst() + "/stories/" + story;
      String link = address + "#token=" + rig.cluster().token(USER, "reporter");
      var reporter = new Reporter(0);
      int offlineKeys = options.scaled(BigStory.OFFLINE_KEYS);
      reporter.typeOffline(rig, shift, offlineKeys);
      shift.arrive();
      shift.showCarets();
      int seconds = OPENING_SECONDS + options.seconds + MERGING_SECONDS;
      shift.begin(seconds + 2);

      JsonNode first = browser.ask("open " + link);
      shift.sleepUntil(OPENING_SECONDS * 0.7);
      JsonNode again = browser.ask("open " + address);
      JsonNode steady = type(browser, options.seconds);
      reporter.laptop().thread().execute(reporter.laptop()::online);
      JsonNode merging = type(browser, MERGING_SECONDS);
      if (shift.second() > seconds + 2) {
        throw new BenchFailure("the browser took so long that the others had stopped typing");
      }
      shift.end();

      shift.audit().expectSaved(story, USER, KEYS_A_SECOND * (options.seconds + MERGING_SECONDS));
      shift.audit().expectSaved(story, reporter.user(), offlineKeys);
      shift.audit().expectEqual(reporter.story());
      shift.audit().checkAll();
      if (!browser.ask("text").path("text").asString().equals(reporter.story().text())) {
        throw new BenchFailure("the browser's text differs from the cluster's");
      }
      reporter.laptop().stop().join();

      figures.atMost("opens, new to this browser", "ms", first.path("millis").asDouble(), 1_000.0);
      figures.atMost("opens, from its own copy", "ms", again.path("millis").asDouble(), 1_000.0);
      add(figures, "typing: ", steady, 32.0);
      add(figures, "during a merge: ", merging, null);
    }
  }

  private JsonNode type(Chromium browser, int seconds) {
    return browser.ask("type " + KEYS_A_SECOND * seconds + " " + options.seed);
  }

  private static void add(Figures figures, String label, JsonNode typed, @Nullable Double p99) {
    Spread waits = spread(typed.path("millis"));
    figures.add(label + "key to paint, median", "ms", waits.median());
    figures.atMost(label + "key to paint, p99", "ms", waits.p99(), p99);
    figures.atMost(label + "key to paint, worst", "ms", waits.worst(), 100.0);
    figures.add(label + "keys sent late, p99", "ms", spread(typed.path("lateMillis")).p99());
    figures.atLeast(label + "people shown", "people", typed.path("people").asDouble(), null);
    figures.atLeast(
        label + "the page's text grew by", "words", typed.path("words").asDouble(), null);
  }

  private static Spread spread(JsonNode millis) {
    var spread = new Spread();
    millis.forEach(wait -> spread.add(Math.round(1000 * wait.asDouble())));
    return spread;
  }
}
