package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Whatever a node admits, a node with the same heap can download, load, read, sign off and back
/// up. Three editors fill a story to over 98% of its limit.
@Timeout(1_200)
class FullStoryTest {
  /// Off by default, since all the shapes take minutes. Set it to 512, the default heap, after a
  /// change to how memory is counted. See journal/bugs/quotas/a-full-story-could-not-be-read.md.
  private static final @Nullable String ALL_SHAPES_HEAP_MB = System.getenv("FULL_STORY_HEAP_MB");

  private static final int HEAP_MB =
      ALL_SHAPES_HEAP_MB == null ? 160 : Integer.parseInt(ALL_SHAPES_HEAP_MB);
  private static final double LIMIT_BYTES = Math.min(176, HEAP_MB * 11.0 / 32) * (1 << 20);
  private static final String STORY = "full";
  private static final String PATH = "/api/stories/full/";

  private static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  enum Shape {
    DELETED_PASTES,
    /// Its UTF-8 is twice the size of the story.
    ACCENTED_PASTES,
    /// It hardly packs, so its backup is the largest.
    RANDOM_CHINESE,
    SINGLE_LETTERS
  }

  private final Random random = new Random(1);

  @TempDir Path dir;

  static List<Shape> shapes() {
    return ALL_SHAPES_HEAP_MB == null ? List.of(Shape.ACCENTED_PASTES) : List.of(Shape.values());
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void aFullStoryIsRefilledReadSignedOffAndBackedUp(Shape shape) throws IOException {
    try (var cluster = start();
        var desk = new SignOffFixture(cluster, dir)) {
      Node refilled = cluster.node("n1");
      Node other = cluster.node("n2");
      Story story = desk.write(STORY, "The \"verdict\".\n", Map.of());
      for (double part : List.of(0.8, 0.95, 0.985)) {
        fill(cluster, desk, shape, part);
      }
      String text = patiently(() -> cluster.text(other, STORY)).body();
      eventually(() -> assertThat(story.length()).isEqualTo(text.length()));
      String hash = Sha256.of(story.text());
      assertThat(Sha256.of(text)).isEqualTo(hash);

      cluster.kill(List.of(refilled, other));
      cluster.wipe(refilled);
      cluster.start(refilled);
      cluster.start(other);
      eventually(
          () -> assertThat(Sha256.of(cluster.localText(refilled, STORY).body())).isEqualTo(hash));

      Answer read = patiently(() -> cluster.text(refilled, STORY));
      assertThat(Sha256.of(read.body())).isEqualTo(hash);
      assertThat(read.headers().firstValue("ETag")).hasValue('"' + hash + "-0\"");
      patiently(() -> cluster.get(other, PATH + "headline").join());
      String proof = patiently(() -> cluster.get(other, PATH + "proof").join()).body();
      assertThat(Sha256.of(JSON.readTree(proof).get("text").asString())).isEqualTo(hash);
      assertThat(Sha256.of(run(cluster, "cat", STORY))).isEqualTo(hash);

      var approval =
          SignOffFixture.approval(
              "release", story, 0, Math.min(story.length(), (HEAP_MB << 20) / 16 / 3));
      String id =
          SignOffFixture.json(patiently(() -> desk.post(other, desk.editorToken, STORY, approval)))
              .get("id")
              .asString();
      assertThat(Sha256.of(desk.fetch(refilled, STORY, id, "text").body()))
          .isEqualTo(approval.get("words").get("sha256").asString());

      run(cluster, "backup", dir.resolve("backup").toString());
      assertThat(cluster.nodes()).allMatch(cluster::isRunning);
    }
  }

  /// The limits on a user's rate would only make filling the story take longer.
  private static LocalCluster start() throws IOException {
    var cluster = LocalCluster.brief(3).jvmOptions("-Xmx" + HEAP_MB + "m").init();
    for (Node node : cluster.nodes()) {
      var config = (ObjectNode) JSON.readTree(node.config());
      config
          .putObject("limits")
          .put("weight_per_second", 1 << 30)
          .put("core_millis_per_second", 1_000);
      Files.writeString(node.config(), config.toString());
      cluster.start(node);
    }
    cluster.awaitReady();
    return cluster;
  }

  /// Has a new editor write until the story has `part` of its limit. That may be up to seven
  /// eighths of what is free. The edits get smaller, as they must to be let in without a wait.
  private void fill(LocalCluster cluster, SignOffFixture desk, Shape shape, double part) {
    String editor = "editor" + (int) (100 * part);
    Laptop laptop = desk.laptopOf(editor, "editor");
    Story story = laptop.open(STORY).join();
    double shareEndBytes = LIMIT_BYTES - (LIMIT_BYTES - sizeBytes(cluster)) / 8;
    for (int round = 0; sizeBytes(cluster) < part * LIMIT_BYTES; round++) {
      int length = (int) Math.min(4_000_000, (shareEndBytes - sizeBytes(cluster)) / 12);
      int end = story.length();
      switch (shape) {
        case DELETED_PASTES -> {
          story.insert(end, "0".repeat(length));
          SignOffFixture.awaitSaved(story);
          story.delete(end, end + length);
        }
        case ACCENTED_PASTES -> story.insert(end, "é".repeat(length));
        case RANDOM_CHINESE ->
            story.insert(end, new String(random.ints(length, 0x3400, 0xA000).toArray(), 0, length));
        case SINGLE_LETTERS ->
            story.take(lettersTypedBackwards(new Author(editor, round), length / 40));
      }
      SignOffFixture.awaitSaved(story);
    }
    laptop.stop().join();
  }

  private static List<Edit> lettersTypedBackwards(Author author, int count) {
    return IntStream.range(0, count)
        .<Edit>mapToObj(step ->
            step == 0
                ? new Edit.Insert(author, 0, null, null, Side.RIGHT, "x")
                : new Edit.Insert(author, step, null, new Id(author, step - 1), Side.LEFT, "x"))
        .toList();
  }

  private static double sizeBytes(LocalCluster cluster) {
    return cluster.metric(cluster.node("n1"), "quillhouse_largest_story_bytes");
  }

  private static Answer patiently(Supplier<Answer> ask) {
    Answer answer = SignOffFixture.firstAnswer(ask);
    assertThat(answer.status()).as(answer::body).isEqualTo(200);
    return answer;
  }

  private static String run(LocalCluster cluster, String command, String argument) {
    return Launcher.run(command, argument, "--dir=" + cluster.dir(), "--timeout=3m").orThrow();
  }
}
