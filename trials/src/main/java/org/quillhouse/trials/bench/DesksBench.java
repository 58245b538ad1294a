package org.quillhouse.trials.bench;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.LatencyHistogram;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.ResourceUsage;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// `quillhouse bench desks`. Each editor asks as the first page does when it is filtered by a desk.
/// Stories are handed in meanwhile, and each is timed from its save until each editor of its desk
/// has it in a list.
@Command(name = "desks", description = "1,200 editors on 70 desks wait for hand-ins.")
public final class DesksBench extends ClusterBenchmark {
  private static final int DESKS = 70;
  private static final int POLL_MILLIS = 10_000;
  private static final int RETRY_MILLIS = 2_000;
  private static final int HAND_IN_GAP_MILLIS = 500;

  @Option(names = "--searches", description = "Each desk's list is also a search of its own.")
  boolean hasSearches;

  private final Map<String, Long> handedInAtNanos = new ConcurrentHashMap<>();
  private final LongAdder answers = new LongAdder();
  private final LongAdder badAnswers = new LongAdder();
  private volatile long lastBadNanos;
  private int stories;

  @Override
  public String checked() {
    return "Every editor saw every hand-in of their desk, and no story of another.";
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    ClusterDirectory cluster = testbed.cluster();
    try (var pool = new LaptopPool(cluster.ca(), 1)) {
      var login = LaptopOptions.of(cluster.token("ana", "reporter"), cluster.urls());
      Laptop laptop =
          pool.start(cluster.dir().resolve("laptop-" + stories), login, new LaptopListener() {})
              .join();
      while (stories < options.scaled(1_000)) {
        handIn(laptop);
      }
      int editors = options.scaled(1_200);
      var isOver = new AtomicBoolean();
      long arrivedNanos = System.nanoTime();
      lastBadNanos = arrivedNanos;
      var pages =
          CompletableFuture.supplyAsync(
              () ->
                  BoundedWaits.inParallel(
                      IntStream.range(0, editors).boxed().toList(),
                      editors,
                      it -> watch(cluster, it, editors, isOver)),
              Thread::startVirtualThread);
      BoundedWaits.sleepMillis(1_000L * options.warmUpSeconds());
      handedInAtNanos.clear();
      answers.reset();
      badAnswers.reset();
      ResourceUsage before = ResourceUsage.read(cluster);
      for (int i = 0; i < 1_000 * options.seconds() / HAND_IN_GAP_MILLIS; i++) {
        handIn(laptop);
        BoundedWaits.sleepMillis(HAND_IN_GAP_MILLIS);
      }
      double cores =
          ResourceUsage.read(cluster).since(before).stream()
              .mapToDouble(ResourceUsage.Load::cores)
              .sum();
      BoundedWaits.sleepMillis(15_000);
      isOver.set(true);
      LatencyHistogram seen = latenciesIn(pages.join());
      measurements.add("hand-in to list, median", "ms", seen.median());
      measurements.atMost("hand-in to list, p99", "ms", seen.p99(), 2_000.0);
      measurements.atMost("hand-in to list, worst", "ms", seen.worst(), 2_000.0);
      measurements.add(
          "answers that were 503 or partial", "%", 100.0 * badAnswers.sum() / answers.sum());
      measurements.add(
          "last such answer, after editors arrived", "s", (lastBadNanos - arrivedNanos) / 1e9);
      measurements.add("all nodes' CPU", "cores", cores);
    }
  }

  private LatencyHistogram latenciesIn(List<Map<String, Long>> pages) {
    var latencies = new LatencyHistogram();
    for (int editor = 0; editor < pages.size(); editor++) {
      for (Map.Entry<String, Long> handIn : handedInAtNanos.entrySet()) {
        Long seenNanos = pages.get(editor).get(handIn.getKey());
        if (handIn.getKey().startsWith(deskOf(editor) + "-") != (seenNanos != null)) {
          throw new BenchFailure(
              "editor "
                  + editor
                  + (seenNanos == null ? " never saw " : " was shown ")
                  + handIn.getKey());
        } else if (seenNanos != null) {
          latencies.add((seenNanos - handIn.getValue()) / 1_000);
        }
      }
    }
    return latencies;
  }

  private void handIn(Laptop laptop) {
    String desk = deskOf(stories);
    try (Story story = laptop.open(desk + "-" + stories++).join()) {
      story.insert(0, "The council voted on Tuesday. ".repeat(80));
      story.setField("desk", desk);
      story.setField("state", "ready");
      story.saved().join();
      handedInAtNanos.put(story.id(), System.nanoTime());
    }
  }

  /// Returns when it first saw each story.
  private Map<String, Long> watch(
      ClusterDirectory cluster, int editor, int editors, AtomicBoolean isOver) {
    String token = cluster.unlistedToken("editor-" + editor, "editor");
    Node node = cluster.nodes().get(editor / DESKS % cluster.nodes().size());
    Function<String, JsonNode> list =
        query -> {
          Answer answer =
              cluster
                  .send(
                      cluster.request(node, "/api/" + query).timeout(Duration.ofSeconds(20)), token)
                  .join();
          JsonNode page =
              JsonMapper.shared().readTree(answer.status() == 200 ? answer.body() : "{}");
          answers.increment();
          if (page.path("partial").asBoolean(true)) {
            badAnswers.increment();
            lastBadNanos = System.nanoTime();
          }
          return page;
        };
    var seen = new ConcurrentHashMap<String, Long>();
    String desk = deskOf(editor);
    String shown =
        "stories?state=ready&count=true&desk=" + desk + (hasSearches ? "&q=council+" + desk : "");
    BoundedWaits.sleepMillis((long) POLL_MILLIS * editor / editors);
    var changes = new Semaphore(0);
    Thread.startVirtualThread(() -> {
      int failures = 0;
      String whole = "";
      for (String unlike = ""; !isOver.get(); ) {
        JsonNode queue = list.apply("ready?desk=" + desk + "&unlike=" + unlike);
        unlike = queue.path("digest").asString("");
        boolean isWhole = !queue.path("partial").asBoolean(true);
        boolean isFirst = whole.isEmpty() && failures == 0;
        changes.release(isWhole && !isFirst && !unlike.equals(whole) ? 1 : 0);
        if (unlike.isEmpty()) {
          failures++;
        } else {
          whole = isWhole ? unlike : "";
          failures = isWhole ? 0 : 1;
        }
        BoundedWaits.sleepMillis(failures > 0 ? inStep(editor, failures) : 0);
      }
    });
    try {
      int failures = 0;
      while (!isOver.get()) {
        JsonNode page = list.apply(shown);
        page.path("stories")
            .findValuesAsString("id")
            .forEach(id -> seen.putIfAbsent(id, System.nanoTime()));
        failures = page.path("partial").asBoolean(true) ? failures + 1 : 0;
        var _ = changes.tryAcquire(inStep(editor, failures), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return seen;
  }

  /// Until the next moment at which all of a desk's editors ask.
  private static long inStep(int editor, int failures) {
    long periodMillis =
        failures == 0 ? POLL_MILLIS : Math.min(failures * RETRY_MILLIS, POLL_MILLIS);
    long phaseMillis = periodMillis * (editor % DESKS) / DESKS;
    return periodMillis - (System.currentTimeMillis() + phaseMillis) % periodMillis;
  }

  private static String deskOf(int number) {
    return "desk" + number % DESKS;
  }
}
