package org.quillhouse.node.signoff.feed;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.SignOffRequest;
import org.quillhouse.node.signoff.VersionedText;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// The feed's rules at the moments that real processes seldom hit: a node that dies between two
/// writes, a writer that stalls, and clocks that disagree. `SignOffTest` runs it on a real cluster.
class FeedTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");

  private static final Instant EMBARGO = NOON.plusSeconds(60);
  private static final SignedText WORDS = new SignedText("AA", 0, 1, "00");

  private interface Interlude {
    void happen() throws InterruptedException, CoreBusyException;
  }

  /// One node's way to the stories, on which something can happen just before a write.
  private final class Server implements SignOffStore {
    final Feed feed = new Feed(this);
    final Map<Integer, Interlude> beforeWrite = new HashMap<>();
    private final Author author = new Author("(sign-off)", ++servers);
    private int writes;

    @Override
    public List<Edit.SignOff> read(String story) {
      if (unreadable.contains(story)) {
        throw HttpProblem.notNow("two homes are down");
      }
      return List.copyOf(stories.getOrDefault(story, List.of()));
    }

    @Override
    public void enter(String story, String statement)
        throws InterruptedException, CoreBusyException {
      beforeWrite.getOrDefault(writes++, () -> {}).happen();
      List<Edit.SignOff> edits = stories.computeIfAbsent(story, _ -> new CopyOnWriteArrayList<>());
      int number = (int) edits.stream().filter(edit -> edit.author().equals(author)).count();
      edits.add(new Edit.SignOff(author, number, null, statement));
    }

    /// Stories whose ids begin alike have the same homes.
    @Override
    public Map<String, Set<String>> homesOf(Set<String> ids) {
      return ids.stream().collect(toMap(it -> it, it -> Set.of(it.substring(0, 1))));
    }

    @Override
    public void announce(String story) {}
  }

  private final Map<String, List<Edit.SignOff>> stories = new ConcurrentHashMap<>();
  private final Set<String> unreadable = new HashSet<>();
  private int servers;
  private int requests;
  private FeedCursor cursor = Feed.beginning(NOON);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSignOffIsInBothItsStoryAndTheFeedOrInNeitherWhereverItsNodeDies(int write)
      throws Exception {
    var dying = new Server();
    dying.beforeWrite.put(write, FeedTest::die);
    SignOffRecord budget = release("budget", NOON.plusSeconds(60));
    assertThatThrownBy(() -> dying.feed.publish(budget)).isInstanceOf(HttpProblem.class);

    assertThat(poll(NOON)).isEmpty();
    List<String> listed = poll(NOON.plusSeconds(60));

    assertThat(listed).hasSize(write == 2 ? 1 : 0);
    assertThat(new Server().feed.signOffsOf("budget").summaries()).hasSameSizeAs(listed);
  }

  @Test
  void aWriterThatStallsUntilReadersHaveLeftItsVolumeIsNotMissed() throws Exception {
    var slow = new Server();
    slow.beforeWrite.put(0, this::fillAndReadAVolume);

    slow.feed.publish(release("late", null));

    assertThat(poll(NOON)).containsExactly("late");
  }

  @Test
  void whatOneReaderFindsOfAWriterThatStalledAndDiedReachesTheOthersToo() throws Exception {
    var slow = new Server();
    slow.beforeWrite.put(0, this::fillAndReadAVolume);
    slow.beforeWrite.put(1, FeedTest::die);
    assertThatThrownBy(() -> slow.feed.publish(release("late", null)))
        .isInstanceOf(HttpProblem.class);
    FeedCursor ahead = cursor;

    cursor = Feed.beginning(NOON);
    assertThat(poll(NOON)).contains("late");

    cursor = ahead;
    assertThat(poll(NOON)).containsExactly("late");
  }

  @Test
  void aWireSystemThatWasAwayForAWeekGetsEveryEmbargoedStoryAndNoneEarly() throws Exception {
    var server = new Server();
    var due = new ArrayList<String>();
    for (int i = 0; i < 10 * Feed.PAGE_ITEMS; i++) {
      due.add("honours-" + i);
      server.feed.publish(release(due.getLast(), NOON.plus(Duration.ofDays(1 + i % 3))));
    }
    server.feed.publish(release("obituary", NOON.plus(Duration.ofDays(3650))));

    assertThat(poll(NOON)).isEmpty();
    assertThat(cursor.encode()).hasSizeLessThan(40);
    assertThat(poll(NOON.plus(Duration.ofDays(7)))).containsExactlyInAnyOrderElementsOf(due);
  }

  @Test
  void oneEditorCannotMakeAnHoursEmbargoesTooManyToLoadNorKeepColleaguesOut() throws Exception {
    Feed feed = new Server().feed;

    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10_000; i++) {
                publishIfRoom(feed, release("m".repeat(128), "%0128d".formatted(i), EMBARGO));
              }
            })
        .hasMessageContaining("too many embargoes");

    publishIfRoom(feed, release("budget", EMBARGO));
    publishIfRoom(feed, release("m".repeat(128), "later", EMBARGO.plusSeconds(3_600)));
  }

  @Test
  void aRetryOfAnEditorsLastEmbargoOfTheHourIsNotRefusedWhileItsFirstAttemptGoesOut()
      throws Exception {
    String editor = "m".repeat(128);
    var filed = new ArrayList<SignOffRecord>();
    Feed feed = new Server().feed;
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10_000; i++) {
                SignOffRecord next = release(editor, "%0128d".formatted(i), EMBARGO);
                publishIfRoom(feed, next);
                filed.add(next);
              }
            })
        .hasMessageContaining("too many embargoes");
    SignOffRecord last = filed.getLast();
    // Its node died before the third write, which a reader of the feed would make.
    stories.remove(SignOffs.storedAs(last.story()));

    publishIfRoom(new Server().feed, last);

    assertThat(feed.signOffsOf(last.story()).find(last.id())).isPresent();
    assertThatThrownBy(() -> publishIfRoom(feed, release(editor, "another", EMBARGO)))
        .hasMessageContaining("too many embargoes");
  }

  @Test
  void aClockThatWasAheadMakesNoOtherNodeMissAStoryOrBreakItsEmbargo() throws Exception {
    poll(NOON.plus(Duration.ofHours(5)));
    new Server().feed.publish(release("budget", NOON.plus(Duration.ofHours(1))));

    assertThat(poll(NOON)).isEmpty();
    assertThat(poll(NOON.plus(Duration.ofHours(1)))).containsExactly("budget");
  }

  @Test
  void aCursorFromAfterARestoredBackupIsRefused() throws Exception {
    new Server().feed.publish(release("budget", null));
    poll(NOON);
    stories.clear();
    assertThatThrownBy(() -> poll(NOON)).hasMessageContaining("not from this feed");

    cursor = Feed.beginning(NOON);
    fillAndReadAVolume();
    stories.clear();
    assertThatThrownBy(() -> poll(NOON)).hasMessageContaining("not from this feed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_wire.0", "_wire.1", "_wire.2", "_wire.", "_embargo.", "_signoffs"})
  void whateverPartOfTheWireIsLostARepairBringsBackFromTheRest(String lost) throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    publish(release("budget", EMBARGO));
    var all = new ArrayList<>(List.of("budget", "rates", "after"));
    var busy = new Server();
    for (int i = 0; i < 2 * FeedLog.FULL_ENTRIES; i++) {
      all.add("result-" + i);
      busy.feed.publish(release(all.getLast(), null));
    }
    publish(next(SignOffKind.KILL, first, null));
    poll(NOON);
    stories.keySet().removeIf(story -> story.startsWith(lost));

    FeedRepair repair = repairAt(NOON);
    cursor = cursor.backTo(repair.firstChangedVolume(Instant.MAX));
    repair.run();

    assertThat(withdrawn()).containsExactly(first.id());
    publish(release("after", null));
    assertThat(poll(NOON)).contains("after").doesNotContain("budget");
    assertThat(poll(EMBARGO)).containsExactly("budget");
    cursor = Feed.beginning(EMBARGO);
    assertThat(poll(EMBARGO)).hasSameElementsAs(all);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatMayHaveGoneOutOnVotesThatWereLostIsNeitherSentNorCalledWithdrawn(boolean killIsLater)
      throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord kill = next(SignOffKind.KILL, first, null);
    assertThat(pollIds(EMBARGO)).containsExactly(first.id());
    if (!killIsLater) {
      publish(kill);
    }
    loseVotes();

    repairAt(EMBARGO).run();
    publish(kill);

    assertThat(withdrawn()).isEmpty();
    assertThat(rates().items(EMBARGO).getFirst().tooLate()).containsExactly(first.id());
    cursor = Feed.beginning(EMBARGO);
    assertThat(pollIds(EMBARGO)).containsExactly(kill.id());
  }

  @Test
  void norIsWhatWentOutWhileTheDisksThatHadWithdrawnItWereAway() throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord kill = next(SignOffKind.KILL, first, null);
    assertThat(pollIds(EMBARGO)).containsExactly(first.id());
    publish(kill);
    for (int round = 1; round <= 4; round++) {
      var returned = new Ballot.Vote(first.id(), round, Ballot.Outcome.WITHDRAWN);
      new Server().enter(SignOffs.storedAs("rates"), returned.statement());
    }

    repairAt(EMBARGO).run();

    assertThat(withdrawn()).isEmpty();
  }

  @Test
  void aRepairLeavesWithdrawnWhatCannotHaveGoneOutAndSendsWhatNobodyStopped() throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord update = publish(next(SignOffKind.UPDATE, first, EMBARGO));
    assertThat(withdrawn()).containsExactly(first.id());

    repairAt(EMBARGO).run();

    assertThat(withdrawn()).containsExactly(first.id());
    assertThat(pollIds(EMBARGO)).containsExactly(update.id());
    assertThat(rates().items(EMBARGO).getFirst().tooLate()).isEmpty();
  }

  /// No read of a story is answered until sixteen are under way.
  @Test
  void aRepairReadsManyStoriesAtOnce() throws Exception {
    fillAVolume();
    var underWay = new CountDownLatch(16);

    Set<String> leftOut =
        repairAt(NOON)
            .run(stored -> {
              underWay.countDown();
              assertThat(underWay.await(30, TimeUnit.SECONDS)).as("reads at once").isTrue();
              return Optional.of(stories.getOrDefault(stored, List.of()));
            });

    assertThat(leftOut).isEmpty();
  }

  @Test
  void aStoryThatARepairLeftOutGetsItsKillBackLater() throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    publish(next(SignOffKind.KILL, first, null));
    String stored = SignOffs.storedAs("rates");
    stories.computeIfPresent(stored, (_, edits) -> new CopyOnWriteArrayList<>(edits.subList(0, 1)));
    unreadable.add(stored);
    assertThat(repairAt(NOON).run(_ -> Optional.empty())).containsExactly(stored);

    unreadable.clear();
    repairAt(NOON).runFor(stored);

    assertThat(withdrawn()).containsExactly(first.id());
  }

  @Test
  void aStoryWhoseSignOffsCannotBeReadDelaysOnlyItsOwnItems() throws Exception {
    var server = new Server();
    server.feed.publish(release("verdict", null));
    server.feed.publish(release("verdict", NOON.plusSeconds(60)));
    fillAVolume();
    server.feed.publish(release("weather", NOON.plusSeconds(90)));
    unreadable.add(SignOffs.storedAs("verdict"));

    assertThat(Set.copyOf(poll(NOON))).hasSize(FeedLog.FULL_ENTRIES).doesNotContain("verdict");
    assertThat(poll(NOON.plusSeconds(90))).containsExactly("weather");
    assertThat(server.feed.after(cursor, NOON.plusSeconds(90)).delayed()).isEqualTo(3);

    unreadable.clear();
    assertThat(poll(NOON.plusSeconds(90))).containsExactly("verdict", "verdict");
    assertThat(cursor.delayed()).isEmpty();
  }

  @Test
  void aCursorThatCanCarryNoMoreDelayedItemsStaysSmallAndMissesNone() throws Exception {
    var server = new Server();
    var all = new ArrayList<String>();
    for (int i = 0; i < 3 * Feed.PAGE_ITEMS; i++) {
      all.add("x".repeat(i % 100) + i);
      server.feed.publish(release(all.getLast(), i % 2 == 0 ? null : NOON.plusSeconds(i)));
    }
    all.forEach(story -> unreadable.add(SignOffs.storedAs(story)));

    assertThat(poll(NOON.plusSeconds(600))).isEmpty();
    assertThat(cursor.encode()).hasSizeLessThan(2_000);

    unreadable.clear();
    assertThat(poll(NOON.plusSeconds(600))).hasSameElementsAs(all);
  }

  @Test
  void aCursorThatCanCarryNoMoreDelayedItemsCountsThemAndListsTheOthers() throws Exception {
    var server = new Server();
    var late = new ArrayList<String>();
    for (int i = 0; i < 2 * FeedLog.FULL_ENTRIES; i++) {
      late.add("late-" + i);
      server.feed.publish(release(late.getLast(), i % 4 == 0 ? NOON.plusSeconds(1 + i) : null));
    }
    server.feed.publish(release("flash", null));
    server.feed.publish(release("rates", NOON.plusSeconds(500)));
    late.forEach(story -> unreadable.add(SignOffs.storedAs(story)));
    Instant now = NOON.plusSeconds(600);

    assertThat(Set.copyOf(poll(now))).containsExactlyInAnyOrder("flash", "rates");
    assertThat(server.feed.after(cursor, now).delayed()).isGreaterThanOrEqualTo(late.size());
    server.feed.publish(release("weather", null));
    assertThat(poll(now)).containsExactly("weather");

    late.subList(0, 100).forEach(story -> unreadable.remove(SignOffs.storedAs(story)));
    assertThat(poll(now)).containsAll(late.subList(0, 100));
    assertThat(server.feed.after(cursor, now).delayed()).isGreaterThanOrEqualTo(late.size() - 100);

    unreadable.clear();
    assertThat(poll(now)).containsAll(late.subList(100, late.size()));
    assertThat(server.feed.after(cursor, now).delayed()).isZero();
    assertThat(poll(now)).isEmpty();
  }

  @Test
  void aNodeWithASlowClockLosesNoDelayedItemWhenItGoesBackForTheOverflow() throws Exception {
    publish(release("rates", EMBARGO));
    fillAVolume();
    for (int i = 0; i < Feed.PAGE_ITEMS; i++) {
      publish(release("late-" + i, EMBARGO.plusSeconds(10)));
    }
    poll(NOON);
    stories.keySet().stream().filter(it -> it.startsWith(SignOffs.PREFIX)).forEach(unreadable::add);
    assertThat(poll(EMBARGO)).isEmpty();
    assertThat(poll(EMBARGO.plusSeconds(10))).isEmpty();
    assertThat(cursor.overflow()).isNotNull();
    unreadable.clear();

    assertThat(pollIds(EMBARGO.minusSeconds(10))).isEmpty();

    assertThat(poll(EMBARGO.plusSeconds(20))).contains("rates");
  }

  /// The cursor is full of many stories with other homes, or of one story with the same.
  @ParameterizedTest
  @ValueSource(strings = {"down-%d", "broken"})
  void anItemThatCanBeReadAgainDoesNotWaitForThoseThatFilledTheCursor(String others)
      throws Exception {
    for (int i = 0; i < 2 * Feed.PAGE_ITEMS; i++) {
      String story = others.formatted(i);
      publish(release("editor-" + i, story, null));
    }
    publish(release("back", null));
    stories.keySet().stream().filter(it -> it.startsWith(SignOffs.PREFIX)).forEach(unreadable::add);
    assertThat(poll(NOON)).isEmpty();

    unreadable.remove(SignOffs.storedAs("back"));

    assertThat(poll(NOON)).containsOnly("back");
  }

  @Test
  void aDelayedSignOffWhoseNodeDiedIsStillFinished() throws Exception {
    var dying = new Server();
    dying.beforeWrite.put(1, FeedTest::die);
    assertThatThrownBy(() -> dying.feed.publish(release("late", null)))
        .isInstanceOf(HttpProblem.class);
    unreadable.add(SignOffs.storedAs("late"));
    fillAndReadAVolume();

    unreadable.clear();
    assertThat(poll(NOON)).contains("late");
    assertThat(new Server().feed.signOffsOf("late").summaries()).hasSize(1);
  }

  @Test
  void aCursorThatClaimsToBeOwedAnEmbargoedItemDoesNotGetItEarly() throws Exception {
    SignOffRecord rates = release("rates", NOON.plusSeconds(60));
    new Server().feed.publish(rates);
    var claim = new FeedCursor.Entry("rates", rates.id(), FeedCursor.Entry.FROM_SCHEDULE);
    cursor =
        new FeedCursor(
            0, Map.of(), EmbargoSchedule.Place.at(NOON.plusSeconds(600)), List.of(claim), null);

    assertThat(poll(NOON)).isEmpty();
    assertThat(poll(NOON.plusSeconds(60))).containsExactly("rates");
  }

  @Test
  void wordsOfAnyLengthComeBackWholeThoughTheirFirstWriterDied() throws Exception {
    String text = "x" + "😀".repeat(2 * SignedTextStore.PART_LENGTH);
    var words =
        new SignedText("AA", 0, text.codePointCount(0, text.length()), SignedText.sha256Of(text));
    var dying = new Server();
    dying.beforeWrite.put(2, FeedTest::die);
    assertThatThrownBy(() -> new SignedTextStore(dying).put("long", words, text))
        .isInstanceOf(HttpProblem.class);
    var store = new SignedTextStore(new Server());
    assertThatThrownBy(() -> store.get("long", words, Optional::empty))
        .isInstanceOf(HttpProblem.class);

    store.put("long", words, text);

    assertThat(store.get("long", words, Optional::empty).equals(text)).isTrue();
    assertThat(stories.values().iterator().next()).hasSize(5);
  }

  @Test
  void twoAttemptsEitherSideOfAnEmbargosEndAreOneKillThatWithdraws() throws Exception {
    var server = new Server();
    SignOffRecord rates = release("rates", NOON.plusSeconds(60));
    server.feed.publish(rates);
    SignOffs before = server.feed.signOffsOf("rates");
    var kill =
        new SignOffRequest(SignOffKind.KILL, NOON.plusSeconds(90), rates.id(), null, "Wrong");

    server.feed.publish(kill.check("rates", "eve", before, null, NOON.plusSeconds(59)));
    server.feed.publish(kill.check("rates", "eve", before, null, NOON.plusSeconds(61)));

    assertThat(server.feed.signOffsOf("rates").summaries())
        .extracting(SignOffs.Summary::withdrawn)
        .containsExactly(true, false);
    assertThat(poll(NOON.plusSeconds(61))).hasSize(1);
  }

  @Test
  void aKillDatedBeforeAnEmbargoThatHasEndedWithdrawsNothing() throws Exception {
    var server = new Server();
    SignOffRecord rates = release("rates", NOON.plusSeconds(60));
    server.feed.publish(rates);
    var kill = new SignOffRequest(SignOffKind.KILL, NOON, rates.id(), null, "Wrong");

    SignOffs before = server.feed.signOffsOf("rates");
    server.feed.publish(kill.check("rates", "eve", before, null, NOON.plusSeconds(61)));

    assertThat(poll(NOON.plusSeconds(61))).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "HOLD", "CORRECTION", "UPDATE"})
  void whatFollowsOneOfTwoUpdatesThatCrossedUnderEmbargoWithdrawsBoth(SignOffKind kind)
      throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord one = publish(next(SignOffKind.UPDATE, first, EMBARGO));
    SignOffRecord other = publish(next(SignOffKind.UPDATE, first, EMBARGO));

    SignOffRecord last = publish(next(kind, one, EMBARGO));

    assertThat(pollIds(EMBARGO)).containsExactly(last.id());
    assertThat(withdrawn()).containsExactlyInAnyOrder(first.id(), one.id(), other.id());
    assertThat(rates().withRelatives(List.of(last.id()))).contains(other.id());
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "HOLD", "CORRECTION"})
  void anUpdateThatCrossedAKillAHoldOrACorrectionUnderEmbargoIsWithdrawn(SignOffKind kind)
      throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord rival = publish(next(kind, first, EMBARGO));
    publish(next(SignOffKind.UPDATE, first, EMBARGO));

    assertThat(pollIds(EMBARGO)).containsExactly(rival.id());
    assertThat(rates().items(EMBARGO).getFirst().latest()).isEqualTo(rival.id());
  }

  @Test
  void anUpdateThatEndsTheEmbargoDoesNotEscapeAKillThatItCrossed() throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord kill = publish(next(SignOffKind.KILL, first, null));
    publish(next(SignOffKind.UPDATE, first, null));

    assertThat(pollIds(EMBARGO)).containsExactly(kill.id());
  }

  @Test
  void oneReleaseLiftsTwoHoldsThatCrossed() throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord one = publish(next(SignOffKind.HOLD, first, null));
    SignOffRecord other = publish(next(SignOffKind.HOLD, first, null));

    SignOffRecord lift = publish(next(SignOffKind.RELEASE, one, EMBARGO));

    assertThat(pollIds(EMBARGO)).containsExactlyInAnyOrder(one.id(), other.id(), lift.id());
    assertThat(rates().items(EMBARGO).getFirst().latest()).isEqualTo(lift.id());
  }

  @Test
  void anEarlierAttemptAtAHoldThatIsSavedLateUndoesNoWithdrawal() throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord one = publish(next(SignOffKind.HOLD, first, null));
    var other = new SignOffRequest(SignOffKind.HOLD, NOON, first.id(), null, "Wait");
    SignOffRecord stalled = other.check("rates", "eve", rates(), null, NOON);
    SignOffRecord lift = publish(next(SignOffKind.RELEASE, one, EMBARGO));
    publish(other.check("rates", "eve", rates(), null, NOON.plusSeconds(1)));
    assertThat(withdrawn()).contains(lift.id());

    publish(stalled);

    assertThat(pollIds(EMBARGO)).doesNotContain(lift.id());
  }

  @Test
  void anItemWhoseLiftsAreAllWithdrawnIsHeld() throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord one = publish(next(SignOffKind.HOLD, first, null));
    SignOffRecord correction = next(SignOffKind.CORRECTION, one, EMBARGO);
    SignOffRecord other = publish(next(SignOffKind.HOLD, first, null));
    SignOffRecord lift = publish(next(SignOffKind.RELEASE, other, EMBARGO));

    publish(correction);

    assertThat(withdrawn()).contains(correction.id(), lift.id());
    assertThat(rates().items(EMBARGO).getFirst().state()).isEqualTo(WireItem.State.HELD);
  }

  @Test
  void olderWordsOnAnotherBranchDoNotHideNewerOnesUnderEmbargo() throws Exception {
    SignOffRecord first = publish(release("rates", null));
    publish(next(SignOffKind.UPDATE, first, null));
    SignOffRecord other = publish(next(SignOffKind.UPDATE, first, null));

    SignOffRecord last = publish(next(SignOffKind.UPDATE, other, EMBARGO));

    assertThat(rates().items(NOON).getFirst().latest()).isEqualTo(last.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3_600})
  void aKillOfWordsThatNeverWentOutIsTakenAndRevealsNothing(int seconds) throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord update = next(SignOffKind.UPDATE, first, null);
    update.fields().put("headline", "Rates rise");
    publish(update);
    publish(next(SignOffKind.HOLD, first, null));
    Instant now = NOON.plusSeconds(seconds);
    var kill = new SignOffRequest(SignOffKind.KILL, now, update.id(), null, "Wrong");

    assertThat(kill.check("rates", "eve", rates(), null, now).fields()).isEmpty();
  }

  @Test
  void whatWentOutWhileItsKillWasOnItsWayIsNotCalledWithdrawn() throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord kill = next(SignOffKind.KILL, first, null);
    assertThat(pollIds(EMBARGO)).containsExactly(first.id());

    publish(kill);

    assertThat(withdrawn()).isEmpty();
    assertThat(rates().items(EMBARGO).getFirst().tooLate()).containsExactly(first.id());
    cursor = Feed.beginning(EMBARGO);
    assertThat(pollIds(EMBARGO)).containsExactly(first.id(), kill.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void whereverAKillCutsIntoAPollTheCustomerGetsNothingThatWasCalledWithdrawn(int write)
      throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    var told = new CopyOnWriteArrayList<String>();
    var polled = new Server();
    polled.beforeWrite.put(
        write,
        () -> {
          publish(next(SignOffKind.KILL, first, null));
          told.addAll(withdrawn());
        });

    List<SignOffs.Summary> listed = polled.feed.after(cursor, EMBARGO).items();

    assertThat(told).hasSize(1 - write);
    assertThat(listed).hasSize(write);
  }

  /// As in a backup that was taken between a kill's two writes.
  @Test
  void aKillThatOnlyTheFeedLogHasStopsTheItemBeforeIt() throws Exception {
    SignOffRecord first = publish(release("rates", EMBARGO));
    SignOffRecord kill = next(SignOffKind.KILL, first, null);
    var dying = new Server();
    dying.beforeWrite.put(1, FeedTest::die);
    assertThatThrownBy(() -> dying.feed.publish(kill)).isInstanceOf(HttpProblem.class);

    assertThat(pollIds(EMBARGO)).containsExactly(kill.id());
  }

  @Test
  void theWordsThatLiftALateHoldHaveTheHighestRevision() throws Exception {
    SignOffRecord first = publish(release("rates", null));
    publish(next(SignOffKind.UPDATE, publish(next(SignOffKind.UPDATE, first, null)), null));
    SignOffRecord hold = publish(next(SignOffKind.HOLD, first, null));
    assertThat(hold.revision()).isEqualTo(2);

    assertThatThrownBy(() -> next(SignOffKind.RELEASE, hold, null))
        .hasMessageContaining("ask for revision 4");
    var asked = new SignOffRequest(SignOffKind.RELEASE, NOON, hold.id(), WORDS, "", 4);
    SignOffRecord lift = publish(asked.check("rates", "eve", rates(), proofOf(Map.of()), NOON));

    assertThat(lift.revision()).isEqualTo(4);
    assertThat(rates().items(NOON).getFirst().latest()).isEqualTo(lift.id());
  }

  @Test
  void aSignOffOfTheLargestSizeIsFiledOnceAndStopsNobody() throws Exception {
    SignOffRecord heavy = release("heavy", null);
    heavy.fields().put("slug", "");
    heavy.fields().put("slug", "x".repeat((256 << 10) - heavy.encode().length()));
    var server = new Server();
    server.beforeWrite.put(2, FeedTest::die);

    server.feed.publish(heavy);
    publish(release("light", null));

    assertThat(poll(NOON)).containsExactlyInAnyOrder("heavy", "light");
  }

  @Test
  void fieldsOfMoreThan64KilobytesAreRefused() {
    var request = new SignOffRequest(SignOffKind.RELEASE, NOON, null, WORDS, "");
    var proof = proofOf(Map.of("byline", "\1".repeat(16_000)));

    assertThatThrownBy(() -> request.check("rates", "eve", rates(), proof, NOON))
        .hasMessageContaining("too long");
  }

  @Test
  void onlyWhatANodeWroteCountsAsASignOff() {
    var history = new History();
    var mallory = new Author("mallory", 1);
    history.apply(new Edit.SignOff(mallory, 0, null, release("forged", null).encode()));
    history.apply(new Edit.SignOff(mallory, 1, null, "junk"));
    history.apply(new Edit.SignOff(new Server().author, 0, null, release("real", null).encode()));

    assertThat(SignOffs.in(history).summaries())
        .extracting(SignOffs.Summary::story)
        .containsExactly("real");
  }

  @Test
  void aKillUnderEmbargoFromAnEarlierBuildStillWithdraws() {
    SignOffRecord rates = release("rates", EMBARGO);
    String kill =
        """
        {"format":1,"story":"rates","by":"eve","signedAt":"2031-05-01T13:00:00Z","kind":"kill",\
        "follows":"%s","origin":{"id":"%s","signedAt":"2031-05-01T12:00:00Z"},"revision":2,\
        "words":null,"fields":{},"reason":"Wrong","withdraws":true}\
        """
            .formatted(rates.id(), rates.id());
    var history = new History();
    history.apply(new Edit.SignOff(new Server().author, 0, null, rates.encode()));
    history.apply(new Edit.SignOff(new Server().author, 0, null, kill));

    assertThat(SignOffs.in(history).summaries())
        .extracting(SignOffs.Summary::withdrawn)
        .containsExactly(true, false);
  }

  @Test
  void aKillFromAnEarlierBuildLeavesOutWhatCameOutOfAnEarlierEmbargo() {
    SignOffRecord out = release("rates", EMBARGO);
    String later =
        """
        {"format":1,"story":"rates","by":"eve","signedAt":"2031-05-01T12:01:00Z","kind":"%s",\
        "follows":"%s","origin":{"id":"%s","signedAt":"2031-05-01T12:00:00Z"},"revision":%d,\
        "words":null,"fields":{%s},"reason":"Wrong"%s}\
        """;
    String update =
        later.formatted(
            "update", out.id(), out.id(), 2, "\"embargo\":\"2031-05-01T14:00:00Z\"", "");
    String kill =
        later.formatted(
            "kill", SignOffRecord.decode(update).id(), out.id(), 3, "", ",\"withdraws\":true");
    var history = new History();
    for (String statement : List.of(out.encode(), update, kill)) {
      history.apply(new Edit.SignOff(new Server().author, 0, null, statement));
    }

    assertThat(SignOffs.in(history).summaries())
        .extracting(SignOffs.Summary::withdrawn)
        .containsExactly(false, true, false);
  }

  /// Ids are hashes of these bytes, and later sign-offs name those ids.
  @Test
  void aStatementKeepsItsBytes() {
    assertThat(release("budget", NOON).encode())
        .isEqualTo(
            """
            {"format":1,"story":"budget","by":"ana","signedAt":"2031-05-01T12:00:00Z",\
            "kind":"release","follows":null,"origin":null,"revision":1,\
            "words":{"version":"AA","from":0,"to":1,"sha256":"00"},\
            "fields":{"embargo":"2031-05-01T12:00:00Z"},"reason":""}\
            """);
  }

  private FeedRepair repairAt(Instant now) {
    return new FeedRepair(
        new Server(),
        prefix -> stories.keySet().stream().filter(it -> it.startsWith(prefix)).toList(),
        InstantSource.fixed(now));
  }

  private void loseVotes() {
    stories
        .values()
        .forEach(edits -> edits.removeIf(it -> Ballot.Vote.in(it.statement()).isPresent()));
  }

  private SignOffRecord publish(SignOffRecord signOff)
      throws InterruptedException, CoreBusyException {
    new Server().feed.publish(signOff);
    return signOff;
  }

  /// What a node makes of a request just after noon.
  private SignOffRecord next(SignOffKind kind, SignOffRecord earlier, @Nullable Instant embargo)
      throws InterruptedException, CoreBusyException {
    Instant now = NOON.plusMillis(++requests);
    var proof = proofOf(embargo == null ? Map.of() : Map.of("embargo", embargo.toString()));
    return new SignOffRequest(kind, now, earlier.id(), kind.hasWords() ? WORDS : null, "")
        .check("rates", "eve", rates(), kind.hasWords() ? proof : null, now);
  }

  private static VersionedText.Range proofOf(Map<String, String> fields) {
    return new VersionedText.Range(new TreeMap<>(fields), "x", null);
  }

  private SignOffs rates() throws InterruptedException, CoreBusyException {
    return new Server().feed.signOffsOf("rates");
  }

  private List<String> withdrawn() throws InterruptedException, CoreBusyException {
    return rates().summaries().stream()
        .filter(SignOffs.Summary::withdrawn)
        .map(SignOffs.Summary::id)
        .toList();
  }

  private List<String> pollIds(Instant now) throws InterruptedException, CoreBusyException {
    Feed.Page page = new Server().feed.after(cursor, now);
    cursor = FeedCursor.parse(page.cursor());
    return page.items().stream().map(SignOffs.Summary::id).toList();
  }

  private static void publishIfRoom(Feed feed, SignOffRecord signOff)
      throws InterruptedException, CoreBusyException {
    feed.checkRoom(signOff);
    feed.publish(signOff);
  }

  private void fillAVolume() throws InterruptedException, CoreBusyException {
    var busy = new Server();
    for (int i = 0; i < FeedLog.FULL_ENTRIES; i++) {
      busy.feed.publish(release("result-" + i, null));
    }
  }

  private void fillAndReadAVolume() throws InterruptedException, CoreBusyException {
    fillAVolume();
    poll(NOON);
    assertThat(cursor.volume()).isEqualTo(1);
  }

  /// Reads to the end, each page from a node that has just started, and names the stories.
  private List<String> poll(Instant now) throws InterruptedException, CoreBusyException {
    var listed = new ArrayList<String>();
    Feed.Page page;
    do {
      page = new Server().feed.after(cursor, now);
      page.items().forEach(item -> listed.add(item.story()));
      cursor = FeedCursor.parse(page.cursor());
    } while (page.more());
    return listed;
  }

  private static void die() {
    throw HttpProblem.notNow("dead");
  }

  private static SignOffRecord release(String story, @Nullable Instant embargo) {
    return release("ana", story, embargo);
  }

  private static SignOffRecord release(String by, String story, @Nullable Instant embargo) {
    var fields = new TreeMap<String, String>();
    if (embargo != null) {
      fields.put("embargo", embargo.toString());
    }
    var words = new SignedText("AA", 0, 1, "00");
    return new SignOffRecord(
        1, story, by, NOON, SignOffKind.RELEASE, null, null, 1, words, fields, "", null, null);
  }
}
