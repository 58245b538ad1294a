package org.quillhouse.trials.cost;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;

/// R17: no user can fill a story or a node with valid edits, and honest use meets no limit.
class UserShareLimitsTest {
  private static final String STORY = "verdict";
  private static final int MILLION = 1_000_000;
  private static final Author MALLORY = new Author("mallory", 1);
  private static final Map<Limit, Long> SMALL_STORIES =
      Map.of(Limit.BYTES_PER_STORY, 1L << 20, Limit.AUTHORS_PER_STORY, 400L);

  @Test
  void deletingTheSameMillionLettersAgainAndAgainTakesNoMemoryAndFreezesNothing() {
    var cluster = new InProcessCluster(3, Map.of());
    Node home = cluster.homesOf(STORY).getFirst();
    ScriptedLaptop mallory = open(cluster, home, "mallory");
    mallory.save(offer(typed(MALLORY, 0, "x".repeat(MILLION))));
    for (int round = 1; round < 80; round++) {
      var all = new IdRange(MALLORY, 0, MILLION);
      mallory.save(offer(new Edit.Delete(MALLORY, round * MILLION, null, all, false)));
    }
    mallory.save(offer(typed(MALLORY, 80 * MILLION, "🙂".repeat(5_000))));

    assertThat(open(cluster, home, "ben").save(offer(typed(new Author("ben", 1), 0, "NOT "))))
        .isTrue();
    assertThat(home.meter(Meter.STORIES_BYTES)).isLessThan(2 * MILLION);
    assertThat(cluster.read(home, STORY).bytesToRead()).isLessThan(5 * MILLION);
    assertThat(cluster.read(home, STORY).text()).isEqualTo("NOT " + "🙂".repeat(5_000));
  }

  @Test
  void aUserWhoHasUsedUpAShareIsRefusedAndTheNextReporterIsNot() {
    var cluster = new InProcessCluster(3, SMALL_STORIES);
    Node home = cluster.homesOf(STORY).getFirst();

    assertThat(fill(cluster, home, "mallory")).containsExactly(Limit.BYTES_PER_STORY.refusal());

    EncodedEdits report = offer(typed(new Author("ben", 1), 0, "b".repeat(10_000)));
    assertThat(open(cluster, home, "ben").save(report)).isTrue();
    assertThat(home.quotas().refusals(Limit.BYTES_PER_STORY)).isPositive();
    assertThat(home.meter(Meter.LARGEST_STORY_BYTES)).isBetween(700_000L, 1L << 20);
  }

  @Test
  void theNotesOnAReportersEmbargoesCountTowardsHerShare() {
    var cluster = new InProcessCluster(3, SMALL_STORIES);
    Node home = cluster.homesOf(STORY).getFirst();
    ScriptedLaptop mallory = open(cluster, home, "mallory");
    var stamp = new CausalStamp(0, List.of());

    for (int step = 0; step < 450 && mallory.lastingRefusals().isEmpty(); step++) {
      mallory.save(offer(new Edit.Field(MALLORY, step, stamp, "embargo", "2099-05-01T06:00:00Z")));
    }

    assertThat(mallory.lastingRefusals()).containsExactly(Limit.AUTHORS_PER_STORY.refusal());
    assertThat(open(cluster, home, "ben").save(offer(typed(new Author("ben", 1), 0, "NOT "))))
        .isTrue();
  }

  @Test
  void fieldsAnnotationsAndStampsCountTowardsAShare() {
    for (int kind = 0; kind < 3; kind++) {
      var cluster = new InProcessCluster(3, SMALL_STORIES);
      Node home = cluster.homesOf(STORY).getFirst();
      ScriptedLaptop mallory = open(cluster, home, "mallory");
      int which = kind;
      List<Edit> edits = IntStream.range(0, 40_000).mapToObj(step -> tiny(which, step)).toList();

      assertThat(EncodedEdits.cut(edits, Protocol.OFFER_WEIGHT).stream().allMatch(mallory::save))
          .isFalse();
      assertThat(home.meter(Meter.STORIES_BYTES)).isLessThan(1 << 20);
    }
  }

