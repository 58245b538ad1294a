package org.quillhouse.trials.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.search.StoryListing;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.fixture.IndexCoverage;
import org.quillhouse.trials.bench.fixture.OldStories;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.LatencyHistogram;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.ResourceUsage;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// `quillhouse bench search`. One client asks one question at a time, of each node in turn. No two
/// questions that follow soon on each other are the same, so no answer comes from a cache.
@Command(name = "search", description = "The desk's list and searches, over a million stories.")
public final class SearchBench extends ClusterBenchmark {
  private static final double TARGET_MILLIS = 200;
  private static final int INDEXING_SECONDS = 7_200;
  private static final int DISKS_AT_ONCE = 10;
  private static final int FRESHNESS_TRIES = 10;

  /// Enough for every list, and every list of mine, to be checked in full.
  private static final int SCANNED = 10_000;

  private enum Kind {
    LIST("list"),
    MINE("mine"),
    RARE("search, a word of one story"),
    WORDS("search, two words"),
    PHRASE("search, a phrase of three");

    final String label;

    Kind(String label) {
      this.label = label;
    }
  }

  /// @param matches whether the old story with this number may be in the answer
  private record Query(String parameters, IntPredicate matches) {}

  @Option(names = "--stories", description = "How many to write first (default: 1,000,000).")
  int stories = 1_000_000;

  @SuppressWarnings("NullAway.Init")
  private OldStories oldStories;

  private final Map<Integer, String> latest = new HashMap<>();
  private String token = "";
  private double indexingSeconds;
  private int asked;

