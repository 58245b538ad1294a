package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// One user sends costly and malformed requests to a real node with a heap of 512 MB. Each gets an
/// answer in time that is no 500, and every node lives. Meanwhile an editor saves, lists, releases
/// and kills through the same node. `-Dseed=N` draws other requests.
@Tag("timed")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CostlyRequestsTest {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final long SEED = Long.getLong("seed", 1);

  /// A calm node takes a tenth of this, and one whose threads are taken takes several times it.
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private static final List<String> STORIES = List.of("link", "note", "marks", "none");

  private record Call(String method, String path, String body) {
    @Override
    public String toString() {
      return "seed %d: %s %.200s with %.200s".formatted(SEED, method, path, body);
    }
  }

  private final LocalCluster cluster = LocalCluster.brief(3).jvmOptions("-Xmx512m").start();
  private final Node target = cluster.node("n1");
  private final String malsToken = cluster.token("mal", "editor");
  private final ApiUser eve = new ApiUser(cluster, target, cluster.token("eve", "editor"));
  private final LaptopUsers users = new LaptopUsers(cluster, cluster.dir().resolve("laptops"));
  private final AtomicInteger ids = new AtomicInteger();

  /// Stories that are small to store and large to give.
  @BeforeAll
  void writeCostlyStories() throws InterruptedException {
    users.startLaptop("ana", target, "lead");
    users.startLaptop("writer", target, "link", "note", "marks");
    users.append("writer", "link", "x\n".repeat(16_000));
    String address = "https://example.org/" + "語".repeat(1_980);
    write("link", "format", "from", 0, "to", 31_999, "style", "link", "value", address);
    for (int paste = 0; paste < 10; paste++) {
      write("note", "type", "section", "note", "at", 0, "text", "\1".repeat(3_600_000));
    }
    users.append("writer", "marks", "<&>\t\"\n".repeat(100_000));
    write("marks", "format", "from", 0, "to", 599_999, "style", "row");
    users.laptops.call("writer", "stop");
    othersWorkGoesOn(Duration.ofMinutes(1));
  }

  private void write(String story, String verb, Object... members) throws InterruptedException {
    Object[] all = Stream.concat(Stream.of("story", story), Stream.of(members)).toArray();
    users.laptops.awaitSaved(
        "writer", story, users.laptops.call("writer", verb, all).get("edit").asLong());
  }

  @AfterAll
  void stop() {
    users.close();
    cluster.close();
  }

  @Test
  void manySmallImportsThatAreSlowToRead() throws Exception {
    send(48, 96, random -> anImport(costlyHtml(random, 60_000)));
  }

  @Test
  void importsThatAreLargerOnceTheyAreParsed() throws Exception {
    send(2, 24, random -> anImport(costlyHtml(random, 200_000 << random.nextInt(6))));
  }

  @Test
  void readsThatAreLargerThanTheirStories() throws Exception {
    send(16, 48, _ -> new Call("HEAD", "/api/stories/link/html", ""));
    send(2, 6, random -> new Call("GET", "/api/stories/" + pick(random, STORIES), ""));
    send(1, 1, _ -> new Call("GET", "/api/stories/note", ""));
  }

  @Test
  void everyRouteWithCostlyAndMalformedInput() throws Exception {
    JsonNode api = JSON.readTree(cluster.get(target, "/openapi.json").join().body());
    var routes = new ArrayList<Function<Random, Call>>();
    api.get("paths")
        .forEachEntry((path, methods) ->
            methods.forEachEntry((method, operation) -> {
              if (operation.has("responses")) {
                routes.add(random -> callOf(random, method, path, operation, api));
              }
            }));
    assertThat(routes).hasSizeGreaterThan(40);
    var next = new AtomicInteger();

    send(8, 12 * routes.size(), it -> routes.get(next.getAndIncrement() % routes.size()).apply(it));
  }

  /// The editor works for as long as they last, and at least once.
  private void send(int atOnce, int count, Function<Random, Call> draw) throws Exception {
    var random = new Random(SEED);
    var left = new AtomicInteger(count);
    var isOver = new AtomicBoolean();
    // A client of its own, so that the editor's requests do not queue on these connections.
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      Supplier<Call> calls =
          () -> {
            synchronized (left) {
              return draw.apply(random);
            }
          };
      var senders = new ArrayList<Future<?>>();
      for (int sender = 0; sender < atOnce; sender++) {
        senders.add(
            threads.submit(() -> {
              while (left.getAndDecrement() > 0 && !isOver.get()) {
                Call call = calls.get();
                assertThat(client.send(requestOf(call), BodyHandlers.discarding()).statusCode())
                    .as("%s", call)
                    .matches(it -> it < 500 || it == 503, "no failure of the node");
              }
              return true;
            }));
      }
      try {
        do {
          othersWorkGoesOn(MAX_WAIT);
        } while (!senders.stream().allMatch(Future::isDone));
      } finally {
        isOver.set(true);
      }
      for (Future<?> sender : senders) {
        sender.get();
      }
    }
    for (Node node : cluster.nodes()) {
      assertThat(cluster.isRunning(node)).as("%s runs", node.name()).isTrue();
      assertThat(cluster.log(node)).content().doesNotContain("\tat ");
    }
  }

  private HttpRequest requestOf(Call call) {
    return cluster
        .request(target, call.path)
        .timeout(Duration.ofSeconds(40))
        .header("Authorization", "Bearer " + malsToken)
        .expectContinue(call.body.length() > 65_000)
        .method(call.method, HttpRequest.BodyPublishers.ofString(call.body))
        .build();
  }

  private void othersWorkGoesOn(Duration limit) throws InterruptedException {
    String story = "flash" + ids.incrementAndGet();
    long edit = users.append("ana", "lead", ".");
    long began = System.nanoTime();
    users.laptops.awaitSaved("ana", "lead", edit);
    assertThat(Duration.ofNanos(System.nanoTime() - began)).as("a save").isLessThan(limit);
    String flash = "{'bodies':[{'contentType':'text/html','value':'<p>The dam has burst.'}]}";
    within(
        limit, "an import", () -> eve.send("PUT", "/stories/" + story, flash.replace('\'', '"')));
    String release = within(limit, "a release", () -> eve.sign(story, "release", null));
    within(limit, "a kill", () -> eve.sign(story, "kill", release));
    within(limit, "a list", () -> eve.listed("limit=5"));
    eventually(() -> assertThat(eve.listed("limit=200&q=burst&wire=killed")).contains(story));
  }

  private static <T> T within(Duration limit, String what, Supplier<T> work) {
    long began = System.nanoTime();
    T result = work.get();
    assertThat(Duration.ofNanos(System.nanoTime() - began)).as(what).isLessThan(limit);
    return result;
  }

  private Call anImport(String html) {
    var item = JSON.createObjectNode();
    item.putArray("bodies")
        .addObject()
        .put("contentType", html.startsWith("<x") ? "application/xhtml+xml" : "text/html")
        .put("value", html);
    return new Call("PUT", "/api/stories/import" + ids.incrementAndGet(), item.toString());
  }

  /// An opening, and then one piece again and again.
  private static String costlyHtml(Random random, int length) {
    String attributes = joined(500, it -> " a" + Integer.toString(it, 36));
    List<String> open = List.of("b i u em strong font tt big small code s strike".split(" ", -1));
    String[] parts =
        pick(
            random,
            List.of(
                new String[] {
                  "<p>" + joined(12, it -> "<" + open.get(it) + attributes + ">"), "<p>x"
                },
                new String[] {"<sub>".repeat(500), "1"},
                new String[] {"<q><s><ol><li>".repeat(120), "1<sup>2</sup>"},
                new String[] {"", "<!---->"},
                new String[] {
                  "<style>" + ("p:is(" + "x~*,".repeat(100) + "x){top:0}").repeat(32) + "</style>",
                  "<p>"
                },
                new String[] {"<table>", "<td rowspan=0 colspan=999>x<tr>"},
                new String[] {
                  "<b class='" + "a ".repeat(5_000) + "'><style>.a{color:red}</style>", "<p>x"
                },
                new String[] {"<style>" + "* ~ * *{top:0}".repeat(500) + "</style>", "<p><b>x</b>"},
                new String[] {"<p>x<style>", "a,b{a,b{&&{top:0}}}"},
                new String[] {"<x" + joined(500, it -> " xmlns:a" + it + "='b'") + ">", "<a>"}));
    return parts[0] + parts[1].repeat((length - parts[0].length()) / parts[1].length());
  }

  private Call callOf(Random random, String method, String path, JsonNode operation, JsonNode api) {
    String story = pick(random, STORIES);
    var query = new StringBuilder("?");
    for (JsonNode parameter : operation.path("parameters")) {
      JsonNode known = resolved(parameter, api);
      // A poll that waits is slow by right.
      if (known.path("in").asString("").equals("query")
          && !known.path("name").asString().equals("wait")
          && random.nextInt(3) == 0) {
        String value =
            pick(
                random,
                List.of("", "-1", "9".repeat(40), "%00", "%FF", "a%20".repeat(300), "%22a", "x"));
        query.append(known.path("name").asString()).append('=').append(value).append('&');
      }
    }
    String filled =
        path.replace("{story}", story).replaceAll("\\{\\w+}", pick(random, List.of("x", "0")));
    String body = method.matches("get|head") ? "" : costlyBody(random, operation, api);
    return new Call(method.toUpperCase(Locale.ROOT), filled + query, body);
  }

  /// It has the members that the route takes, or is no such object at all.
  private static String costlyBody(Random random, JsonNode operation, JsonNode api) {
    int length = pick(random, List.of(10, 10_000, 10_000, 3_000_000));
    Supplier<String> value =
        () ->
            pick(
                random,
                List.of(
                    "null",
                    "-1",
                    "1e999999999",
                    "9".repeat(Math.min(length, 900)),
                    "\"\\ud800\"",
                    "\"" + "\\u0000".repeat(length / 30) + "\"",
                    "\"" + "a\\n".repeat(length / 15) + "\"",
                    "[" + "{},".repeat(length / 15) + "null]",
                    "{" + joined(length / 60, it -> "\"" + it + "\":{},") + "\"\":0}",
                    "[".repeat(length / 5)));
    JsonNode schema = resolved(operation.at("/requestBody/content/application~1json/schema"), api);
    return schema.path("properties").isEmpty() || random.nextInt(4) == 0
        ? value.get()
        : schema.get("properties").propertyNames().stream()
            .filter(_ -> random.nextBoolean())
            .limit(5)
            .map(name -> "\"" + name + "\":" + value.get())
            .collect(Collectors.joining(",", "{", "}"));
  }

  private static JsonNode resolved(JsonNode node, JsonNode api) {
    return node.has("$ref") ? api.at(node.get("$ref").asString().substring(1)) : node;
  }

  private static String joined(int count, Function<Integer, String> part) {
    return IntStream.range(0, count).boxed().map(part).collect(Collectors.joining());
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
