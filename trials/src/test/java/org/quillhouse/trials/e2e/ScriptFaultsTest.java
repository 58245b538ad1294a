package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// Real nodes are killed and paused in the turns of scripts' writes.
@Timeout(300)
class ScriptFaultsTest {
  private static final String PATH = "/api/stories/roll/text";

  private final LocalCluster cluster = LocalCluster.brief(3).start();
  private final List<String> saved = new CopyOnWriteArrayList<>();
  private volatile List<Node> inUse = cluster.nodes();
  private volatile boolean isOver;

  @AfterEach
  void stop() {
    isOver = true;
    cluster.close();
  }

  /// Three users each read one story and PUT it back with one more word, as fast as they can.
  @Test
  void theStoryIsExactlyTheWritesThatGot200EachMadeAgainstTheOneBefore() {
    saved.add(answerTo("ana", "If-None-Match", "*", "Roll:").status() == 200 ? "Roll:" : "");
    var scripts =
        Stream.of("ana", "ben", "cy")
            .map(user -> CompletableFuture.runAsync(() -> run(user), Thread::startVirtualThread))
            .toList();
    for (Node node : cluster.nodes()) {
      awaitMoreWrites();
      cluster.kill(node);
      awaitMoreWrites();
      cluster.start(node);
      cluster.awaitReady(node);
      awaitMoreWrites();
      cluster.pause(node);
      inUse = cluster.nodes().stream().filter(it -> !it.equals(node)).toList();
      // The three scripts may all be waiting for the paused node.
      int enough = saved.size() + 6;
      var fourth =
          CompletableFuture.runAsync(
              () -> {
                for (int count = 0; saved.size() < enough && !isOver; count++) {
                  addWord("dee", "dee-" + node.name() + "-" + count);
                }
              },
              Thread::startVirtualThread);
      eventually(() -> assertThat(saved.size()).isGreaterThanOrEqualTo(enough));
      fourth.join();
      cluster.resume(node);
      inUse = cluster.nodes();
    }
    isOver = true;
    scripts.forEach(CompletableFuture::join);

    String text = LaptopUsers.savedText(cluster, cluster.node("n1"), "roll");
    assertThat(saved).hasSameSizeAs(text.split(" ", -1)).allMatch(text::startsWith);
    for (Node node : cluster.nodes()) {
      eventually(() -> assertThat(cluster.localText(node, "roll").body()).isEqualTo(text));
    }
  }

  @Test
  void ofThreePatchesOfTheFieldsWithOneTagOnlyOneLands() {
    var eve = new ApiUser(cluster, cluster.node("n1"), cluster.token("eve", "editor"));
    String path = "/stories/roll/fields";
    eve.json("PUT", "/stories/roll/text", "Profits fell.");
    for (int year = 2090; year > 2070; year--) {
      String tag = eve.send("GET", path, "").headers().firstValue("ETag").orElseThrow();
      var answers = new TreeMap<String, CompletableFuture<Answer>>();
      for (Node node : cluster.nodes()) {
        String time = "%d-05-0%dT06:00:00Z".formatted(year, 1 + answers.size());
        var patch =
            cluster
                .request(node, "/api" + path)
                .header("If-Match", tag)
                .method(
                    "PATCH", HttpRequest.BodyPublishers.ofString("{\"embargo\":\"" + time + "\"}"));
        answers.put(
            time,
            CompletableFuture.supplyAsync(
                () ->
                    SignOffFixture.firstAnswer(
                        () -> cluster.send(patch.copy(), eve.token()).join()),
                Thread::startVirtualThread));
      }

      answers.values().removeIf(it -> it.join().status() == 412);
      assertThat(answers).containsOnlyKeys(eve.json(path).get("embargo").asString());
    }
  }

