package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.attacks.Attack;
import org.quillhouse.trials.attacks.Attacker;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// The heap budget's oracle: after a forced collection, a real node's live heap is at most what it
/// says that it has counted. The JVM does the measuring.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class LiveHeapTest {
  private static final Path JDK = Path.of(System.getProperty("java.home"), "bin");
  private static final Pattern TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");
  private static final long MEGABYTE = 1 << 20;

  private final LocalCluster cluster =
      LocalCluster.brief(3).wrapper(LiveHeapTest::fromThisClassPath).start();
  private final Node node = cluster.node("n1");
  private final List<AutoCloseable> held = new ArrayList<>();

  @BeforeAll
  void awaitEveryService() {
    eventually(() -> assertThat(cluster.metric(node, "quillhouse_joined")).isOne());
    eventually(() ->
        assertThat(cluster.get(node, "/api/stories?q=verdict").join().status()).isEqualTo(200));
  }

  @AfterEach
  void hangUp() throws Exception {
    for (AutoCloseable each : held) {
      each.close();
    }
    held.clear();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void connectionsSubscriptionsAndEmptyStoriesAreCounted() throws IOException {
    for (int user = 0; user < 600; user++) {
      RawSocket laptop = hold(RawSocket.signedIn(node, cluster.token("reader" + user, "reader")));
      for (int id = 1; id <= 30; id++) {
        laptop.send(
            new Request.Open(id, id <= 10 ? user + "-own-" + id : "shared" + id, Version.EMPTY));
      }
    }
    eventually(() -> assertThat(meter("stories_loaded")).isGreaterThan(6_000));
    eventually(() -> assertThat(meter("reads_waiting")).isZero());

    assertThatAllIsCounted();
  }

  @Test
  void unfinishedPastesAreCounted() throws IOException {
    for (int user = 0; user < 16; user++) {
      var author = new Author("paster" + user, 1);
      Edit paste = new Replica().insert(author, 0, "文".repeat(2_000_000), 0);
      RawSocket laptop =
          hold(RawSocket.reading(node, cluster.token(author.user(), "reporter"), author.user()));
      for (int from = 0; from < 1_750_000; from += 250_000) {
        byte[] part = Batch.encode(List.of(paste.slice(from, from + 250_000)));
        laptop.send(new Request.Offer(RawSocket.SUBSCRIPTION_ID, true, part));
        laptop.await(Reply.Uploaded.class);
      }
    }
    assertThat(meter("uploads_bytes")).isGreaterThan(48 * MEGABYTE);

    assertThatAllIsCounted();
  }

  @Test
  void theVersionsOfOpensAreCounted() {
    Attack.KEPT_VERSIONS.carryOut(
        hold(new Attacker(cluster, node, "opener", "verdict", Duration.ofSeconds(60))));
    assertThat(meter("quota_used{limit=\"kept_bytes\"")).isGreaterThan(20 * MEGABYTE);

    assertThatAllIsCounted();
  }

  /// No word comes twice, so the stories do not pack and the index's buffer fills.
  @Test
  void bigStoriesAndTheirIndexAreCounted() throws InterruptedException {
    var users = hold(new LaptopUsers(cluster, cluster.dir().resolve("laptops")));
    var random = new SplittableRandom(1);
    for (int i = 0; i < 24; i++) {
      String story = "archive" + i;
      users.startLaptop(story, node, story);
      users.appendAndSave(
          story,
          story,
          random.longs(60_000).mapToObj(Long::toHexString).collect(Collectors.joining(" ")));
      if (i % 4 == 3) {
        assertThatAllIsCounted();
      }
    }
  }

  @Test
  void theRecordOfArchivedStoriesIsCounted() throws IOException {
    try (var other = LocalCluster.brief(3).wrapper(LiveHeapTest::fromThisClassPath).init()) {
      Node alone = other.node("n1");
      GossipMap.write(alone.data(), ManyArchivingsTest.ordersFor(150_000, "b".repeat(116)));
      other.start(alone);

      eventually(() ->
          assertThat(other.metric(alone, "quillhouse_heap_counted_bytes"))
              .as("the base, and 300,000 rows of over 120 bytes")
              .isGreaterThan((double) HeapBudget.BASE_BYTES + 30 * MEGABYTE));
    }
  }

  private <T extends AutoCloseable> T hold(T resource) {
    held.add(resource);
    return resource;
  }

  /// Every sample must pass. Only one during which nothing was lent is exact, so it ends with that.
  private void assertThatAllIsCounted() {
    long beganNanos = System.nanoTime();
    while (checkOneSample() > 0) {
      assertThat(Duration.ofNanos(System.nanoTime() - beganNanos))
          .as("the wait for a sample with no loan")
          .isLessThan(Duration.ofMinutes(5));
    }
  }

  /// The count cannot be read in the very instant of the histogram, and one of the indexer's loans
  /// can begin and end between two readings. So the first reading gets the bytes that were lent
  /// after it, which are returned.
  private long checkOneSample() {
    long lentBefore = meter("heap_lent_bytes_total");
    long before = meter("heap_counted_bytes");
    var jcmd =
        new ProcessBuilder(
            JDK.resolve("jcmd").toString(),
            String.valueOf(cluster.process(node).pid()),
            "GC.class_histogram");
    String histogram = Launcher.run(jcmd).orThrow();
    long after = meter("heap_counted_bytes");
    long lent = meter("heap_lent_bytes_total") - lentBefore;
    long counted = Math.max(before + lent, after);
    Matcher total = TOTAL.matcher(histogram);
    assertThat(total.find()).isTrue();
    long live = Long.parseLong(total.group(1));
    assertThat(live)
        .as("the live heap, of which most is:%n%.1500s", histogram)
        .isLessThanOrEqualTo(counted);
    return lent;
  }

  private long meter(String name) {
    return (long) cluster.metric(node, "quillhouse_" + name);
  }

  /// In place of the launcher's build, so that a planted bug reaches the node.
  private static List<String> fromThisClassPath(Node node) {
    return List.of(
        "sh",
        "-c",
        "exec \"$0\" \"@$1\" $2 -cp \"$3\" org.quillhouse.cli.Quillhouse node \"$4\"",
        JDK.resolve("java").toString(),
        Launcher.root().resolve("node/jvm.options").toString(),
        "--enable-native-access=ALL-UNNAMED -XX:+UseCompactObjectHeaders " + Launcher.QUICK_START,
        System.getProperty("java.class.path"),
        node.config().toString());
  }
}