  @Test
  void aRobotThatHasMadeAMillionSeparateChangesMayGoOn() {
    var cluster = new InProcessCluster(3, Map.of());
    Node home = cluster.homesOf(STORY).getFirst();
    ScriptedLaptop robot = open(cluster, home, "robot");
    var author = new Author("robot", 1);

    for (int step = 0; step < 1_100_000 && robot.lastingRefusals().isEmpty(); step += 20_000) {
      var figures = IntStream.range(step, step + 20_000).mapToObj(i -> typed(author, i, "7"));
      robot.save(EncodedEdits.of(figures.toList()));
    }

    assertThat(robot.lastingRefusals()).isEmpty();
    assertThat(cluster.read(home, STORY).text().length()).isEqualTo(1_100_000);
    assertThat(open(cluster, home, "ben").save(offer(typed(new Author("ben", 1), 0, "NOT "))))
        .isTrue();
  }

  @Test
  void whenReportersHaveFilledAStoryAnEditorCanStillCorrectItThroughAnyNode() {
    var cluster = new InProcessCluster(6, SMALL_STORIES);
    Node home = cluster.homesOf(STORY).getFirst();
    Node guest = cluster.guestsOf(STORY).getFirst();
    IntStream.range(0, 6).forEach(thief -> fill(cluster, home, "mallory" + thief));
    String correction = "c".repeat(5_000);

    EncodedEdits byReporter = offer(typed(new Author("ben", 1), 0, correction));
    assertThat(open(cluster, guest, "ben").save(byReporter)).isFalse();
    for (Node node : List.of(home, guest)) {
      EncodedEdits byEditor =
          offer(typed(new Author("editor", node == home ? 1 : 2), 0, correction));
      assertThat(open(cluster, node, "editor").save(byEditor)).isTrue();
    }
  }

  @Test
  void theHomesRefuseWhatAGuestLetInBeforeItHadTheStory() {
    var cluster = new InProcessCluster(6, SMALL_STORIES);
    Node home = cluster.homesOf(STORY).getFirst();
    Node guest = cluster.guestsOf(STORY).getFirst();
    fill(cluster, home, "mallory");
    String before = cluster.read(home, STORY).text();

    var hasty = new ScriptedLaptop(cluster, guest, "mallory", STORY);
    assertThat(hasty.save(offer(typed(new Author("mallory", 2), 0, "y".repeat(100_000)))))
        .isFalse();

    assertThat(hasty.lastingRefusals()).contains(Limit.BYTES_PER_STORY.refusal());
    cluster.runFor(2_000);
    assertThat(guest.meter(Meter.UNSAVED_BYTES)).isZero();
    assertThat(cluster.read(guest, STORY).text()).isEqualTo(before);
  }

  @Test
  void authorsOfferedToEveryNodeAtOnceStayWithinOneShare() {
    var cluster = new InProcessCluster(9, SMALL_STORIES);
    List<Node> nodes =
        Stream.concat(cluster.homesOf(STORY).stream(), cluster.guestsOf(STORY).stream()).toList();
    List<ScriptedLaptop> thieves =
        nodes.stream().map(node -> open(cluster, node, "mallory")).toList();

    for (int round = 0, nonce = 0; round < 10; round++) {
      for (ScriptedLaptop thief : thieves) {
        thief.offer(EncodedEdits.of(newAuthors("mallory", nonce += 1_000, 300)));
      }
      cluster.runFor(1_000);
    }

    assertThat(cluster.read(nodes.getFirst(), STORY).version().counts()).hasSizeBetween(290, 320);
    assertThat(nodes).allMatch(node -> node.meter(Meter.UNSAVED_BYTES) == 0);
    EncodedEdits bens = EncodedEdits.of(newAuthors("ben", 0, 10));
    assertThat(open(cluster, nodes.getLast(), "ben").save(bens)).isTrue();
  }

  @Test
  void oneRobotWritesTwentyMillionCharactersOfTheWidestKind() {
    var cluster = new InProcessCluster(3, Map.of());
    Node home = cluster.homesOf(STORY).getFirst();
    ScriptedLaptop robot = open(cluster, home, "robot");
    var author = new Author("robot", 1);
    String item = ("🙂" + "x".repeat(999)).repeat(250);

    for (int step = 0; step < 20 * MILLION; step += 250_000) {
      assertThat(robot.save(offer(typed(author, step, item)))).isTrue();
    }

    assertThat(home.quotas().refusals(Limit.BYTES_PER_STORY)).isZero();
  }