  @Test
  void aWriteThatOnlyADeadNodeHasDoesNotLandOverALaterOne() {
    leaveAWriteWithADeadNode();

    Answer read = SignOffFixture.firstAnswer(() -> cluster.get(anyNode(), PATH).join());
    String tag = read.headers().firstValue("ETag").orElseThrow();
    assertThat(answerTo("ben", "If-Match", tag, "Dead: 14").status()).isEqualTo(200);
    cluster.start(cluster.node("n1"));

    for (Node node : cluster.nodes()) {
      eventually(() -> assertThat(cluster.text(node, "roll").body()).isEqualTo("Dead: 14"));
      eventually(() -> assertThat(cluster.localText(node, "roll").body()).isEqualTo("Dead: 14"));
    }
  }

  @Test
  void norBesideKeysThatWereSavedAfterItsTimeWasUp(@TempDir Path scratch)
      throws InterruptedException {
    leaveAWriteWithADeadNode();

    try (var users = new LaptopUsers(cluster, scratch)) {
      users.startLaptop("ben", cluster.node("n2"), "roll");
      eventually(() ->
          assertThat(cluster.metric(cluster.node("n2"), "quillhouse_undecided_writes")).isZero());
      users.appendAndSave("ben", "roll", ", police say");
    }
    String before = LaptopUsers.savedText(cluster, anyNode(), "roll");
    cluster.start(cluster.node("n1"));
    cluster.awaitReady();
    // Until `n1` is in sync, the other two answer reads without it.
    eventually(() -> assertThat(copyAt("n1").equals(copyAt("n2"))).isTrue());

    assertThat(copyAt("n2").equals(before)).as("the text is as before n1 returned").isTrue();
  }

  /// The other two homes stop while `n1` takes in a long write, and never hear of it. On a busy
  /// machine the write may be saved before they stop.
  private void leaveAWriteWithADeadNode() {
    Node n1 = cluster.node("n1");
    List<Node> others = cluster.nodes().subList(1, 3);
    answerTo("ana", "If-None-Match", "*", "Dead: 12");
    var lost = cluster.putOver(n1, PATH, "Dead: " + "3".repeat(3_900_000));
    var answer = cluster.send(lost, cluster.token("ana", "reporter"));
    while (!answer.isDone() && cluster.metric(n1, "quillhouse_uploads_bytes") == 0) {
      Thread.onSpinWait();
    }
    cluster.kill(others);
    eventually(() ->
        assertThat(answer.isDone() || cluster.localText(n1, "roll").body().length() > 1_000)
            .isTrue());
    eventually(() -> assertThat(cluster.metric(n1, "quillhouse_unwritten_bytes")).isZero());
    cluster.kill(n1);
    others.forEach(cluster::start);
    others.forEach(cluster::awaitReady);
    inUse = others;
  }

  private String copyAt(String node) {
    return SignOffFixture.firstAnswer(() -> cluster.localText(cluster.node(node), "roll")).body();
  }

  private void awaitMoreWrites() {
    int before = saved.size();
    eventually(() -> assertThat(saved.size()).isGreaterThan(before + 5));
  }

  private void run(String user) {
    for (int count = 0; !isOver; count++) {
      addWord(user, user + count);
    }
  }

  private void addWord(String user, String word) {
    Answer read = cluster.get(anyNode(), PATH).join();
    if (read.status() != 200) {
      return;
    }
    String wanted = read.body() + " " + word + ".";
    String tag = read.headers().firstValue("ETag").orElseThrow();
    Answer answer = answerTo(user, "If-Match", tag, wanted);
    assertThat(answer.status()).as(answer.body()).isIn(200, 412);
    if (answer.status() == 200) {
      saved.add(wanted);
    }
  }

  private Answer answerTo(String user, String condition, String tag, String text) {
    while (true) {
      var put =
          cluster
              .request(anyNode(), PATH)
              .header(condition, tag)
              .PUT(BodyPublishers.ofString(text));
      Answer answer = cluster.send(put, cluster.token(user, "reporter")).join();
      if (answer.status() != 0 && answer.status() != 503) {
        return answer;
      }
      LockSupport.parkNanos(20_000_000);
    }
  }

  private Node anyNode() {
    List<Node> nodes = inUse;
    return nodes.get(new Random().nextInt(nodes.size()));
  }
}
