package org.quillhouse.node.signoff.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.node.signoff.FakeWire.EMBARGO;
import static org.quillhouse.node.signoff.FakeWire.NOON;
import static org.quillhouse.node.signoff.item.SignOffKind.CORRECTION;
import static org.quillhouse.node.signoff.item.SignOffKind.HOLD;
import static org.quillhouse.node.signoff.item.SignOffKind.KILL;
import static org.quillhouse.node.signoff.item.SignOffKind.UPDATE;

import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quillhouse.node.signoff.FakeWire;
import org.quillhouse.node.signoff.FakeWire.Customer;
import org.quillhouse.node.signoff.FakeWire.FakeNode;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.Shards;

/// The wire while whole sets of homes are down. `WireWithoutATripleTest` has real nodes.
class FeedLanesTest {
  private static final int TRIPLES = 4;

  private final FakeWire wire = new FakeWire();
  private final Customer customer = wire.customer();
  private final Set<String> down = ConcurrentHashMap.newKeySet();

  FeedLanesTest() {
    wire.tripleOf = FeedLanesTest::tripleOf;
    wire.isDown = story -> down.contains(tripleOf(story));
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "2,true", "3,true"})
  void aStorysOwnHomesAreEnoughToKillItAndToEndAnEmbargo(String up, boolean hidesOutages) {
    wire.hidesOutages = hidesOutages;
    String story = storyOn(up::equals);
    SignOffSummary first = wire.sign(wire.release(story));
    customer.poll();
    down.addAll(List.of("0", "1", "2", "3"));
    down.remove(up);

    SignOffSummary kill = wire.sign(wire.next(KILL, first));
    SignOffSummary later = wire.sign(wire.release(story).until(EMBARGO));

    wire.hidesOutages = false;
    assertThat(customer.idsAt(NOON)).containsExactly(kill.id());
    assertThat(customer.idsAt(EMBARGO)).containsExactly(later.id());
  }

  @Test
  void whatAnUnreadableVolumeHoldsIsDelayedAndLaterVolumesAreListed() {
    down.add(tripleOf("_wire.0"));
    String story = storyOn(it -> !down.contains(it));
    down.clear();
    FakeNode node = wire.node();
    List<String> all =
        Stream.generate(() -> node.sign(wire.release(story)).id()).limit(300).toList();
    down.add(tripleOf("_wire.0"));

    var got = new HashSet<>(customer.idsAt(NOON));
    assertThat(got).hasSizeBetween(50, 250);
    assertThat(got.size() + customer.delayed).isGreaterThanOrEqualTo(all.size());

    down.clear();
    got.addAll(customer.idsAt(NOON));
    assertThat(got).hasSameElementsAs(all);
    assertThat(customer.delayed).isZero();
  }

  @Test
  void aKillThatWasFiledJustBeforeItsLaneDiedIsListed() {
    String story = storyOn(it -> !it.equals(tripleOf("_wire.0")));
    SignOffSummary first = wire.sign(wire.release(story));
    customer.poll();
    SignOffSummary kill = wire.sign(wire.next(KILL, first));

    down.add(tripleOf("_wire.0"));
    List<String> got = customer.idsAt(NOON);

    assertThat(customer.delayed).isPositive();
    assertThat(got).as("what the customer got while the lane was down").contains(kill.id());
    assertThat(customer.poll()).as("repeats, which would end every wait at once").isEmpty();
    down.clear();
    customer.poll();
    assertThat(customer.delayed).isZero();
    assertThat(wire.lanes).as("the spare lanes").isEmpty();
  }

  @Test
  void soIsOneInAVolumeThatTheCustomerPassesOver() {
    String story = storyOn(it -> !it.equals(tripleOf("_wire.0")));
    SignOffSummary kill = wire.sign(wire.next(KILL, wire.sign(wire.release(story))));
    FakeNode node = wire.node();
    IntStream.range(0, 300).forEach(_ -> node.sign(wire.release(story)));

    down.add(tripleOf("_wire.0"));

    assertThat(customer.idsAt(NOON)).contains(kill.id());
  }

  @Test
  void alsoIfItsOwnHomesWereOutJustThen() {
    String story = storyOn(it -> !it.equals(tripleOf("_wire.0")));
    SignOffSummary kill = wire.sign(wire.next(KILL, wire.sign(wire.release(story))));
    FakeNode node = wire.node();
    IntStream.range(0, 300).forEach(_ -> node.sign(wire.release("live")));
    wire.isDown = Set.of("_wire.0", SignOffs.storedAs(story))::contains;
    assertThat(customer.idsAt(NOON)).isNotEmpty().doesNotContain(kill.id());

    wire.isDown = "_wire.0"::equals;

    assertThat(customer.idsAt(NOON)).containsExactly(kill.id());
    assertThat(customer.poll()).as("repeats").isEmpty();
  }

  @Test
  void aFiledKillIsListedThoughTheHomesOfItsCopyDieToo() {
    String story = storyOn(it -> !it.equals(tripleOf("_wire.0")));
    wire.sign(wire.next(KILL, wire.sign(wire.release(story))));
    wire.stories.keySet().stream()
        .filter(it -> it.equals("_wire.0") || it.startsWith("_kills."))
        .forEach(it -> down.add(tripleOf(it)));
    Set<String> both = Set.copyOf(down);
    down.clear();
    SignOffSummary first = wire.sign(wire.release(storyOn(it -> !both.contains(it))));
    SignOffSummary kill = wire.sign(wire.next(KILL, first));

    down.addAll(List.of("0", "1", "2", "3"));
    down.remove(tripleOf(kill.story()));

    assertThat(customer.idsAt(NOON))
        .as("what the customer got from the only triple that was left")
        .contains(kill.id());
  }

  /// As when two homes have lost their witnesses. Here no request to them ever times out.
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aKillWaitsForNoTimeoutAtHomesThatAnswerAndCannotSave() throws Exception {
    String story = storyOn(it -> !it.equals(tripleOf("_wire.0")));
    SignOffSummary first = wire.sign(wire.release(story));
    customer.poll();
    var isStuck = new CompletableFuture<Boolean>();
    var isOver = new CompletableFuture<Boolean>();
    int stuckSpare =
        IntStream.iterate(1, it -> it + 1)
            .filter(it -> tripleOf(FeedLane.anchorOf(it)).equals(tripleOf("_wire.0")))
            .findFirst()
            .orElseThrow();
    wire.lacksAHome = it -> tripleOf(it).equals(tripleOf("_wire.0"));
    wire.beforeUse =
        it -> {
          if (it.equals("_wire.0") || it.equals("_wire.0@" + FeedLane.anchorOf(stuckSpare))) {
            isStuck.complete(true);
            isOver.join();
          }
        };
    FakeNode node = wire.node();
    node.openLane(stuckSpare);
    var page = new Forked<>(() -> node.feed.after(customer.cursor, Readership.EVERYBODY, NOON));
    isStuck.join();

    SignOffSummary kill = node.sign(wire.next(KILL, first));

    assertThat(page.join().items()).map(SignOffSummary::id).containsExactly(kill.id());
    customer.cursor = FeedCursor.parse(page.join().cursor());
    isOver.complete(true);
    SignOffSummary later = wire.sign(wire.release(story));
    assertThat(customer.idsAt(NOON)).contains(later.id());
    assertThat(customer.delayed).isZero();
  }

  @Test
  void aHoldThatComesWithEveryPageDoesNotKeepOvertakingASlowMainLane() throws Exception {
    String story = storyOn(it -> !it.equals(tripleOf("_wire.0")));
    SignOffSummary held = wire.sign(wire.release(story));
    SignOffSummary killed = wire.sign(wire.release(story));
    customer.poll();
    down.add(tripleOf("_wire.0"));
    wire.sign(wire.next(SignOffKind.RELEASE, wire.sign(wire.next(SignOffKind.HOLD, held))));
    down.clear();
    customer.readership =
        () ->
            (id, signOffs) ->
                signOffs.find(id).filter(it -> !it.kind().hasWords()).isPresent()
                    ? Readership.Share.GIVEN
                    : Readership.Share.DELAYED;
    customer.poll();
    SignOffSummary kill = wire.sign(wire.next(KILL, killed));
    var spareReads = new AtomicInteger();
    var isOver = new CompletableFuture<Boolean>();
    wire.lacksAHome = it -> tripleOf(it).equals(tripleOf("_wire.0"));
    wire.beforeUse =
        it -> {
          if (it.equals("_wire.0")) {
            isOver.join();
          } else if (it.startsWith("_wire.0@") && spareReads.incrementAndGet() > 3) {
            isOver.complete(true);
          }
        };

    Feed.Page page = wire.node().feed.after(customer.cursor, customer.readership, NOON);

    assertThat(page.items()).map(SignOffSummary::id).contains(kill.id());
  }

  @Test
  void theCopyOfAKillTellsNoCustomerOfAnItemThatWasNeverOut() {
    String story = storyOn(it -> !it.equals(tripleOf("_wire.0")));
    wire.sign(wire.next(KILL, wire.sign(wire.release(story).until(EMBARGO))));
    SignOffSummary other = wire.sign(wire.next(KILL, wire.sign(wire.release(story))));

    down.add(tripleOf("_wire.0"));

    assertThat(customer.idsAt(EMBARGO)).containsExactly(other.id());
  }

  @Test
  void aRevisionThatOvertakesADelayedOneIsPushedAfterIt() {
    String story = storyOn(it -> !it.equals(tripleOf("_wire.0")));
    SignOffSummary first = wire.sign(wire.release(story));
    down.add(tripleOf("_wire.0"));
    SignOffSummary correction = wire.sign(wire.next(CORRECTION, first));
    assertThat(customer.idsAt(NOON)).containsExactly(correction.id());

    assertThat(pushedFor(correction, NOON)).containsExactly(first.id(), correction.id());
  }

  @Test
  void aRevisionIsNotPushedAgainIfItWasSurelyListedWhenTheCustomerCaughtUp() {
    SignOffSummary first = wire.sign(wire.release("rates").until(EMBARGO));
    wire.now = EMBARGO.plusSeconds(10);
    SignOffSummary update = wire.sign(wire.next(UPDATE, first));
    SignOffSummary correction = wire.sign(wire.next(CORRECTION, update));
    SignOffSummary hold = wire.sign(wire.next(HOLD, correction));

    assertThat(pushedFor(hold, EMBARGO))
        .containsExactly(first.id(), update.id(), correction.id(), hold.id());
    assertThat(pushedFor(hold, wire.now.plusSeconds(1)))
        .containsExactly(correction.id(), hold.id());
    assertThat(pushedFor(hold, wire.now.plusSeconds(61))).containsExactly(hold.id());
  }

  private List<String> pushedFor(SignOffSummary listed, Instant caughtUpAt) {
    Map<String, SignOffs> ledgers = Map.of(listed.story(), wire.signOffsOf(listed.story()));
    return RevisionOrder.withoutGaps(List.of(listed), ledgers, caughtUpAt).stream()
        .map(SignOffSummary::id)
        .toList();
  }

  @Test
  void aNodeThatWasCutOffWhileALaneWasOpenedListsItsKillInTheFirstPoll() {
    SignOffSummary kill = killBeyondACut();
    down.clear();

    assertThat(customer.idsAt(NOON)).containsExactly(kill.id());
    assertThat(customer.delayed).isZero();
  }

  @Test
  void untilThatCutHealsItSaysThatItemsMayBeDelayed() {
    SignOffSummary kill = killBeyondACut();
    down.clear();
    down.add(tripleOf(kill.story()));

    assertThat(customer.poll()).isEmpty();
    assertThat(customer.delayed).isPositive();
  }

  /// On a triple that reaches no other, and has no part of the main lane.
  private SignOffSummary killBeyondACut() {
    List<String> main =
        List.of(tripleOf("_wire.0"), tripleOf("_embargo." + NOON.getEpochSecond() / 3_600));
    String story = storyOn(it -> !main.contains(it));
    SignOffSummary first = wire.sign(wire.release(story));
    customer.poll();
    down.addAll(List.of("0", "1", "2", "3"));
    down.remove(tripleOf(story));
    return wire.sign(wire.next(KILL, first));
  }

  @Test
  void aNodeThatCanReadNothingSaysNotNow() {
    wire.isDown = _ -> true;

    assertThatThrownBy(customer::poll).hasMessageContaining("two homes are down");
  }

  @Test
  void aNewCustomerGetsOnlyTheRecentPartOfASpareLane() throws Exception {
    down.add(tripleOf("_wire.0"));
    String story = storyOn(it -> !down.contains(it));
    wire.sign(wire.release(story));
    down.clear();
    wire.now = NOON.plusSeconds(3_600);
    SignOffSummary first = wire.sign(wire.release(story));
    down.add(tripleOf("_wire.0"));
    SignOffSummary kill = wire.sign(wire.next(KILL, first));
    down.clear();
    wire.now = NOON.plusSeconds(7_200);

    customer.cursor = wire.node().feed.recent(wire.now);

    assertThat(customer.idsAt(wire.now)).containsExactly(first.id(), kill.id());
    assertThat(wire.lanes).hasSize(1);
  }

  @Test
  void aKillThatIsFiledLongAfterItWasTakenIsListedForACursorThatBeganMeanwhile() {
    SignOffSummary first = wire.sign(wire.release("libel"));
    FakeNode paused =
        wire.node()
            .beforeWrite(
                0,
                () -> {
                  wire.now = NOON.plusSeconds(600);
                  IntStream.range(0, 70).forEach(_ -> wire.sign(wire.release("live")));
                  customer.beginWithRecent();
                  customer.poll();
                });

    SignOffSummary kill = paused.sign(wire.next(KILL, first));

    assertThat(customer.idsAt(wire.now)).containsExactly(kill.id());
  }

  @Test
  void aNewCustomerThatGetsWordsFromASpareLaneGetsTheirHold() {
    down.add(tripleOf("_wire.0"));
    FakeNode node = wire.node();
    SignOffSummary first = node.sign(wire.release(storyOn(it -> !down.contains(it))));
    down.clear();
    SignOffSummary hold = wire.sign(wire.next(HOLD, first));
    IntStream.range(0, 70).forEach(_ -> node.sign(wire.release("live")));

    customer.beginWithRecent();

    assertThat(customer.idsAt(NOON)).contains(first.id(), hold.id());
  }

  @Test
  void anEmbargoThatEndsDuringAMoveIsListedFromTheRestoredPlace() throws Exception {
    SignOffSummary old = wire.sign(wire.release("old"));
    SignOffSummary budget = wire.sign(wire.release("budget").until(NOON.plusSeconds(7_300)));
    Instant caughtUpAt = NOON.plusSeconds(7_200);
    assertThat(customer.idsAt(caughtUpAt)).containsExactly(old.id());

    customer.cursor = wire.node().feed.afterRestore(customer.cursor, caughtUpAt);

    assertThat(customer.idsAt(NOON.plusSeconds(7_400))).containsExactly(budget.id());
  }

  @Test
  void aRepairFindsAKillInASpareLaneThatTheNodesHaveForgotten() {
    String story = storyOn(it -> !it.equals(tripleOf("_wire.0")));
    SignOffSummary first = wire.sign(wire.release(story));
    down.add(tripleOf("_wire.0"));
    SignOffSummary kill = wire.sign(wire.next(KILL, first));
    down.clear();
    wire.lanes.clear();

    wire.rebuildFrom(Map.of(), SignOffs.PREFIX);
    wire.repair(customer);

    assertThat(customer.idsAt(NOON)).containsExactly(first.id(), kill.id());
  }

  @Test
  void aCursorFitsARequestsLineThoughFortyLanesHaveManyWritersAndDelayedItems() {
    var all = new HashSet<String>();
    List<FakeNode> nodes = Stream.generate(wire::node).limit(20).toList();
    String story = "x".repeat(120);
    for (int lane = 1; lane <= 40; lane++) {
      openOnly(lane);
      String name = story + lane;
      nodes.forEach(it -> all.add(it.sign(wire.release(name)).id()));
    }
    down.clear();
    wire.isDown = it -> it.startsWith(SignOffs.PREFIX);

    assertThat(customer.poll()).isEmpty();
    assertThat(customer.delayed).isGreaterThanOrEqualTo(all.size());
    assertThat(customer.cursor.encode()).hasSizeLessThan(4_000);

    wire.isDown = it -> down.contains(wire.tripleOf.apply(it));
    assertThat(customer.idsAt(NOON)).hasSameElementsAs(all);
    assertThat(customer.cursor.encode()).hasSizeLessThan(4_000);
    assertThat(customer.poll()).as("repeats").isEmpty();
    assertThat(wire.lanes).hasSize(40);

    openOnly(1);
    String late = nodes.getFirst().sign(wire.release(story)).id();
    down.clear();
    assertThat(customer.idsAt(NOON)).contains(late);
  }

  /// Of the feed, only this lane can then be written.
  private void openOnly(int lane) {
    wire.tripleOf =
        it ->
            it.endsWith("lane" + lane) || it.contains("xxx") || it.equals("_probe.0")
                ? "up"
                : "others";
    wire.isDown = it -> down.contains(wire.tripleOf.apply(it));
    down.add("others");
  }

  @Test
  void whicheverTriplesComeAndGoACustomerMissesNothingAndIsToldOfAllThatIsLate() {
    for (int seed = 0; seed < 10; seed++) {
      new FeedLanesTest().playOutages(seed);
    }
  }

  private void playOutages(int seed) {
    var random = new SplittableRandom(seed);
    var dueAt = new HashMap<String, Instant>();
    List<FakeNode> nodes = Stream.generate(wire::node).limit(30).toList();
    for (int step = 0; step < 1_000; step++) {
      wire.now = wire.now.plusSeconds(10);
      String story = "story-" + random.nextInt(40);
      if (random.nextInt(40) == 0) {
        down.clear();
        random.ints(random.nextInt(TRIPLES), 0, TRIPLES).forEach(it -> down.add("" + it));
      } else if (random.nextInt(seed % 2 == 0 ? 10 : 200) == 0) {
        customer.idsAt(wire.now).forEach(dueAt::remove);
        assertThat(dueAt.values().stream().filter(wire.now::isAfter).count())
            .as("seed %d: what the customer lacks", seed)
            .isLessThanOrEqualTo(customer.delayed);
        assertThat(customer.cursor.encode()).hasSizeLessThan(3_900);
      } else if (!wire.isDown.test(story)) {
        Instant due = wire.now.plusSeconds(random.nextBoolean() ? 0 : random.nextInt(900));
        dueAt.put(nodes.get(random.nextInt(30)).sign(wire.release(story).until(due)).id(), due);
      }
    }
    down.clear();
    assertThat(customer.idsAt(wire.now.plusSeconds(900)))
        .as("seed %d", seed)
        .containsAll(dueAt.keySet());
    assertThat(customer.delayed).isZero();
  }

  private static String tripleOf(String story) {
    return Integer.toString(Shards.positionOf(story) % TRIPLES);
  }

  private static String storyOn(Predicate<String> triple) {
    return IntStream.range(0, 1_000)
        .mapToObj(i -> "story-" + i)
        .filter(it -> triple.test(tripleOf(it)))
        .findFirst()
        .orElseThrow();
  }
}
