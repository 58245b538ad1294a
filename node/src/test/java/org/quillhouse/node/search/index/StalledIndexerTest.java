package org.quillhouse.node.search.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.UnsavedSteps;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Promise 25 on a real disk, while the indexer does nothing. It has read one story, "verdict".
@Timeout(60)
final class StalledIndexerTest implements Clock {
  private static final Shards SHARDS = new Shards(16);
  private static final BitSet ALL = BitSet.valueOf(new long[] {0xffff});
  private static final Author ANA = new Author("ana", 1);
  private static final int HEAP_BYTES = 1 << 30;
  private static final SearchQuery PLAIN_LIST = new SearchQuery("", "", null, 0, 10);

  private final HeapBudget heap = new HeapBudget(HEAP_BYTES);
  private final Map<String, Replica> replicas = new HashMap<>();
  private final Map<String, Long> digests = new HashMap<>();
  private final Checksum checksum;
  private final Path data;
  private final DataFolder folder;
  private final RocksDisk disk;
  private final WatchedDisk watched;
  private final PendingChanges changes;
  private final StoryIndex index;
  private long nowMillis;
  private int writes;

  StalledIndexerTest(@TempDir Path dir) throws IOException, InterruptedException {
    NodeConfig config = TestConfigs.found(dir, false, SHARDS).getFirst();
    checksum = new Checksum(config.secret().checksumKey());
    data = config.data();
    folder = DataFolder.claim(config);
    disk = new RocksDisk(folder, Runnable::run, _ -> {}, _ -> {});
    watched = new WatchedDisk(SHARDS, disk, this);
    changes = watched.changes();
    ALL.stream().forEach(shard -> changes.onCompared(shard, changes.doubtsAbout(shard)));
    index = new StoryIndex(dir.resolve("index"), SHARDS, IndexInput.MAX_WORDS);

    write("verdict", story -> story.insert(ANA, 0, "Guilty.", 0));
    write("verdict", story -> story.setField(ANA, "slug", "CONVICTED", 0));
    indexVerdict(IndexInput.MAX_BUILD_BYTES, _ -> Optional.empty());
    nowMillis += 1_000;
  }

  @AfterEach
  void close() throws IOException {
    index.close();
    disk.close();
    folder.close();
  }

  @Test
  void aListShowsACorrection() throws IOException {
    write("verdict", story -> story.insert(ANA, 0, "Not ", 1));
    write("verdict", story -> story.setField(ANA, "slug", "CLEARED", 1));

    StorySummary row = wholeAnswerTo(PLAIN_LIST).getFirst();

    assertThat(List.of(row.slug(), row.excerpt())).containsExactly("CLEARED", "Not Guilty.");
  }

  @Test
  void aListThatCannotReadACorrectionIsNotWhole() throws IOException {
    write("verdict", story -> story.insert(ANA, 0, "Not ", 1));
    assertThat(heap.tryBorrow(HEAP_BYTES / 4 * 3)).isTrue();

    Lookup.Answer answer = ask(PLAIN_LIST);

    assertThat(answer.summaries()).hasSize(1);
    assertThat(answer.covered().get(SHARDS.of("verdict"))).isFalse();
  }

  @Test
  void damageThatStillDecodesIsNeitherListedNorIndexedNorInspected() throws IOException {
    write("verdict", story -> story.insert(ANA, 0, "Not ", 1));
    assertThat(Replica.load(DataFolder.inspectStory(data, "verdict")).text()).startsWith("Not ");
    Edit damaged = new Replica().insert(new Author("ana", 2), 0, "Now ", 1);
    byte[] key = DiskLayout.batch("verdict", DiskLayout.Section.LOG, writes);
    disk.write(List.of(new Disk.Put(key, Batch.encode(List.of(damaged)))), () -> {});
    write("appeal", story -> story.insert(ANA, 0, "Appeal lodged.", 1));

    Lookup.Answer answer = ask(PLAIN_LIST);

    assertThat(answer.summaries()).noneMatch(row -> row.excerpt().contains("Now"));
    assertThat(answer.covered().get(SHARDS.of("verdict"))).isFalse();
    assertThatThrownBy(() -> indexVerdict(IndexInput.MAX_BUILD_BYTES, _ -> Optional.empty()))
        .hasMessageContaining("does not match its digest");
    assertThatThrownBy(() -> DataFolder.inspectStory(data, "verdict"))
        .hasMessageContaining("is damaged");
  }

