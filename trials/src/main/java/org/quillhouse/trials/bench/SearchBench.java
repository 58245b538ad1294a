package org.quillhouse.trials.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.desk.Listing;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.LaptopListener;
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

  /// @param fits whether a story of the archive may be in the answer
  private record Query(String parameters, IntPredicate fits) {}

  @Option(names = "--stories", description = "How many to write first (default: 1,000,000).")
  int stories = 1_000_000;

  @SuppressWarnings("NullAway.Init")
  private Archive archive;

  private final Map<Integer, String> latest = new HashMap<>();
  private String token = "";
  private double indexingSeconds;
  private int asked;

  @Override
  List<Figures> runAll(Meeting meeting) throws IOException {
    if (options.dir != null) {
      throw new BenchFailure(
          "this benchmark fills the disks of its own cluster, and takes no --dir");
    }
    archive = new Archive(options.scaled(stories), options.seed);
    for (int story = Math.max(0, archive.size() - SCANNED); story < archive.size(); story++) {
      latest.put(story, wordsOf(story));
    }
    return onCluster(
        meeting,
        options.nodes,
        rig -> {
          var cluster = (LocalCluster) rig.cluster();
          token = cluster.token(archive.writer(0), "reader");
          rig.say("filling the disks");
          cluster.kill(cluster.nodes());
          Waits.inParallel(
              cluster.nodes(),
              DISKS_AT_ONCE,
              node -> {
                archive.putOn(node);
                return true;
              });
          cluster.nodes().forEach(cluster::start);
          cluster.awaitReady();
          long began = System.nanoTime();
          awaitIndexed(rig);
          indexingSeconds = (System.nanoTime() - began) / 1e9;
          return repeat(rig);
        });
  }

  @Override
  String checked() {
    return "Every answer was in order, had only stories that fit, and lacked none looked for.";
  }

  @Override
  void run(Rig rig, Figures figures) {
    awaitIndexed(rig);
    rig.beginRun();
    figures.add("stories", "", archive.size());
    figures.add("indexing them from nothing", "s", indexingSeconds);
    List<Node> nodes = rig.cluster().nodes();
    ask(rig, nodes, options.warmUpSeconds, new Figures(), "");
    Usage before = Usage.read(rig.cluster());
    int askedBefore = asked;
    ask(rig, nodes, options.seconds, figures, "");
    double cores =
        Usage.read(rig.cluster()).since(before).stream().mapToDouble(Usage.Load::cores).sum();
    int questions = (asked - askedBefore) * Kind.values().length;
    figures.add("all nodes' CPU for a question", "ms", cores * options.seconds * 1000 / questions);
    figures.add("a change tops the list, worst of ten", "ms", worstFreshnessMillis(rig));
    double largest =
        nodes.stream()
            .mapToDouble(node -> rig.cluster().metric(node, "process_resident_memory_bytes"))
            .max()
            .orElseThrow();
    figures.add("largest node", "MB", largest / (1 << 20));

    var cluster = (LocalCluster) rig.cluster();
    String rack = nodes.getFirst().rack();
    List<Node> lost = nodes.stream().filter(node -> node.rack().equals(rack)).toList();
    cluster.kill(lost);
    List<Node> left = nodes.stream().filter(node -> !lost.contains(node)).toList();
    ask(rig, left, options.seconds, figures, "rack down: ");
    lost.forEach(cluster::start);
    cluster.awaitReady();
  }

  private void awaitIndexed(Rig rig) {
    long deadline = System.nanoTime() + INDEXING_SECONDS * 1_000_000_000L;
    for (int copies, tries = 0; (copies = coveredCopies(rig)) < Placement.HOMES * Shards.COUNT; ) {
      if (System.nanoTime() - deadline > 0) {
        throw new BenchFailure("the indexes did not catch up");
      }
      if (tries++ % 20 == 0) {
        rig.say(copies + " copies of shards are indexed");
      }
      Waits.sleepMillis(1_000);
    }
  }

  private int coveredCopies(Rig rig) {
    Map<String, Object> everything =
        Map.of(
            "question", Map.of("words", "", "writer", "", "limit", 1),
            "shards", IntStream.range(0, Shards.COUNT).toArray());
    String admin = rig.cluster().adminToken();
    return rig.cluster().nodes().stream()
        .map(node ->
            rig.post(node, "/api/desk/part", everything, admin)
                .thenApply(answer -> answer.path("covered").size())
                .exceptionally(_ -> 0))
        .toList()
        .stream()
        .mapToInt(CompletableFuture::join)
        .sum();
  }

  private void ask(Rig rig, List<Node> nodes, int seconds, Figures figures, String when) {
    RandomGenerator random = rig.random("questions " + asked);
    List<Spread> spreads = Arrays.stream(Kind.values()).map(_ -> new Spread()).toList();
    int partial = 0;
    for (long end = System.nanoTime() + seconds * 1_000_000_000L; System.nanoTime() - end < 0; ) {
      for (Kind kind : Kind.values()) {
        int source = random.nextInt(archive.size());
        int limit = 30 + asked % 41;
        Query query = draw(kind, source, random);
        Node node = nodes.get(random.nextInt(nodes.size()));
        long began = System.nanoTime();
        Listing listing = get(rig, node, query.parameters() + "&limit=" + limit);
        spreads.get(kind.ordinal()).add((System.nanoTime() - began) / 1000);
        partial += listing.partial() ? 1 : 0;
        check(query, limit, source, listing);
      }
      asked++;
    }
    for (Kind kind : Kind.values()) {
      Spread spread = spreads.get(kind.ordinal());
      figures.add(when + kind.label + ": median", "ms", spread.median());
      figures.atMost(when + kind.label + ": p99", "ms", spread.p99(), TARGET_MILLIS);
    }
    figures.add(when + "questions of each kind", "", (double) spreads.getFirst().count());
    figures.atMost(when + "partial answers", "", partial, 0.0);
  }

  /// Words are drawn from a story, so the common ones come up as often as they occur.
  private Query draw(Kind kind, int story, RandomGenerator random) {
    List<String> words = List.of(wordsOf(story).strip().split(" ", -1));
    int at = random.nextInt(words.size() - 10);
    String one = words.get(at);
    String other = words.get(at + 7);
    String three = String.join(" ", words.subList(at, at + 3));
    return switch (kind) {
      case LIST -> new Query("mine=false", _ -> true);
      case MINE -> new Query("mine=true", n -> archive.writer(n).equals(archive.writer(0)));
      case RARE -> new Query(search(archive.ownWord(story)), n -> n == story);
      case WORDS -> new Query(search(one + " " + other), n -> has(n, one) && has(n, other));
      case PHRASE -> new Query(search('"' + three + '"'), n -> has(n, three));
    };
  }

  /// An answer has only stories that fit, latest first. Unless it says that it is partial, it
  /// leaves out none of the latest [#SCANNED], nor `source`, except to keep to its limit.
  private void check(Query query, int limit, int source, Listing listing) {
    List<Integer> found =
        listing.stories().stream()
            .map(card -> archive.numberOf(card.id()))
            .dropWhile(number -> number < 0)
            .toList();
    int oldest = listing.stories().size() < limit || found.isEmpty() ? 0 : found.getLast();
    boolean right =
        listing.stories().size() <= limit
            && found.equals(found.stream().distinct().sorted(Comparator.reverseOrder()).toList())
            && found.stream().allMatch(number -> number >= 0 && query.fits().test(number))
            && (listing.partial()
                || Stream.concat(Stream.of(source), latest.keySet().stream())
                    .filter(number -> number >= oldest && query.fits().test(number))
                    .allMatch(found::contains));
    if (!right) {
      throw new BenchFailure("the answer to " + query.parameters() + " is wrong: " + listing);
    }
  }

  /// From a key in a new story, and then in the same story again, until a node lists it first.
  private double worstFreshnessMillis(Rig rig) {
    List<Node> nodes = rig.cluster().nodes();
    Laptop laptop = rig.start(archive.writer(0), 0, new LaptopListener() {}).join();
    long worstNanos = 0;
    for (int i = 0; i < FRESHNESS_TRIES; i++) {
      Node node = nodes.get(i % nodes.size());
      try (Story story = laptop.open(rig.story("fresh-" + i % (FRESHNESS_TRIES / 2))).join()) {
        long began = System.nanoTime();
        story.type("Z");
        Waits.until(
            () ->
                get(rig, node, "limit=1").stories().stream()
                    .anyMatch(card -> card.id().equals(story.id())),
            60,
            "a change never reached the list");
        worstNanos = Math.max(worstNanos, System.nanoTime() - began);
      }
    }
    laptop.stop().join();
    return worstNanos / 1e6;
  }

  private boolean has(int story, String words) {
    return wordsOf(story).contains(" " + words + " ");
  }

  /// With a space on each side of every word.
  private String wordsOf(int story) {
    String kept = latest.get(story);
    return kept != null ? kept : " " + archive.text(story).replaceAll("\\s+", " ") + " ";
  }

  private static String search(String words) {
    return "q=" + URLEncoder.encode(words, UTF_8);
  }

  private Listing get(Rig rig, Node node, String parameters) {
    JsonNode answer = rig.get(node, "/api/stories?" + parameters, token).join();
    return JsonMapper.shared().treeToValue(answer, Listing.class);
  }
}
