package org.quillhouse.node.signoff.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.node.signoff.FakeWire.EMBARGO;
import static org.quillhouse.node.signoff.FakeWire.NOON;
import static org.quillhouse.node.signoff.item.SignOffKind.KILL;
import static org.quillhouse.node.signoff.item.SignOffKind.RELEASE;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.signoff.FakeWire;
import org.quillhouse.node.signoff.FakeWire.Ask;
import org.quillhouse.node.signoff.FakeWire.Customer;
import org.quillhouse.node.signoff.FakeWire.FakeNode;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.SignedText;

/// That no reader misses an item, at the moments that real processes seldom hit: a node that dies
/// between two writes, a writer that stalls, clocks that disagree, and shards that cannot be read.
class FeedTest {
  private final FakeWire wire = new FakeWire();
  private final Customer customer = wire.customer();
  private final FakeNode node = wire.node();
  private final Set<String> unreadable = new HashSet<>();

  FeedTest() {
    wire.isDown = it -> it.startsWith(SignOffs.PREFIX) && unreadable.contains(SignOffs.storyOf(it));
  }

  /// Its writes are the embargo's note, the filing, and the ledger's three.
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aSignOffIsInBothItsStoryAndTheFeedOrInNeitherWhereverItsNodeDies(int write) {
    Ask budget = wire.release("budget").until(EMBARGO);
    assertThat(wire.node().dyingAtWrite(write).statusOf(budget)).isEqualTo(503);

    assertThat(customer.storiesAt(NOON)).isEmpty();
    List<String> listed = customer.storiesAt(EMBARGO);

    assertThat(listed).hasSize(write >= 2 ? 1 : 0);
    assertThat(wire.signOffsOf("budget").ids()).hasSameSizeAs(listed);
  }

  @Test
  void aWriterThatStallsUntilReadersHaveLeftItsVolumeIsNotMissed() {
    wire.node().beforeWrite(0, this::fillAndReadAVolume).sign(wire.release("late"));

    assertThat(customer.storiesAt(NOON)).containsExactly("late");
  }

  @Test
  void whatOneReaderFindsOfAWriterThatStalledAndDiedReachesTheOthersToo() {
    FakeNode slow = wire.node().beforeWrite(0, this::fillAndReadAVolume).dyingAtWrite(1);
    assertThat(slow.statusOf(wire.release("late"))).isEqualTo(503);

    assertThat(wire.customer().storiesAt(NOON)).contains("late");

    assertThat(customer.storiesAt(NOON)).containsExactly("late");
  }

  @Test
  void aWireSystemThatWasAwayForAWeekGetsEveryEmbargoedStoryAndNoneEarly() {
    var due = new ArrayList<String>();
    for (int i = 0; i < 10 * Feed.PAGE_ITEMS; i++) {
      due.add(release("honours-" + i, NOON.plus(Duration.ofDays(1 + i % 3))));
    }
    release("obituary", NOON.plus(Duration.ofDays(3650)));

    assertThat(customer.storiesAt(NOON)).isEmpty();
    assertThat(customer.cursor.encode()).hasSizeLessThan(40);
    assertThat(customer.storiesAt(NOON.plus(Duration.ofDays(7))))
        .containsExactlyInAnyOrderElementsOf(due);
  }

  @Test
  void oneEditorCannotMakeAnHoursEmbargoesTooManyToLoadNorKeepColleaguesOut() {
    Ask noted = wire.release("noted").until(EMBARGO);
    assertThat(wire.node().dyingAtWrite(1).statusOf(noted)).isEqualTo(503);
    String hour = wire.stories.keySet().iterator().next();
    node.enterAll(hour, Collections.nCopies(25_000, node.read(hour).getFirst().statement()));

    assertThatThrownBy(() -> release("another", EMBARGO))
        .hasMessageContaining("too many embargoes");

    assertThat(node.statusOf(noted)).as("a retry that has its room").isEqualTo(200);
    assertThat(node.statusOf(wire.ask("budget", "ben", RELEASE, null, "").until(EMBARGO)))
        .isEqualTo(200);
    assertThat(node.statusOf(wire.release("later").until(EMBARGO.plusSeconds(3_600))))
        .isEqualTo(200);
  }

  @Test
  void aClockThatWasAheadMakesNoOtherNodeMissAStoryOrBreakItsEmbargo() {
    customer.storiesAt(NOON.plus(Duration.ofHours(5)));
    wire.now = NOON;
    release("budget", NOON.plus(Duration.ofHours(1)));

    assertThat(customer.storiesAt(NOON)).isEmpty();
    assertThat(customer.storiesAt(NOON.plus(Duration.ofHours(1)))).containsExactly("budget");
  }