  @Test
  void aListNeedsNoIndexingOfAStoryWhoseTypistHadPaused() throws IOException {
    pauseInVerdict(20_000);

    watched.onChangeWritten("verdict", new ChangeTime(nowMillis - 1_000, nowMillis));
    write("verdict", story -> story.insert(ANA, 0, "Not ", 1));
    long typedAtMillis = nowMillis;

    assertThat(lackingFor(PLAIN_LIST)).isEmpty();
    assertThat(lackingFor(new SearchQuery("not", "", null, 0, 10))).containsExactly("verdict");
    StorySummary row = wholeAnswerTo(PLAIN_LIST).getFirst();
    assertThat(row.excerpt()).isEqualTo("Not Guilty.");
    assertThat(row.changedAtMillis()).isEqualTo(typedAtMillis);
  }

  @Test
  void aRepairDuringATypistsPauseDoesNotLiftHerStory() throws IOException {
    pauseInVerdict(60_000);

    watched.onChangeWritten("verdict", new ChangeTime(0, nowMillis));
    write("verdict", story -> story.insert(ANA, 0, "Not ", 1));

    assertThat(wholeAnswerTo(PLAIN_LIST).getFirst().changedAtMillis()).isEqualTo(1_000);
  }

  @Test
  void aRowIsKeptForTwoMinutesAfterTheLastKey() throws IOException {
    pauseInVerdict(120_000);

    assertThat(changes.all()).isEmpty();
  }

  @Test
  void theCoreIsAskedOnceForDozensOfStoriesAndOnlyAfterTheyAreRead() throws IOException {
    for (int i = 0; i < 40; i++) {
      write("story-" + i, story -> story.insert(ANA, 0, "Result.", 1));
    }
    var asked = new ArrayList<Integer>();
    changes.learnWhatIsUnsavedFrom((stories, _) -> {
      asked.add(stories.size());
      // These steps come too late for the core's answer, and may never be saved.
      stories.forEach(id -> write(id, story -> story.insert(ANA, 0, "Rumour. ", 1)));
      return Maps.toMap(stories, _ -> UnsavedSteps.NONE);
    });

    assertThat(idsFor(new SearchQuery("result", "", null, 0, 50))).hasSize(40);
    assertThat(asked).containsExactly(32, 8);

    changes.learnWhatIsUnsavedFrom((stories, _) -> {
      stories.forEach(id -> write(id, story -> story.insert(ANA, 0, "Libel. ", 1)));
      return Maps.toMap(stories, _ -> UnsavedSteps.NONE);
    });
    assertThat(ask(new SearchQuery("libel", "", null, 0, 50)).summaries()).isEmpty();
  }

  @Test
  void aSearchFindsNewWordsAndNotDeletedOnes() throws IOException {
    write("verdict", story -> story.insert(ANA, 7, " Acquitted.", 1));
    write("verdict", story -> story.delete(ANA, 0, 8, 1).getFirst());
    write("appeal", story -> story.insert(ANA, 0, "Acquitted on appeal.", 1));

    assertThat(idsFor(new SearchQuery("acquitted", "", null, 0, 10)))
        .containsExactlyInAnyOrder("verdict", "appeal");
    assertThat(idsFor(new SearchQuery("guilty", "", null, 0, 10))).isEmpty();
    assertThat(heap.tryBorrow(HEAP_BYTES / 4 * 3)).as("all memory is given back").isTrue();
  }

  @Test
  void aNewStoryIsDatedByTheDeskAndNotByItsAuthorOrThisMachine() throws IOException {
    watched.onChangeWritten("flash", new ChangeTime(7_199_000, 7_200_000));
    write("flash", story -> story.insert(ANA, 0, "Earthquake.", 1));

    assertThat(wholeAnswerTo(PLAIN_LIST).getFirst().changedAtMillis()).isEqualTo(7_200_000);
  }

  @Test
  void anIndexThatIsBuiltAgainGoesByTheStoredTime() throws Exception {
    var time = new ChangeTime(7_199_000, 7_200_000);
    watched.write(List.of(DiskLayout.changeTime("verdict", time)), () -> {});
    write("verdict", story -> story.insert(ANA, 0, "Not ", 1));
    var dates = new ArrayList<Long>();

    IndexInput.read(
        "verdict",
        disk::readStoryNow,
        heap,
        HEAP_BYTES,
        _ -> Optional.empty(),
        UnaryOperator.identity(),
        it -> dates.add(it.datedMillis()));

    assertThat(dates).containsExactly(7_200_000L);
  }