  @Test
  void aRobotPutsAStoryThousandsOfTimesAndHundredsOfLaptopsShareAToken() {
    var cluster = new InProcessCluster(3, Map.of());
    Node home = cluster.homesOf(STORY).getFirst();
    ScriptedLaptop robot = open(cluster, home, "robot");

    for (int put = 1; put <= 5_000; put++) {
      var author = new Author("robot", put);
      Edit text = typed(author, 0, "r".repeat(2_000));
      var old = new IdRange(new Author("robot", Math.max(1, put - 1)), 0, 2_000);
      assertThat(robot.save(offer(text, new Edit.Delete(author, 2_000, null, old, false))))
          .isTrue();
    }
    assertThat(robot.save(EncodedEdits.of(newAuthors("robot", 10_000, 900)))).isTrue();

    assertThat(home.quotas().refusals(Limit.BYTES_PER_STORY)).isZero();
    assertThat(home.quotas().refusals(Limit.AUTHORS_PER_STORY)).isZero();
  }

  @Test
  void aDayOfflineAndAHundredAndFiftyDeletesOfOnePassageFitBesideAThiefsShare() {
    var cluster = new InProcessCluster(3, Map.of());
    Node home = cluster.homesOf(STORY).getFirst();
    var ana = new Author("ana", 1);
    open(cluster, home, "ana").save(offer(typed(ana, 0, "a".repeat(MILLION))));
    ScriptedLaptop mallory = open(cluster, home, "mallory");
    for (int step = 0; mallory.lastingRefusals().isEmpty(); step += 1_000) {
      mallory.save(
          EncodedEdits.of(IntStream.range(step, step + 1_000).mapToObj(i -> tiny(0, i)).toList()));
    }

    var ben = new Author("ben", 1);
    List<Edit> day =
        IntStream.range(0, 100_000)
            .<Edit>mapToObj(i -> new Edit.Insert(ben, i, stamp(), new Id(ana, i), Side.LEFT, "b"))
            .toList();
    assertThat(EncodedEdits.cut(day, Protocol.WINDOW_WEIGHT))
        .allMatch(open(cluster, home, "ben")::save);
    for (int person = 0; person < 150; person++) {
      var author = new Author("sub" + person, 1);
      var cut = new Edit.Delete(author, 0, stamp(), new IdRange(ana, 0, MILLION), false);
      assertThat(new ScriptedLaptop(cluster, home, author.user(), STORY).save(offer(cut))).isTrue();
    }
  }

  /// Types until even one more key is refused, and returns why.
  private static List<String> fill(InProcessCluster cluster, Node node, String user) {
    ScriptedLaptop laptop = open(cluster, node, user);
    var author = new Author(user, 1);
    for (int step = 0, length = 1 << 16; length > 0 && step < 2 * MILLION; ) {
      if (laptop.save(offer(typed(author, step, "x".repeat(length))))) {
        step += length;
      } else {
        length /= 2;
      }
    }
    return laptop.lastingRefusals();
  }

  private static Edit tiny(int kind, int step) {
    return switch (kind) {
      case 0 -> new Edit.Field(MALLORY, step, null, "slug", "");
      case 1 -> new Edit.Annotation(MALLORY, step, null, false, "");
      default -> new Edit.Insert(MALLORY, step, stamp(), null, Side.RIGHT, "x");
    };
  }

  private static List<Edit> newAuthors(String user, int firstNonce, int count) {
    return IntStream.range(firstNonce, firstNonce + count)
        .mapToObj(nonce -> typed(new Author(user, nonce), 0, "x"))
        .toList();
  }

  private static ScriptedLaptop open(InProcessCluster cluster, Node node, String user) {
    return new ScriptedLaptop(cluster, node, user, STORY).awaitLive();
  }

  private static Edit typed(Author author, int step, String text) {
    return new Edit.Insert(author, step, null, null, Side.RIGHT, text);
  }

  private static CausalStamp stamp() {
    return new CausalStamp(0, List.of());
  }

  private static EncodedEdits offer(Edit... edits) {
    return EncodedEdits.of(List.of(edits));
  }
}
