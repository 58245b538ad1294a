package org.quillhouse.trials.cost;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;

/// A writer who stays within every story's share still cannot keep the others from working.
class HostileWriterTest {
  private static final String STORY = "verdict";
  private static final long SMALL_HEAP_BYTES = 32 << 20;

  @Test
  void aThousandForksAtOnceAreSettledTogether() {
    var cluster = new InProcessCluster(3, Map.of());
    Node home = cluster.homesOf(STORY).getFirst();
    open(cluster, home, "ana", STORY).save(typed(new Author("ana", 1), 0, "Guilty."));
    long eventsBefore = cluster.events();

    fork(cluster, 0, 1_000);

    assertThat(cluster.homesOf(STORY)).allMatch(node -> node.meter(Meter.UNSAVED_BYTES) == 0);
    assertThat(cluster.events() - eventsBefore).isLessThan(100 * 1_000);
    assertThat(cluster.read(home, STORY).text()).isEqualTo("Guilty.");
  }

  @Test
  void aUserWhoKeepsForkingIsRefusedAndOthersAreNot() {
    var cluster = new InProcessCluster(6, Map.of());
    Node guest = cluster.guestsOf(STORY).getFirst();
    fork(cluster, 0, 50);
    EncodedEdits beforeLimit = typed(new Author("mallory", 1_000), 0, "x");
    assertThat(open(cluster, guest, "mallory", STORY).save(beforeLimit)).isTrue();

    fork(cluster, 50, 100);

    for (Node node : List.of(cluster.homesOf(STORY).getFirst(), guest)) {
      ScriptedLaptop mallory = open(cluster, node, "mallory", STORY);
      assertThat(mallory.save(typed(new Author("mallory", 1_001), 0, "x"))).isFalse();
    }
    assertThat(open(cluster, guest, "ana", STORY).save(typed(new Author("ana", 1), 0, "Guilty.")))
        .isTrue();
  }

  @Test
  void bigStoriesThatOneUserKeepsBusyDoNotFillTheMemory() {
    var cluster = new InProcessCluster(3, Map.of(), SMALL_HEAP_BYTES);
    Node home = cluster.homesOf(STORY).getFirst();

    keepBusy(cluster, 6, "x".repeat(100_000), 40);

    EncodedEdits paste = typed(new Author("ana", 1), 0, "p".repeat(2_000));
    assertThat(home.meter(Meter.STORIES_BYTES)).isLessThan(SMALL_HEAP_BYTES / 2);
    assertThat(open(cluster, home, "ana", STORY).save(paste)).isTrue();
  }

  @Test
  void theyGiveAnotherUsersBigStoryItsTurn() {
    var cluster = new InProcessCluster(3, Map.of(), SMALL_HEAP_BYTES);
    Node home = cluster.homesOf(STORY).getFirst();
    ScriptedLaptop ana = open(cluster, home, "ana", STORY);
    for (int step = 0; step < 3_000_000; step += 100_000) {
      ana.save(typed(new Author("ana", 1), step, "a".repeat(100_000)));
    }
    IntStream.range(0, 200).forEach(_ -> cluster.runFor(1_000));
    assertThat(home.meter(Meter.STORIES_LOADED)).isZero();
    keepBusy(cluster, 6, "x".repeat(100_000), 19);
    assertThat(home.meter(Meter.STORIES_BYTES)).isBetween(10L << 20, 14L << 20);

    var returning = new ScriptedLaptop(cluster, home, "ana", STORY);
    keepBusy(cluster, 6, "x", 120);

    returning.awaitLive();
  }

  @Test
  void aGuestsOfferIsPutOffOnceAndNotForEachEdit() {
    var cluster = new InProcessCluster(6, Map.of(Limit.BYTES_PER_STORY, 3L << 20));
    List<Node> guests = cluster.guestsOf(STORY);
    var laptops = guests.stream().map(guest -> open(cluster, guest, "mallory", STORY)).toList();
    int keys = 2_000;

    for (int nonce = 0; nonce < laptops.size(); nonce++) {
      var author = new Author("mallory", nonce);
      var edits =
          IntStream.range(0, keys)
              .mapToObj(step -> new Edit.Insert(author, step, null, null, Side.RIGHT, "x"));
      laptops.get(nonce).offer(EncodedEdits.of(edits.toList()));
    }
    cluster.runFor(2_000);

    assertThat(cluster.read(guests.getFirst(), STORY).text()).hasSize(laptops.size() * keys);
    assertThat(cluster.homesOf(STORY))
        .allSatisfy(home -> assertThat(home.meter(Meter.REFUSALS_TOTAL)).isBetween(1L, 20L));
  }

  @Test
  void readsOfAStoryWithManyAuthorsShareTheHomesReports() {
    var cluster = new InProcessCluster(3, Map.of());
    Node home = cluster.homesOf(STORY).getFirst();
    ScriptedLaptop mallory = open(cluster, home, "mallory", STORY);
    for (int nonce = 0; nonce < 3_200; nonce++) {
      mallory.save(typed(new Author("mallory", nonce), 0, "x"));
    }
    cluster.runFor(2_000);
    long before = cluster.sentBytes();
    cluster.read(home, STORY);
    long bytesOfOne = cluster.sentBytes() - before;
    var answers = new ArrayList<ReadResult<TextSnapshot>>();

    for (int read = 0; read < 100; read++) {
      home.reads().readText(STORY, answers::add);
      cluster.runFor(1);
    }
    cluster.runFor(100);

    assertThat(answers).hasSize(100).allMatch(ReadResult.Found.class::isInstance);
    assertThat(cluster.sentBytes() - before).isLessThan(10 * bytesOfOne);
  }

  /// Offers each home its own content for the first step of these authors.
  private static void fork(InProcessCluster cluster, int fromNonce, int toNonce) {
    List<ScriptedLaptop> laptops =
        cluster.homesOf(STORY).stream().map(home -> open(cluster, home, "mallory", STORY)).toList();
    for (int slot = 0; slot < laptops.size(); slot++) {
      String content = Integer.toString(slot);
      for (int nonce = fromNonce; nonce < toNonce; nonce++) {
        laptops.get(slot).offer(typed(new Author("mallory", nonce), 0, content));
      }
    }
    cluster.runFor(2_000);
  }

  /// Each second, offers each story a key and `text`, from a new connection.
  private static void keepBusy(InProcessCluster cluster, int stories, String text, int seconds) {
    for (int second = 0; second < seconds; second++) {
      long nonce = cluster.nowMillis();
      IntStream.range(0, stories)
          .forEach(index -> {
            String story = "big" + index;
            Node node = cluster.homesOf(story).get(index % 3);
            var mallory = new ScriptedLaptop(cluster, node, "mallory", story);
            mallory.offer(typed(new Author("mallory", nonce), 0, "k"));
            mallory.offer(typed(new Author("mallory", nonce), 1, text));
          });
      cluster.runFor(1_000);
    }
  }

  private static ScriptedLaptop open(
      InProcessCluster cluster, Node node, String user, String story) {
    return new ScriptedLaptop(cluster, node, user, story).awaitLive();
  }

  private static EncodedEdits typed(Author author, int step, String text) {
    return EncodedEdits.of(List.of(new Edit.Insert(author, step, null, null, Side.RIGHT, text)));
  }
}