  @Test
  void aStoryWhoseSignOffsCannotBeReadDelaysOnlyItsOwnItems() {
    release("verdict", null);
    release("verdict", EMBARGO);
    List<String> others = fillAVolume();
    release("weather", NOON.plusSeconds(90));
    unreadable.add("verdict");

    assertThat(customer.storiesAt(NOON)).hasSameElementsAs(others);
    assertThat(customer.storiesAt(NOON.plusSeconds(90))).containsExactly("weather");
    assertThat(customer.delayed).isEqualTo(3);

    unreadable.clear();
    assertThat(customer.storiesAt(NOON.plusSeconds(90))).containsExactly("verdict", "verdict");
    assertThat(customer.delayed).isZero();
  }

  @Test
  void aCursorThatCanCarryNoMoreDelayedItemsStaysSmallAndMissesNone() {
    var all = new ArrayList<String>();
    for (int i = 0; i < 3 * Feed.PAGE_ITEMS; i++) {
      all.add(release("x".repeat(i % 100) + i, i % 2 == 0 ? null : NOON.plusSeconds(i)));
    }
    unreadable.addAll(all);

    assertThat(customer.storiesAt(NOON.plusSeconds(600))).isEmpty();
    assertThat(customer.cursor.encode()).hasSizeLessThan(2_000);

    unreadable.clear();
    assertThat(customer.storiesAt(NOON.plusSeconds(600))).hasSameElementsAs(all);
  }

  @Test
  void aCursorThatCanCarryNoMoreDelayedItemsCountsThemAndListsTheOthers() {
    var late = new ArrayList<String>();
    for (int i = 0; i < 2 * FeedLog.FULL_ENTRIES; i++) {
      late.add(release("late-" + i, i % 4 == 0 ? NOON.plusSeconds(1 + i) : null));
    }
    release("flash", null);
    release("rates", NOON.plusSeconds(500));
    unreadable.addAll(late);
    Instant now = NOON.plusSeconds(600);

    assertThat(customer.storiesAt(now)).containsExactlyInAnyOrder("flash", "rates");
    assertThat(customer.delayed).isGreaterThanOrEqualTo(late.size());
    release("weather", null);
    assertThat(customer.storiesAt(now)).containsExactly("weather");

    late.subList(0, 100).forEach(unreadable::remove);
    assertThat(customer.storiesAt(now)).containsAll(late.subList(0, 100));
    assertThat(customer.delayed).isGreaterThanOrEqualTo(late.size() - 100);

    unreadable.clear();
    assertThat(customer.storiesAt(now)).containsAll(late.subList(100, late.size()));
    assertThat(customer.delayed).isZero();
    assertThat(customer.storiesAt(now)).isEmpty();
  }

  @Test
  void aNodeWithASlowClockLosesNoDelayedItemWhenItGoesBackForTheOverflow() {
    unreadable.add(release("rates", EMBARGO));
    fillAVolume();
    customer.poll();
    for (int i = 0; i < Feed.PAGE_ITEMS; i++) {
      unreadable.add(release("late-" + i, EMBARGO.plusSeconds(10)));
    }
    assertThat(customer.storiesAt(EMBARGO.plusSeconds(20))).isEmpty();

    unreadable.clear();
    assertThat(customer.storiesAt(NOON)).doesNotContain("rates");

    assertThat(customer.storiesAt(EMBARGO.plusSeconds(20))).contains("rates");
  }

  /// The cursor is full of many stories with other homes, or of one story with the same.
  @ParameterizedTest
  @ValueSource(strings = {"down-%d", "broken"})
  void anItemThatCanBeReadAgainDoesNotWaitForThoseThatFilledTheCursor(String others) {
    wire.tripleOf = story -> story.substring(0, 1);
    for (int i = 0; i < 2 * Feed.PAGE_ITEMS; i++) {
      release(others.formatted(i), null);
    }
    release("back", null);
    wire.isDown = it -> it.startsWith(SignOffs.PREFIX);
    assertThat(customer.storiesAt(NOON)).isEmpty();

    wire.isDown = it -> it.startsWith(SignOffs.PREFIX) && !it.endsWith("@back");

    assertThat(customer.storiesAt(NOON)).containsOnly("back");
  }

