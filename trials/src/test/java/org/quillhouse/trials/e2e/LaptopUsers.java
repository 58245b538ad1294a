package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;

/// People at laptops, all in one `quillhouse laptops` process, in front of a real cluster.
final class LaptopUsers implements AutoCloseable {
  final LaptopsDriver laptops;
  private final LocalCluster cluster;

  LaptopUsers(LocalCluster cluster, Path dir) {
    this(cluster, dir, Launcher.checkout());
  }

  LaptopUsers(LocalCluster cluster, Path dir, Path launcher) {
    this.cluster = cluster;
    this.laptops =
        new LaptopsDriver(launcher, dir, cluster.ca(), List.of(Launcher.QUICK_START), _ -> {});
  }

  /// Starts a laptop that will use no other node, and opens stories on it.
  void startLaptop(String name, Node node, String... stories) {
    start(name, node);
    for (String story : stories) {
      laptops.call(name, "open", "story", story);
    }
  }

  /// Starts `count` typists, each at the next node, and returns their names.
  List<String> seatTypists(int count, String story) {
    List<String> names = IntStream.range(0, count).mapToObj(i -> "typist" + i).toList();

    for (int i = 0; i < count; i++) {
      start(names.get(i), cluster.nodes().get(i % cluster.nodes().size()));
    }
    names.forEach(name -> laptops.call(name, "open", "story", story));
    return names;
  }

  /// Types at the end of the story, and returns the number of the edit.
  long append(String name, String story, String text) {
    return laptops.call(name, "type", "story", story, "at", -1, "text", text).get("edit").asLong();
  }

  void appendAndSave(String name, String story, String text) throws InterruptedException {
    laptops.awaitSaved(name, story, append(name, story, text));
  }

  String text(String name, String story) {
    return laptops.call(name, "text", "story", story).get("text").asString();
  }

  /// Every home is complete already, and `status` counts it as a copy once it has also caught up.
  void assertThreeCopies() {
    for (Node node : cluster.nodes()) {
      var view =
          Json.MAPPER.readValue(cluster.get(node, "/api/status").join().body(), NodeStatus.class);
      assertThat(view.shards())
          .hasSize(Shards.DEFAULT.count())
          .allMatch(it -> it.fit() || !it.homes().contains(node.name()));
    }
    eventually(() -> {
      Launcher.Result status = Launcher.run("status", "--dir", cluster.dir().toString());
      assertThat(status.stdout()).contains("All 1024 shards have three copies");
      assertThat(status.status()).as(status.stderr()).isZero();
    });
  }

  /// Waits until these laptops have nothing unsaved and show what every home holds.
  String agreedText(String story, List<String> names) {
    for (String name : names) {
      eventually(() ->
          assertThat(laptops.call(name, "digest", "story", story).get("unsaved").asLong())
              .as("%s's unsaved edits", name)
              .isZero());
    }
    String text = savedText(cluster, cluster.nodes().getLast(), story);
    String sha256 = Sha256.of(text);
    for (String name : names) {
      eventually(() ->
          assertThat(laptops.call(name, "digest", "story", story).get("sha256").asString())
              .as("%s's copy", name)
              .isEqualTo(sha256));
    }
    for (Node home : cluster.homes(story)) {
      eventually(() ->
          assertThat(Sha256.of(cluster.localText(home, story).body()))
              .as("%s's copy", home.name())
              .isEqualTo(sha256));
    }
    return text;
  }

  /// The first answer that is not "not now". It must be the text.
  static String savedText(LocalCluster cluster, Node node, String story) {
    Answer answer = firstAnswer(cluster, node, story);
    assertThat(answer.status()).as("%s says %s", node.name(), answer).isEqualTo(200);
    return answer.body();
  }

  static Answer firstAnswer(LocalCluster cluster, Node node, String story) {
    var answer = new AtomicReference<>(new Answer(0, ""));
    eventually(() ->
        assertThat(answer.updateAndGet(_ -> cluster.text(node, story)).status()).isNotIn(0, 503));
    return Objects.requireNonNull(answer.get());
  }

  /// A character that nobody else types, and that takes two UTF-16 units.
  static String key(int number) {
    return Character.toString(0x20000 + number);
  }

  @Override
  public void close() {
    laptops.close();
  }

  private void start(String name, Node node) {
    String token = cluster.token(name, "reporter");
    laptops.call(name, "start", "token", token, "servers", List.of(node.url()), "only", true);
  }
}
