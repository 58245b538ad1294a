package org.quillhouse.trials.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.desk.Card;
import org.quillhouse.node.desk.Listing;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/// `quillhouse bench search`. One client asks one question at a time, of each node in turn. No two
/// questions that follow soon on each other are the same, so no answer comes from a cache.
@Command(name = "search", description = "The desk's list and searches, over a million stories.")
public final class SearchBench extends ClusterBenchmark {
  private static final double TARGET_MILLIS = 200;
  private static final int INDEXING_SECONDS = 7_200;
  private static final int DISKS_AT_ONCE = 10;
  private static final int FRESHNESS_TRIES = 10;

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
    return "Every answer was in order, and had only stories that fit its question.";
  }

  @Override
  void run(Rig rig, Figures figures) {
    awaitIndexed(rig);
    rig.beginRun();
    figures.add("stories", "", archive.size());
    figures.add("indexing them from nothing", "s", indexingSeconds);
    List<Node> nodes = rig.cluster().nodes();
    ask(rig, nodes, options.warmUpSeconds, new Figures(), "");
    ask(rig, nodes, options.seconds, figures, "");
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
    var body =
        HttpRequest.BodyPublishers.ofString(JsonMapper.shared().writeValueAsString(everything));
    return rig.cluster().nodes().stream()
        .map(node ->
            send(
                    rig,
                    rig.cluster().request(node, "/api/desk/part").POST(body),
                    rig.cluster().adminToken())
                .thenApply(answer -> JsonMapper.shared().readTree(answer).path("covered").size())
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
        Query query = draw(kind, random.nextInt(archive.size()), random);
        Node node = nodes.get(random.nextInt(nodes.size()));
        long began = System.nanoTime();
        Listing listing = get(rig, node, query.parameters() + "&limit=" + (30 + asked % 41));
        spreads.get(kind.ordinal()).add((System.nanoTime() - began) / 1000);
        partial += listing.partial() ? 1 : 0;
        check(query, listing);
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
    List<String> words = wordsOf(story);
    int at = random.nextInt(words.size() - 10);
    List<String> two = List.of(words.get(at), words.get(at + 7));
    List<String> three = words.subList(at, at + 3);
    return switch (kind) {
      case LIST -> new Query("mine=false", _ -> true);
      case MINE -> new Query("mine=true", n -> archive.writer(n).equals(archive.writer(0)));
      case RARE -> new Query(search(archive.ownWord(story)), n -> n == story);
      case WORDS -> new Query(search(String.join(" ", two)), n -> wordsOf(n).containsAll(two));
      case PHRASE ->
          new Query(
              search('"' + String.join(" ", three) + '"'),
              n -> Collections.indexOfSubList(wordsOf(n), three) >= 0);
    };
  }

  private void check(Query query, Listing listing) {
    List<Card> cards = listing.stories();
    var inOrder = new ArrayList<>(cards);
    inOrder.sort(Comparator.comparingLong(Card::changedAtMillis).reversed());
    boolean right =
        (listing.partial() || !cards.isEmpty())
            && cards.equals(inOrder)
            && cards.stream()
                .mapToInt(card -> archive.numberOf(card.id()))
                .filter(number -> number >= 0)
                .allMatch(query.fits());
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

  private List<String> wordsOf(int story) {
    return List.of(archive.text(story).split("\\s+", -1));
  }

  private static String search(String words) {
    return "q=" + URLEncoder.encode(words, UTF_8);
  }

  private Listing get(Rig rig, Node node, String parameters) {
    var request = rig.cluster().request(node, "/api/stories?" + parameters);
    return JsonMapper.shared().readValue(send(rig, request, token).join(), Listing.class);
  }

  private static CompletableFuture<String> send(
      Rig rig, HttpRequest.Builder request, String token) {
    return rig.cluster()
        .http()
        .sendAsync(
            request.header("Authorization", "Bearer " + token).build(),
            HttpResponse.BodyHandlers.ofString())
        .thenApply(answer -> {
          if (answer.statusCode() != 200) {
            throw new BenchFailure(answer.uri() + " says " + answer.body());
          }
          return answer.body();
        });
  }
}