  @Test
  void aListHasNewStoriesAndNewStates() throws IOException {
    write("appeal", story -> story.insert(ANA, 0, "Appeal lodged.", 1));
    watched.onStateWritten("verdict");
    write("verdict", story -> story.setField(ANA, StoryState.FIELD, "ready", 1));

    assertThat(idsFor(new SearchQuery("", "", StoryState.DRAFT, 0, 10))).containsExactly("appeal");
    assertThat(idsFor(new SearchQuery("", "", StoryState.READY, 0, 10))).containsExactly("verdict");
  }

  @Test
  void aCountLeavesOutAStoryThatWasRestrictedAMomentAgo() throws IOException {
    var caughtUpAt = Map.of(SHARDS.of("verdict"), nowMillis - 500);
    watched.onStateWritten("verdict");
    write("verdict", _ -> restrictionTo("ana", 1));
    var count = counting(null, SearchQuery.Span.ALWAYS, 1);

    try (var lookup = new Lookup(count, _ -> false, SHARDS, changes, disk, heap, this)) {
      assertThat(
              lookup
                  .answer(index, ALL, ALL, caughtUpAt, new UnlistedDocuments(), nowMillis)
                  .counts())
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCountAgreesWithItsRowsThoughTheAccessListChangesBetweenThem(boolean isOpenAtFirst)
      throws IOException {
    watched.onStateWritten("verdict");
    write("verdict", _ -> restrictionTo("ana", 1));

    assertRowsAndCount(
        counting(null, SearchQuery.Span.ALWAYS, 10),
        (_, isFirst) -> isFirst == isOpenAtFirst,
        isOpenAtFirst ? 1 : 0);
  }

  @Test
  void aCountLeavesOutWhatTheDiskWithholdsBeforeTheChangesHearOfIt() throws IOException {
    assertRowsAndCount(counting(null, SearchQuery.Span.ALWAYS, 10), (_, _) -> false, 0);
  }

  @Test
  void aRowIsCountedThoughTheIndexHasJustTakenItForRestricted() throws Exception {
    typeOnInVerdict(5_000);
    watched.onStateWritten("verdict");
    write("verdict", _ -> restrictionTo("ana", 1));
    IndexInput.read(
        "verdict",
        disk::readStoryNow,
        heap,
        HEAP_BYTES,
        _ -> Optional.empty(),
        UnaryOperator.identity(),
        it -> index.put(it, it.summary(0), 1));
    index.refresh();

    // The disk says that it has been opened again.
    Lookup.Answer answer =
        assertRowsAndCount(counting(null, SearchQuery.Span.ALWAYS, 10), (_, _) -> true, 1);

    assertThat(answer.restrictions()).as("what a member would add to the count").isEmpty();
  }

  @Test
  void aCountGoesByTheLastKeystrokeAsItsRowsDo() throws IOException {
    typeOnInVerdict(5_000);
    SearchQuery since = counting(null, new SearchQuery.Span(5_000, 6_000), 10);
    SearchQuery until = counting(null, new SearchQuery.Span(0, 5_000), 10);
    SearchQuery drafts = counting(StoryState.DRAFT, SearchQuery.Span.ALWAYS, 10);

    assertRowsAndCount(since, (it, _) -> since.admits(it, _ -> false), 1);
    assertRowsAndCount(until, (it, _) -> until.admits(it, _ -> false), 0);
    assertRowsAndCount(drafts, (it, _) -> drafts.admits(it, _ -> false), 1);
  }

  @Test
  void typingInAReadyStoryChangesNeitherItsDesksCountNorTheDigest() throws Exception {
    write("verdict", story -> story.setField(ANA, StoryState.FIELD, "ready", 1));
    write("verdict", story -> story.setField(ANA, "desk", "Courts", 1));
    indexVerdict(IndexInput.MAX_BUILD_BYTES, _ -> Optional.empty());
    SearchQuery ready = counting(StoryState.READY, SearchQuery.Span.ALWAYS, 10);
    List<StoryCount.Part> before = assertRowsAndCount(ready, (_, _) -> true, 1).counts();

    typeOnInVerdict(5_000);

    assertThat(before).extracting(StoryCount.Part::desk).containsExactly("courts");
    assertThat(assertRowsAndCount(ready, (_, _) -> true, 1).counts()).isEqualTo(before);
  }

  @Test
  void answersHaveTheSameDigestJustIfTheyWentByTheSameAccessLists() throws Exception {
    assertThat(ask(PLAIN_LIST).restrictions()).isEmpty();
    watched.onStateWritten("verdict");
    write("verdict", _ -> restrictionTo("ana", 1));
    Map<Integer, Long> fromDisk = ask(PLAIN_LIST).restrictions();
    assertThat(fromDisk).containsOnlyKeys(SHARDS.of("verdict"));

    write("verdict", story -> story.insert(ANA, 0, "Not ", 1));
    indexVerdict(IndexInput.MAX_BUILD_BYTES, _ -> Optional.empty());
    assertThat(ask(PLAIN_LIST).restrictions()).isEqualTo(fromDisk);

    watched.onStateWritten("verdict");
    write("verdict", _ -> restrictionTo("ben", 3));
    assertThat(ask(PLAIN_LIST).restrictions()).isNotEqualTo(fromDisk);
  }

  @Test
  void aDiskThatMayLackAnAccessListGivesNoRows() throws IOException {
    try (var lookup = new Lookup(PLAIN_LIST, _ -> true, SHARDS, changes, disk, heap, this)) {
      assertThat(
              lookup
                  .answer(index, ALL, ALL, Map.of(), new UnlistedDocuments(), nowMillis)
                  .summaries())
          .isEmpty();
    }
  }

  @Test
  void aHitDeepInALongStoryShowsItsPassage() throws Exception {
    write(
        "verdict", story -> story.insert(ANA, 7, " Nothing happened.".repeat(900) + " Uproar.", 1));
    indexVerdict(IndexInput.MAX_BUILD_BYTES, _ -> Optional.empty());

    assertThat(wholeAnswerTo(new SearchQuery("uproar", "", null, 0, 10)).getFirst().excerpt())
        .endsWith("Uproar.");
  }

  @Test
  void aStoryIsListedOnlyOnceItHasMoreThanThePlanOfAPut() throws IOException {
    write("appeal", story -> story.setField(ANA, "put", "vote 1 1 7", 1));
    assertThat(idsFor(PLAIN_LIST)).containsExactly("verdict");
    assertThat(idsFor(new SearchQuery("appeal", "", null, 0, 10))).isEmpty();

    write("appeal", story -> story.insert(ANA, 0, "Appeal lodged.", 1));
    assertThat(idsFor(PLAIN_LIST)).contains("appeal");
  }

  @Test
  void aStoryThatIsTooLargeToReadAtOnceMakesTheAnswerPartial() throws IOException {
    int shard = SHARDS.of("transcript");
    write("transcript", story -> story.insert(ANA, 0, "Order. ".repeat(200_000), 1));
    assertThat(ask(new SearchQuery("order", "", null, 0, 10)).covered().get(shard)).isFalse();

    for (int more = 0; more < 3; more++) {
      write("transcript", story -> story.insert(ANA, 0, "Order. ".repeat(200_000), 1));
    }
    assertThat(ask(PLAIN_LIST).covered().get(shard)).isFalse();
  }

  @Test
  void aPageReadsAPageOfStoriesHoweverManyTheIndexLacks() throws IOException {
    List<String> latestFirst = writeStories(300).reversed();
    var readFromDisk = new HashSet<String>();
    changes.learnWhatIsUnsavedFrom((ids, _) -> {
      readFromDisk.addAll(ids);
      return Maps.toMap(ids, _ -> UnsavedSteps.NONE);
    });

    assertThat(idsFor(PLAIN_LIST)).isEqualTo(latestFirst.subList(0, 10));
    assertThat(readFromDisk).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aPageThatLeavesOlderStoriesUnreadHasTheLatestThatMatch(int seed) throws IOException {
    var random = new Random(seed);
    List<String> ids = writeStories(60);
    var drafts = new LinkedHashSet<>(ids);
    for (int change = 0; change < 20 * seed; change++) {
      String id = ids.get(random.nextInt(ids.size()));
      boolean isReady = random.nextInt(3) > 0;
      nowMillis += 100;
      watched.onChangeWritten(id, new ChangeTime(nowMillis, nowMillis));
      watched.onStateWritten(id);
      write(id, story -> story.setField(ANA, StoryState.FIELD, isReady ? "ready" : "draft", 1));
      drafts.remove(id);
      if (!isReady) {
        drafts.add(id);
      }
    }

    assertThat(idsFor(new SearchQuery("", "", StoryState.DRAFT, 0, 10)))
        .isEqualTo(drafts.reversed().stream().limit(10).toList());
  }

  @Test
  void anUnreadableStoryMakesOnlyThePagesThatItMayBeOnPartial() throws IOException {
    write("transcript", story -> story.insert(ANA, 0, "Order.", 1));
    changes.learnWhatIsUnsavedFrom(
        (ids, _) -> Maps.toMap(Sets.difference(ids, Set.of("transcript")), _ -> UnsavedSteps.NONE));
    writeStories(10);

    assertThat(idsFor(PLAIN_LIST)).hasSize(10);
    for (SearchQuery query :
        List.of(
            new SearchQuery("", "", null, 0, 11), counting(null, SearchQuery.Span.ALWAYS, 10))) {
      assertThat(ask(query).covered().get(SHARDS.of("transcript"))).as("%s", query).isFalse();
    }
  }

  @Test
  void aStoryThatMayHaveLeftThePageDoesNotFillIt() throws IOException {
    write("appeal", story -> story.insert(ANA, 0, "Appeal lodged.", 1));
    nowMillis += 100;
    typeOnInVerdict(nowMillis);
    watched.onStateWritten("verdict");
    write("verdict", story -> story.setField(ANA, StoryState.FIELD, "ready", 1));

    assertThat(idsFor(new SearchQuery("", "", StoryState.DRAFT, 0, 1))).containsExactly("appeal");
  }

  /// New stories, each a little later than the last.
  private List<String> writeStories(int count) {
    List<String> ids = IntStream.range(0, count).mapToObj(it -> "brief-" + it).toList();
    for (String id : ids) {
      nowMillis += 100;
      watched.onChangeWritten(id, new ChangeTime(nowMillis, nowMillis));
      write(id, story -> story.insert(ANA, 0, "In brief.", 1));
    }
    return ids;
  }

  @Test
  void aStoryThatIsTooLargeToBuildIsReadFromTheNodesCopy() throws Exception {
    write("verdict", story -> story.insert(ANA, 7, " Acquitted.", 1));

    indexVerdict(1, id -> Optional.of(copyOf(id)));

    assertThat(idsFor(new SearchQuery("acquitted", "", null, 0, 10))).containsExactly("verdict");
    assertThat(wholeAnswerTo(PLAIN_LIST).getFirst().slug()).isEqualTo("CONVICTED");
    assertThat(heap.tryBorrow(HEAP_BYTES / 4 * 3)).as("all memory is given back").isTrue();
  }

  @Test
  void withNoCopyOfAllOfItOnlyTheAnswersThatItMayBelongInArePartial() throws Exception {
    TextSnapshot earlier = copyOf("verdict");
    write("verdict", story -> story.insert(ANA, 7, " Acquitted.", 1));

    indexVerdict(1, _ -> Optional.of(earlier));

    for (SearchQuery query :
        List.of(
            PLAIN_LIST,
            new SearchQuery("acquitted", "", null, 0, 10),
            new SearchQuery("", "", null, 2, 10))) {
      assertThat(ask(query).covered().get(SHARDS.of("verdict"))).as("%s", query).isFalse();
    }
    assertThat(idsFor(new SearchQuery("acquitted", "ben", null, 0, 10))).isEmpty();
    assertThat(idsFor(new SearchQuery("acquitted", "", StoryState.READY, 0, 10))).isEmpty();
  }

  private static SearchQuery counting(
      @Nullable StoryState state, SearchQuery.Span changed, int limit) {
    return new SearchQuery(
        "", "", state, 0, limit, List.of(), changed, ListOrder.LATEST, null, true, null);
  }

  private void pauseInVerdict(long millis) throws IOException {
    long digest = Objects.requireNonNull(changes.of("verdict")).digest();
    StorySummary row = wholeAnswerTo(PLAIN_LIST).getFirst();
    changes.onRead("verdict", new PendingChanges.Reading(digest, 0, 0, 0, row, Set.of()));
    nowMillis += millis;
    changes.forgetSettled();
  }

  /// The stories that the question would have the indexer hurry with.
  private Set<String> lackingFor(SearchQuery query) throws IOException {
    try (var lookup = new Lookup(query, _ -> true, SHARDS, changes, disk, heap, this)) {
      lookup.covered(index, ALL, Map.of(SHARDS.of("verdict"), nowMillis));
      return lookup.lacking();
    }
  }

  /// Has the indexer keep the row, as it does while somebody types, and then types one more word.
  private void typeOnInVerdict(long atMillis) throws IOException {
    long digest = Objects.requireNonNull(changes.of("verdict")).digest();
    StorySummary row = wholeAnswerTo(PLAIN_LIST).getFirst();
    changes.onRead("verdict", new PendingChanges.Reading(digest, 0, 0, 0, row, Set.of()));
    watched.onChangeWritten("verdict", new ChangeTime(atMillis, atMillis));
    write("verdict", story -> story.insert(ANA, 0, "Not ", 1));
  }

  /// Asks at once, so that the answer need not have the last write.
  ///
  /// @param isListed is also told whether it is asked about that story for the first time
  private Lookup.Answer assertRowsAndCount(
      SearchQuery query, BiPredicate<StorySummary, Boolean> isListed, int expected)
      throws IOException {
    var caughtUpAt = new HashMap<Integer, Long>();
    ALL.stream().forEach(shard -> caughtUpAt.put(shard, nowMillis - 500));
    Lookup.Answer answer =
        whole(() -> {
          var seen = new HashSet<String>();
          Predicate<StorySummary> onDisk = it -> isListed.test(it, seen.add(it.id()));
          try (var lookup = new Lookup(query, onDisk, SHARDS, changes, disk, heap, this)) {
            return lookup.answer(index, ALL, ALL, caughtUpAt, new UnlistedDocuments(), nowMillis);
          }
        });
    assertThat(answer.summaries()).hasSize(expected);
    assertThat(answer.counts().stream().mapToInt(it -> it.stories().count()).sum())
        .as("the count")
        .isEqualTo(expected);
    return answer;
  }

  private TextSnapshot copyOf(String story) {
    return TextSnapshot.of(Objects.requireNonNull(replicas.get(story)).history());
  }

  private void indexVerdict(long maxBuildBytes, SavedTexts texts)
      throws IOException, InterruptedException {
    long digest = Objects.requireNonNull(changes.of("verdict")).digest();
    IndexInput.read(
        "verdict",
        disk::readStoryNow,
        heap,
        maxBuildBytes,
        texts,
        UnaryOperator.identity(),
        it -> index.put(it, it.summary(0), digest));
    index.refresh();
    changes.onRead("verdict", new PendingChanges.Reading(digest, 0, 0, 0, null, Set.of()));
  }

  private List<String> idsFor(SearchQuery query) throws IOException {
    return wholeAnswerTo(query).stream().map(StorySummary::id).toList();
  }

  private List<StorySummary> wholeAnswerTo(SearchQuery query) throws IOException {
    return whole(() -> ask(query)).summaries();
  }

  /// Lucene gives up after 700 ms by its own clock, which a busy machine can use up.
  private static Lookup.Answer whole(IOSupplier<Lookup.Answer> question) throws IOException {
    Lookup.Answer answer = question.get();
    for (int tries = 0; tries < 10 && !answer.covered().equals(ALL); tries++) {
      answer = question.get();
    }
    assertThat(answer.covered()).as("the shards that are whole").isEqualTo(ALL);
    return answer;
  }

  /// Asks ten seconds after the last write.
  private Lookup.Answer ask(SearchQuery query) throws IOException {
    nowMillis += 10_000;
    var caughtUpAt = new HashMap<Integer, Long>();
    ALL.stream().forEach(shard -> caughtUpAt.put(shard, nowMillis - 3_000));
    try (var lookup =
        new Lookup(query, it -> query.admits(it, _ -> false), SHARDS, changes, disk, heap, this)) {
      while (lookup.readWhatIsLacking(index, ALL, caughtUpAt, nowMillis + 1)) {
        // As a question does, once it has waited for the indexer.
      }
      return lookup.answer(index, ALL, ALL, caughtUpAt, new UnlistedDocuments(), nowMillis + 1);
    }
  }

  private void write(String story, Function<Replica, Edit> change) {
    Edit edit = change.apply(replicas.computeIfAbsent(story, _ -> new Replica()));
    byte[] key = DiskLayout.batch(story, DiskLayout.Section.LOG, ++writes);
    var done = new Semaphore(0);
    watched.write(
        List.of(
            new Disk.Put(key, Batch.encode(List.of(edit))),
            DiskLayout.digest(SHARDS, story, digests.merge(story, checksum.of(edit), Long::sum))),
        () -> {});
    // The changes hear of a write after its writer does, and before the next write's.
    watched.write(List.of(), done::release);
    done.acquireUninterruptibly();
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException();
  }

  private static Edit restrictionTo(String user, long id) {
    var list = new AccessList(Map.of(user, AccessLevel.WRITE), Map.of());
    return StoryAccess.OPEN.next(id, user, 0, List.of(list)).asEdit();
  }
}