  @Override
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    if (options.dir != null) {
      throw new BenchFailure(
          "this benchmark fills the disks of its own cluster, and takes no --dir");
    }
    oldStories = new OldStories(options.scaled(stories), options.seed());
    for (int story = Math.max(0, oldStories.size() - SCANNED); story < oldStories.size(); story++) {
      latest.put(story, stemsOf(oldStories.text(story)));
    }
    return onCluster(
        barrier,
        options.nodes(),
        testbed -> {
          var cluster = (LocalCluster) testbed.cluster();
          token = cluster.token(oldStories.writer(0), "reader");
          testbed.say("filling the disks");
          cluster.kill(cluster.nodes());
          BoundedWaits.inParallel(
              cluster.nodes(),
              DISKS_AT_ONCE,
              node -> {
                oldStories.putOn(node);
                return true;
              });
          cluster.nodes().forEach(cluster::start);
          cluster.awaitReady();
          long began = System.nanoTime();
          awaitIndexed(testbed);
          indexingSeconds = (System.nanoTime() - began) / 1e9;
          return repeat(testbed);
        });
  }

  @Override
  public String checked() {
    return "Every answer was in order, had only stories that fit, and lacked none looked for.";
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    awaitIndexed(testbed);
    testbed.beginRun();
    measurements.add("stories", "", oldStories.size());
    measurements.add("indexing them from nothing", "s", indexingSeconds);
    List<Node> nodes = testbed.cluster().nodes();
    ask(testbed, nodes, options.warmUpSeconds(), new Measurements(), "");
    ResourceUsage before = ResourceUsage.read(testbed.cluster());
    int askedBefore = asked;
    ask(testbed, nodes, options.seconds(), measurements, "");
    double cores =
        ResourceUsage.read(testbed.cluster()).since(before).stream()
            .mapToDouble(ResourceUsage.Load::cores)
            .sum();
    int questions = (asked - askedBefore) * Kind.values().length;
    measurements.add(
        "all nodes' CPU for a question", "ms", cores * options.seconds() * 1000 / questions);
    measurements.add("a change tops the list, worst of ten", "ms", worstFreshnessMillis(testbed));
    double largest =
        nodes.stream()
            .mapToDouble(node -> testbed.cluster().metric(node, "process_resident_memory_bytes"))
            .max()
            .orElseThrow();
    measurements.add("largest node", "MB", largest / (1 << 20));

    var cluster = (LocalCluster) testbed.cluster();
    String rack = nodes.getFirst().rack();
    List<Node> lost = nodes.stream().filter(node -> node.rack().equals(rack)).toList();
    cluster.kill(lost);
    List<Node> left = nodes.stream().filter(node -> !lost.contains(node)).toList();
    ask(testbed, left, options.seconds(), measurements, "rack down: ");
    lost.forEach(cluster::start);
    cluster.awaitReady();
  }

  private void awaitIndexed(Testbed testbed) {
    long deadline = System.nanoTime() + INDEXING_SECONDS * 1_000_000_000L;
    for (int copies, tries = 0;
        (copies = IndexCoverage.shardsOn(testbed.cluster().nodes(), testbed.cluster()))
            < Placement.HOMES * Shards.DEFAULT.count(); ) {
      if (System.nanoTime() - deadline > 0) {
        throw new BenchFailure("the indexes did not catch up");
      }
      if (tries++ % 20 == 0) {
        testbed.say(copies + " copies of shards are indexed");
      }
      BoundedWaits.sleepMillis(1_000);
    }
  }

  private void ask(
      Testbed testbed, List<Node> nodes, int seconds, Measurements measurements, String when) {
    RandomGenerator random = testbed.random("questions " + asked);
    List<LatencyHistogram> histograms =
        Arrays.stream(Kind.values()).map(_ -> new LatencyHistogram()).toList();
    int partial = 0;
    for (long end = System.nanoTime() + seconds * 1_000_000_000L; System.nanoTime() - end < 0; ) {
      for (Kind kind : Kind.values()) {
        int source = random.nextInt(oldStories.size());
        int limit = 30 + asked % 41;
        Query query = draw(kind, source, random);
        Node node = nodes.get(random.nextInt(nodes.size()));
        long began = System.nanoTime();
        StoryListing result = get(testbed, node, query.parameters() + "&limit=" + limit);
        histograms.get(kind.ordinal()).add((System.nanoTime() - began) / 1000);
        partial += result.partial() ? 1 : 0;
        check(query, limit, source, result);
      }
      asked++;
    }
    for (Kind kind : Kind.values()) {
      LatencyHistogram histogram = histograms.get(kind.ordinal());
      measurements.add(when + kind.label + ": median", "ms", histogram.median());
      measurements.atMost(when + kind.label + ": p99", "ms", histogram.p99(), TARGET_MILLIS);
    }
    measurements.add(when + "questions of each kind", "", (double) histograms.getFirst().count());
    measurements.atMost(when + "partial answers", "", partial, 0.0);
  }

  /// Words are drawn from a story, so the common ones come up as often as they occur.
  private Query draw(Kind kind, int story, RandomGenerator random) {
    List<String> words = List.of(oldStories.text(story).strip().split("\\s+", -1));
    int at = random.nextInt(words.size() - 10);
    String one = words.get(at);
    String other = words.get(at + 7);
    String three = String.join(" ", words.subList(at, at + 3));
    return switch (kind) {
      case LIST -> new Query("mine=false", _ -> true);
      case MINE -> new Query("mine=true", n -> oldStories.writer(n).equals(oldStories.writer(0)));
      case RARE -> new Query(search(oldStories.ownWord(story)), n -> n == story);
      case WORDS -> new Query(search(one + " " + other), having(one).and(having(other)));
      case PHRASE -> new Query(search('"' + three + '"'), having(three));
    };
  }

  /// An answer has only stories that match, latest first. Unless it says that it is partial, it
  /// leaves out none of the latest [#SCANNED], nor `source`, except to keep to its limit.
  private void check(Query query, int limit, int source, StoryListing result) {
    List<Integer> found =
        result.stories().stream()
            .map(summary -> oldStories.numberOf(summary.id()))
            .dropWhile(number -> number < 0)
            .toList();
    int oldest = result.stories().size() < limit || found.isEmpty() ? 0 : found.getLast();
    boolean right =
        result.stories().size() <= limit
            && found.equals(found.stream().distinct().sorted(Comparator.reverseOrder()).toList())
            && found.stream().allMatch(number -> number >= 0 && query.matches().test(number))
            && (result.partial()
                || Stream.concat(Stream.of(source), latest.keySet().stream())
                    .filter(number -> number >= oldest && query.matches().test(number))
                    .allMatch(found::contains));
    if (!right) {
      throw new BenchFailure("the answer to " + query.parameters() + " is wrong: " + result);
    }
  }

  /// From a key in a new story, and then in the same story again, until a node lists it first.
  private double worstFreshnessMillis(Testbed testbed) {
    List<Node> nodes = testbed.cluster().nodes();
    Laptop laptop = testbed.start(oldStories.writer(0), 0, new LaptopListener() {}).join();
    long worstNanos = 0;
    for (int i = 0; i < FRESHNESS_TRIES; i++) {
      Node node = nodes.get(i % nodes.size());
      try (Story story = laptop.open(testbed.story("fresh-" + i % (FRESHNESS_TRIES / 2))).join()) {
        long began = System.nanoTime();
        story.type("Z");
        BoundedWaits.until(
            () ->
                get(testbed, node, "limit=1").stories().stream()
                    .anyMatch(summary -> summary.id().equals(story.id())),
            60,
            "a change never reached the list");
        worstNanos = Math.max(worstNanos, System.nanoTime() - began);
      }
    }
    laptop.stop().join();
    return worstNanos / 1e6;
  }

  private IntPredicate having(String words) {
    String wanted = stemsOf(words);
    return story ->
        Objects.requireNonNullElseGet(latest.get(story), () -> stemsOf(oldStories.text(story)))
            .contains(wanted);
  }

  /// With a space on each side of every one. A search ignores English endings, which some of the
  /// made-up words have.
  private static String stemsOf(String text) {
    var words = new WhitespaceTokenizer();
    words.setReader(new StringReader(text));
    var stems = new StringBuilder(" ");
    try (var stemmer = new PorterStemFilter(words)) {
      CharTermAttribute stem = stemmer.getAttribute(CharTermAttribute.class);
      for (stemmer.reset(); stemmer.incrementToken(); ) {
        stems.append(stem).append(' ');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return stems.toString();
  }

  private static String search(String words) {
    return "q=" + URLEncoder.encode(words, UTF_8);
  }

  private StoryListing get(Testbed testbed, Node node, String parameters) {
    JsonNode answer = testbed.get(node, "/api/stories?" + parameters, token).join();
    return JsonMapper.shared().treeToValue(answer, StoryListing.class);
  }
}
