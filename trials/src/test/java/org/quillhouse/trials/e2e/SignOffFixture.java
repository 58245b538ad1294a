package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// An editor with a laptop, and a wire system with a wire token, in front of a real cluster.
final class SignOffFixture implements AutoCloseable {
  private static final int TABS_A_USER = 1_000;

  final Laptop laptop;
  final String editorToken;
  final String readerToken;
  final String wireToken;
  private final LocalCluster cluster;
  private final Path dir;
  private final LaptopPool pool = new LaptopPool();
  private String cursor = "";

  SignOffFixture(LocalCluster cluster, Path dir) {
    this.cluster = cluster;
    this.dir = dir;
    editorToken = cluster.token("eve", "editor");
    readerToken = cluster.token("rui", "reader");
    wireToken = cluster.token("customer", "wire");
    var options = LaptopOptions.of(editorToken, cluster.urls());
    laptop = pool.start(dir.resolve("eve"), options, new LaptopListener() {}).join();
  }

  Laptop laptopOf(String user, String role) {
    var options = LaptopOptions.of(cluster.token(user, role), cluster.urls());
    return pool.start(dir.resolve(user), options, new LaptopListener() {}).join();
  }

  Story write(String id, String text, Map<String, String> fields) {
    Story story = laptop.open(id).join();
    story.insert(story.length(), text);
    fields.forEach(story::setField);
    awaitSaved(story);
    return story;
  }

  /// Has each of `tabs` authors type an x, and returns this laptop's copy once it has them all.
  Story typeFromManyTabs(String id, int tabs) {
    var replica = new Replica();
    for (int done = 0; done < tabs; done += TABS_A_USER) {
      // As long as a name can be, and so is the story's version.
      String user = "stringer-%0119d".formatted(done);
      Laptop theirs = laptopOf(user, "reporter");
      Story story = theirs.open(id).join();
      for (int tab = done; tab < Math.min(tabs, done + TABS_A_USER); tab++) {
        story.take(List.of(replica.insert(new Author(user, tab), tab, "x", 0)));
      }
      awaitSaved(story);
      theirs.stop().join();
    }
    return laptop.open(id).join();
  }

  static void awaitSaved(Story story) {
    eventually(() -> assertThat(story.unsaved()).isZero());
  }

  /// A request for a sign-off of these words, exactly as the laptop has them now.
  static ObjectNode approval(String kind, Story story, int from, int to) {
    var version = new ByteWriter();
    story.version().write(version);
    ObjectNode request = request(kind);
    request
        .putObject("words")
        .put("version", Base64.getUrlEncoder().encodeToString(version.toBytes()))
        .put("from", from)
        .put("to", to)
        .put("sha256", Sha256.of(story.text(from, to)));
    return request;
  }

  static ObjectNode release(Story story) {
    return approval("release", story, 0, story.length());
  }

  static ObjectNode request(String kind) {
    ObjectNode request = JsonMapper.shared().createObjectNode();
    return request.put("kind", kind).put("signedAt", Instant.now().toString());
  }

  /// Asks once.
  Answer post(Node node, String token, String story, Object request) {
    var body = HttpRequest.BodyPublishers.ofString(request.toString());
    return send(cluster.request(node, "/api/stories/" + story + "/sign-offs").POST(body), token);
  }

  /// Asks until the answer is not "not now", and returns the id.
  String sign(Node node, String story, JsonNode request) {
    return json(firstAnswer(() -> post(node, editorToken, story, request))).get("id").asString();
  }

  Answer get(Node node, String path) {
    return get(node, path, readerToken);
  }

  Answer get(Node node, String path, String token) {
    return firstAnswer(() -> send(cluster.request(node, path), token));
  }

  Answer fetch(Node node, String story, String id, String form) {
    return get(node, "/api/stories/" + story + "/sign-offs/" + id + "/" + form, wireToken);
  }

  /// Asks once, as the customer.
  int statusOfText(Node node, String story, String id) {
    String path = "/api/stories/" + story + "/sign-offs/" + id + "/text";
    return send(cluster.request(node, path), wireToken).status();
  }

  List<JsonNode> signOffs(Node node, String story) {
    return json(get(node, "/api/stories/" + story + "/sign-offs"))
        .get("signOffs")
        .valueStream()
        .toList();
  }

  /// Reads the feed from where the last poll ended, on whichever node that was. Two homes of every
  /// story must be up, so an item may be delayed for five seconds at most.
  List<JsonNode> poll(Node node) {
    var items = new ArrayList<JsonNode>();
    int delayed = readToEnd(node, items);
    Instant deadline = Instant.now().plusSeconds(5);
    while (delayed > 0 && Instant.now().isBefore(deadline)) {
      delayed = readToEnd(node, items);
    }
    assertThat(delayed).as("items that are delayed for over five seconds").isZero();
    return items;
  }

  /// The same, but it waits for as long as a repair may take.
  List<JsonNode> pollPastRepair(Node node) {
    var items = new ArrayList<JsonNode>();
    eventually(() -> assertThat(readToEnd(node, items)).as("delayed items").isZero());
    return items;
  }

  static List<String> ids(List<JsonNode> signOffs) {
    return signOffs.stream().map(signOff -> signOff.get("id").asString()).toList();
  }

  static JsonNode json(Answer answer) {
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(answer.body());
  }

  static Answer firstAnswer(Supplier<Answer> ask) {
    var answer = new AtomicReference<>(new Answer(0, ""));
    eventually(() -> assertThat(answer.updateAndGet(_ -> ask.get()).status()).isNotIn(0, 503));
    return Objects.requireNonNull(answer.get());
  }

  @Override
  public void close() {
    pool.close();
  }

  /// Returns how many items are delayed.
  int readToEnd(Node node, List<JsonNode> items) {
    JsonNode page;
    do {
      page = json(get(node, "/api/wire?cursor=" + cursor, wireToken));
      page.get("items").forEach(items::add);
      cursor = page.get("cursor").asString();
    } while (page.get("more").asBoolean());
    return page.get("delayed").asInt();
  }

  private Answer send(HttpRequest.Builder request, String token) {
    return cluster
        .http()
        .sendAsync(
            request.header("Authorization", "Bearer " + token).build(),
            HttpResponse.BodyHandlers.ofString(UTF_8))
        .thenApply(response -> new Answer(response.statusCode(), response.body()))
        .exceptionally(failure -> new Answer(0, failure.toString()))
        .join();
  }
}