  /// Forty stories, each with other homes, cannot be read. Then the last can.
  @Test
  void anItemIsListedOnceItsHomesAreBackHoweverManyOthersAreDown() {
    wire.tripleOf = story -> "the homes of " + story;
    for (int i = 1; i <= 40; i++) {
      unreadable.add(release("result-" + i, null));
    }
    customer.poll();

    unreadable.remove("result-40");

    assertThat(customer.storiesAt(NOON))
        .as("what the customer got once the last story was back")
        .contains("result-40");
  }

  @Test
  void aDelayedSignOffWhoseNodeDiedIsStillFinished() {
    assertThat(wire.node().dyingAtWrite(1).statusOf(wire.release("late"))).isEqualTo(503);
    unreadable.add("late");
    fillAndReadAVolume();

    unreadable.clear();
    assertThat(customer.storiesAt(NOON)).contains("late");
    assertThat(wire.signOffsOf("late").ids()).hasSize(1);
  }

  @Test
  void anItemThatAFastClockDelayedIsNotListedEarly() {
    unreadable.add(release("rates", EMBARGO));
    customer.storiesAt(NOON.plusSeconds(600));
    unreadable.clear();

    assertThat(customer.storiesAt(NOON)).isEmpty();
    assertThat(customer.storiesAt(EMBARGO)).containsExactly("rates");
  }

  /// One poll is stalled in the midst of a story whose sign-offs weigh megabytes.
  @Test
  void aKillDoesNotWaitForAPollOfAnotherHeavyStory() {
    var last = new HashMap<String, SignOffSummary>();
    for (int i = 0; i < 100; i++) {
      Ask heavy = wire.release(i % 2 == 0 ? "one" : "other");
      heavy.fields.put("slug", "x".repeat(60_000));
      SignOffSummary signOff = node.sign(heavy);
      last.put(signOff.story(), signOff);
    }
    release("one", EMBARGO);
    Customer second = wire.customer();
    assertThat(List.of(customer, second)).allSatisfy(it -> assertThat(it.idsAt(NOON)).hasSize(100));
    SignOffSummary kill = node.sign(wire.next(KILL, Objects.requireNonNull(last.get("other"))));
    var meanwhile = new ArrayList<SignOffSummary>();
    FakeNode polled = wire.node();
    polled.beforeWrite(
        0,
        () -> {
          wire.now = NOON;
          meanwhile.addAll(second.pollThrough(() -> polled));
        });

    wire.now = EMBARGO;
    customer.pollThrough(() -> polled);

    assertThat(meanwhile).containsOnly(kill);
  }

  @Test
  void wordsOfAnyLengthComeBackWholeThoughTheirFirstWriterDied() throws Exception {
    String text = "x" + "😀".repeat(2 * SignedTextStore.PART_LENGTH);
    var words =
        SignedText.plain("AA", 0, text.codePointCount(0, text.length()), SignedText.sha256Of(text));
    assertThatThrownBy(() -> new SignedTextStore(wire.node().dyingAtWrite(2)).put("long", text))
        .isInstanceOf(HttpProblem.class);
    var store = new SignedTextStore(node);
    assertThatThrownBy(() -> store.get("long", words.sha256(), Optional::empty))
        .isInstanceOf(HttpProblem.class);

    store.put("long", text);

    assertThat(store.get("long", words.sha256(), Optional::empty).equals(text)).isTrue();
    assertThat(wire.stories.values().iterator().next()).hasSize(5);
  }

  @Test
  void aCursorFromAfterARestoredBackupIsRefused() {
    wire.sign(wire.release("budget"));
    customer.poll();
    wire.stories.clear();
    assertThatThrownBy(customer::poll).hasMessageContaining("not from this feed");

    customer.cursor = Feed.beginning(NOON);
    fillAndReadAVolume();
    wire.stories.clear();
    assertThatThrownBy(customer::poll).hasMessageContaining("not from this feed");
  }

  private String release(String story, @Nullable Instant embargo) {
    return node.sign(wire.release(story).until(embargo)).story();
  }

  /// A sign-off takes two of a volume's entries.
  private List<String> fillAVolume() {
    return IntStream.range(0, FeedLog.FULL_ENTRIES / 2)
        .mapToObj(i -> release("result-" + i, null))
        .toList();
  }

  private void fillAndReadAVolume() {
    fillAVolume();
    customer.poll();
    assertThat(customer.cursor.lanes().firstEntry().getValue().volume()).isEqualTo(1);
  }
}
