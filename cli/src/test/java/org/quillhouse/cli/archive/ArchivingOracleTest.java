package org.quillhouse.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.cli.backup.ClusterInMemory;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// Interleaves typing, `archive`, `--again`, backups, restores and returning laptops, and stops
/// commands between any two steps. It judges only by the words that readers would see.
///
/// Every word is a new number, typed at the end. So a text is in order, with nothing doubled or out
/// of place, exactly if no number occurs twice and each has the same words before it as when it was
/// typed, in that order.
final class ArchivingOracleTest {
  private static final String ORIGIN = "budget";
  private static final String EMBARGO = "2031-05-02T06:00:00Z";

  private final Path dir;
  private final Map<String, List<String>> wordsBefore = new HashMap<>();

  /// What laptops have seen of each story, and return after a restore.
  private final Map<String, List<Edit>> onLaptops = new TreeMap<>();

  /// The stories for which a command has succeeded.
  private final Set<String> acknowledged = new HashSet<>();

  private Set<String> acknowledgedAtBackup = Set.of();
  private Random random = new Random(0);
  private ClusterInMemory cluster;
  private long epochSeconds = 1_000;
  private int depth;
  private boolean isFollowed;
  private Path lastBackup;

  ArchivingOracleTest(@TempDir Path dir) throws IOException {
    this.dir = dir;
    lastBackup = dir.resolve("backup");
    cluster = new ClusterInMemory(dir);
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aLineHasOneOpenStoryAndItsWordsKeepTheirPlaces(int seed) throws Exception {
    random = new Random(seed);
    type();
    restrict();
    backUp(this::disturb);
    for (int step = 0; step < 14; step++) {
      switch (random.nextInt(7)) {
        case 0 -> backUp(this::disturb);
        case 1 -> restore(random.nextBoolean());
        case 2 -> returnEdits();
        case 3 -> type();
        default -> archiveSomehow();
      }
      check();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soItHasIfItIsRestoredFromAFollowedFolder(int seed) throws Exception {
    isFollowed = true;
    aLineHasOneOpenStoryAndItsWordsKeepTheirPlaces(seed);
  }

  @ParameterizedTest(name = "followed: {0}")
  @ValueSource(booleans = {false, true})
  void laptopsReturnTheirWordsToASuccessorThatABackupCaughtAtAnyStep(boolean isFollowed)
      throws Exception {
    this.isFollowed = isFollowed;
    var stepsLeft = new AtomicInteger(-1);
    for (int caughtAt = 0; stepsLeft.get() < 0; caughtAt++) {
      cluster = new ClusterInMemory(dir);
      wordsBefore.clear();
      onLaptops.clear();
      type();
      restrict();
      backUp(() -> {});
      stepsLeft.set(caughtAt);
      archive(
          () -> {
            if (stepsLeft.getAndDecrement() == 0) {
              backUp(() -> {});
            }
          },
          false);
      type();

      restore(/* hasOldFolder= */ false);
      returnEdits();
      archive(this::checkGuards, false);
      returnEdits();

      check();
      assertThat(wordsOf(open())).hasSize(2).containsAll(wordsBefore.keySet());
    }
  }

  @Test
  void leavingAUserOutKeepsTheLaterEmbargoAndAsksForACheck() throws Exception {
    var story = new Replica();
    String late = "2031-05-02T06:00:00Z";
    String early = "2031-05-01T06:00:00Z";
    for (List<String> times :
        List.of(List.of(early, late), List.of(late, early), List.of(late, ""))) {
      cluster
          .story(ORIGIN)
          .apply(story.setField(new Author("ana", 1), "embargo", times.getFirst(), ++epochSeconds));
      cluster
          .story(ORIGIN)
          .apply(
              story.setField(new Author("mallory", 1), "embargo", times.getLast(), ++epochSeconds));

      String next =
          new Archiver(new Target(() -> {}), cluster.records())
              .archive(
                  ORIGIN,
                  (all, author) -> author.user().equals("ana") ? all.count(author) : 0,
                  true);

      assertThat(TextSnapshot.of(cluster.story(next)).fields()).containsEntry("embargo", late);
      assertThat(cluster.editsOf(next))
          .anyMatch(it -> it instanceof Edit.Annotation note && note.body().contains("successor"));
    }
  }

  @Test
  void aSuccessorHasEveryFieldButThoseThatNameStepsOfTheOldStory() throws Exception {
    var story = new Replica();
    var carried = Map.of("source", "urn:a:1", "source-status", "canceled", "mood", "grim");
    var all = new HashMap<>(carried);
    all.putAll(Map.of("put", "", "embargo-note", "follows nothing", "state", "ready"));
    all.forEach((name, value) ->
        cluster.story(ORIGIN).apply(story.setField(new Author("ana", 1), name, value, 1)));

    String next = archive(() -> {}, false);

    assertThat(cluster.story(next).fields())
        .containsAllEntriesOf(carried)
        .doesNotContainKeys("put", "embargo-note", "state");
  }

  @Test
  void aStoryTakesEditsAgainIfTheCommandIsKilledAfterItsFreeze() {
    new Target(() -> {}).freeze(ORIGIN);
    assertThat(takesEdits(ORIGIN)).isFalse();

    epochSeconds += 30;

    assertThat(takesEdits(ORIGIN)).isTrue();
  }

  @Test
  void aCommandThatOutlastsItsFreezeCarriesOnWhatWasTypedMeanwhile() throws Exception {
    type();

    String next =
        new Archiver(
                new Target(() -> {
                  if (open().equals(ORIGIN)) {
                    typeAMinuteLater();
                  }
                }),
                cluster.records())
            .archive(ORIGIN, History::count, false);

    assertThat(wordsOf(next)).hasSize(6).isEqualTo(wordsOf(ORIGIN));
    assertThat(open()).isEqualTo(next);
  }

  @Test
  void goingBackToAnEarlierStoryKeepsTheListAndEmbargoOfTheLatest() throws Exception {
    type();
    archive(() -> {}, false);
    restrict();

    String next = archive(this::checkGuards, true);

    checkGuards();
    assertThat(archive(this::checkGuards, false)).as("run again").isEqualTo(next).isEqualTo(open());
  }

  @Test
  void aCommandThatWasPausedAtAnyStepClosesNoSuccessorThatAnotherHasOpened() throws Exception {
    for (int pausedAt = 0; pausedAt < 12; pausedAt++) {
      cluster = new ClusterInMemory(dir);
      wordsBefore.clear();
      type();
      var stepsLeft = new AtomicInteger(pausedAt);

      tryToArchive(() -> {
        if (stepsLeft.getAndDecrement() == 0) {
          typeAMinuteLater();
          tryToArchive(() -> {});
          typeAMinuteLater();
        }
      });

      assertThat(open()).isNotEqualTo(ORIGIN);
      assertThat(wordsOf(open())).containsExactlyInAnyOrderElementsOf(wordsBefore.keySet());
    }
  }

  @Test
  void oneThatIsKilledAtAnyStepWhilePeopleTypeLosesAndOpensNothing() throws Exception {
    var stepsLeft = new AtomicInteger(-1);
    for (int killedAt = 0; stepsLeft.get() < 0; killedAt++) {
      cluster = new ClusterInMemory(dir);
      wordsBefore.clear();
      type();
      restrict();
      stepsLeft.set(killedAt);

      tryToArchive(() -> {
        typeAMinuteLater();
        checkGuards();
        if (stepsLeft.getAndDecrement() <= 0) {
          throw new SetupException("killed");
        }
      });
      tryToArchive(this::checkGuards);
      if (cluster.archived().isUnfinished(open())) {
        assertThatThrownBy(() -> archive(this::checkGuards, false))
            .hasMessageEndingWith("use --again");
        archive(this::checkGuards, true);
      }

      check();
      assertThat(cluster.archived().isUnfinished(open())).isFalse();
      assertThat(open()).isNotEqualTo(ORIGIN);
      assertThat(wordsOf(open())).containsExactlyInAnyOrderElementsOf(wordsBefore.keySet());
    }
  }

  @Test
  void aHalfTypedEmbargoStopsTheSuccessorsReleasesToo() throws Exception {
    type();
    var eve = new Author("eve", 1);
    cluster.story(ORIGIN).apply(new Edit.Field(eve, 0, null, "embargo", "2999-01-01T00:00:00Z"));
    cluster.story(ORIGIN).apply(new Edit.Field(eve, 1, null, "embargo", Embargoes.HALF_TYPED));

    List<Edit.Field> changes = cluster.story(archive(() -> {}, false)).fieldChanges();

    assertThat(Embargoes.standingAmong(changes)).isEqualTo("2999-01-01T00:00:00Z");
    assertThat(Embargoes.isUnfinishedAmong(changes)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false,MANAGE,true", "true,MANAGE,false", "true,READ,true"})
  void aSuccessorIsClosedAfterALossJustIfItsStoryWas(
      boolean isConfirmed, AccessLevel inReturnedList, boolean isClosed) throws Exception {
    var loss = new LossStamp(5, 0);
    type();
    cluster.story(ORIGIN).apply(recordOf(1L << 40, inReturnedList, LossStamp.NONE).asEdit());
    if (isConfirmed) {
      cluster.story(ORIGIN).apply(recordOf(2L << 40, AccessLevel.WRITE, loss).asEdit());
    }

    String next = archive(() -> {}, false);

    assertThat(Stream.of(ORIGIN, next).map(it -> StoryAccess.in(it, cluster.story(it), loss)))
        .allMatch(it -> it.isClosed() == isClosed);
  }

  @Test
  void theSuccessorOfAStoryThatWasOpenedAgainIsClosedByTheNextLoss() throws Exception {
    type();
    AccessRecord list = recordOf(1L << 40, AccessLevel.WRITE, LossStamp.NONE);
    AccessRecord opening =
        StoryAccess.of(ORIGIN, List.of(list), LossStamp.NONE).next(2L << 40, "ana", 2, List.of());
    cluster.story(ORIGIN).apply(list.asEdit());
    cluster.story(ORIGIN).apply(opening.asEdit());

    String next = archive(() -> {}, false);

    assertThat(StoryAccess.in(next, cluster.story(next), LossStamp.NONE).isRestricted()).isFalse();
    assertThat(StoryAccess.in(next, cluster.story(next), new LossStamp(5, 0)).isClosed()).isTrue();
  }

  private static AccessRecord recordOf(long id, AccessLevel anas, LossStamp stamp) {
    var list = new AccessList(Map.of("ana", anas), Map.of());
    return new AccessRecord(id, "ana", id >> 40, List.of(), 0, List.of(list), stamp);
  }

  private String archive(Runnable meanwhile, boolean again)
      throws IOException, InterruptedException {
    return new Archiver(new Target(meanwhile), cluster.records())
        .archive(ORIGIN, History::count, again);
  }

  private void tryToArchive(Runnable meanwhile) {
    try {
      archive(meanwhile, false);
    } catch (SetupException _) {
      // The other command has won.
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /// Gives the open story a list and an embargo.
  private void restrict() {
    var list = new AccessList(Map.of("ana", AccessLevel.MANAGE), Map.of());
    cluster
        .story(open())
        .apply(new AccessRecord(7, "ana", 0, List.of(), 0, List.of(list), LossStamp.NONE).asEdit());
    cluster
        .story(open())
        .apply(
            replicaOf(open()).setField(new Author("eve", 1), "embargo", EMBARGO, ++epochSeconds));
  }

  /// Whatever story people can reach has both.
  private void checkGuards() {
    if (!cluster.archived().isUnfinished(open())) {
      History story = cluster.story(open());
      assertThat(StoryAccess.in(open(), story, LossStamp.NONE).isRestricted())
          .as("restricted")
          .isTrue();
      assertThat(Embargoes.fieldsOf(story)).containsEntry("embargo", EMBARGO);
    }
  }

  private void typeAMinuteLater() {
    epochSeconds += 60;
    type();
  }

  private void check() {
    checkGuards();
    var archived = cluster.archived();
    for (String id : cluster.ids()) {
      List<String> words = wordsOf(id);
      assertThat(words).as(id).doesNotHaveDuplicates();
      for (int i = 0; i < words.size(); i++) {
        List<String> before = wordsBefore.getOrDefault(words.get(i), List.of());
        assertThat(words.subList(0, i).stream().filter(before::contains))
            .as(id)
            .containsExactlyElementsOf(before);
      }
      if (archived.find(id).isEmpty() && !id.equals(open())) {
        assertThat(archived.originOf(id))
            .as("a second open story of the line")
            .isNotEqualTo(ORIGIN);
        assertThat(onLaptops).as("the stories that may be tied to no line").containsKey(id);
      }
    }
    assertThat(archived.find(open())).as("the line's open story").isEmpty();
    assertThat(archived.originOf(open())).as("where its sign-offs are").isEqualTo(ORIGIN);
    assertThat(acknowledged).as("stay archived").allMatch(it -> archived.find(it).isPresent());
  }

  private String open() {
    return cluster.archived().latestOf(ORIGIN);
  }

  private boolean takesEdits(String id) {
    return !cluster.archived().isFrozenAt(id, epochSeconds)
        && cluster.archived().find(id).isEmpty();
  }

  private Replica replicaOf(String id) {
    var replica = new Replica();
    cluster.editsOf(id).forEach(replica::apply);
    return replica;
  }

  private List<String> wordsOf(String id) {
    return replicaOf(id).text().lines().toList();
  }

  private void type() {
    if (takesEdits(open()) && !cluster.archived().isUnfinished(open())) {
      Replica replica = replicaOf(open());
      String word = Long.toString(++epochSeconds);
      wordsBefore.put(word, wordsOf(open()));
      cluster
          .story(open())
          .apply(
              replica.insert(
                  new Author("ana", epochSeconds), replica.length(), word + "\n", epochSeconds));
    }
  }

  private void archiveSomehow() {
    String story = random.nextInt(3) == 0 ? ORIGIN : open();
    boolean again = random.nextInt(3) == 0;
    if (cluster.editsOf(story).isEmpty()) {
      return;
    }
    try {
      String next =
          new Archiver(new Target(this::stopOrDisturb), cluster.records())
              .archive(story, History::count, again);
      acknowledged.add(story);
      assertThat(wordsOf(next)).as("the words carried on").containsAll(wordsOf(story));
    } catch (SetupException _) {
      // It was stopped or refused, and so has promised nothing.
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private void stopOrDisturb() {
    if (random.nextInt(30) == 0) {
      throw new SetupException("stopped");
    }
    disturb();
  }

  private void disturb() {
    checkGuards();
    int choice = random.nextInt(10);
    if (choice < 3) {
      type();
    } else if (choice == 3 && depth < 2) {
      depth++;
      archiveSomehow();
      depth--;
    } else if (choice == 4) {
      typeAMinuteLater();
    }
  }

  private void backUp(Runnable meanwhile) {
    try {
      if (isFollowed) {
        lastBackup = cluster.followedFolder();
        cluster.follow(lastBackup, meanwhile);
      } else {
        cluster.backUp(lastBackup, meanwhile);
      }
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
    acknowledgedAtBackup = Set.copyOf(acknowledged);
  }

  private void restore(boolean hasOldFolder) throws IOException {
    ClusterInMemory old = cluster;
    String wasOpen = open();
    onLaptops.put(wasOpen, old.editsOf(wasOpen));
    cluster = new ClusterInMemory(dir);
    cluster.restore(lastBackup, Optional.of(old.records()).filter(_ -> hasOldFolder));
    if (!hasOldFolder) {
      acknowledged.retainAll(acknowledgedAtBackup);
    }
  }

  private void returnEdits() {
    onLaptops.forEach((id, edits) -> {
      if (takesEdits(id) && !cluster.archived().isUnfinished(id)) {
        edits.forEach(cluster.story(id)::apply);
      }
    });
  }

  /// Runs `meanwhile` before each step.
  private final class Target implements ArchiveTarget {
    private final Runnable meanwhile;

    Target(Runnable meanwhile) {
      this.meanwhile = meanwhile;
    }

    @Override
    public History read(String story) {
      meanwhile.run();
      return replicaOf(story).history();
    }

    @Override
    public long freeze(String story) {
      meanwhile.run();
      long at = cluster.archived().timeToFreeze(story, ++epochSeconds);
      cluster.order(ArchivedStories.freezing(story, at));
      return at;
    }

    @Override
    public List<Succession> successionsAround(String story) {
      meanwhile.run();
      return cluster.archived().around(Shards.positionOf(story));
    }

    @Override
    public Succession order(String story, String successor, String replaces, long notBeforeMillis) {
      meanwhile.run();
      if (!List.of(replaces, successor).contains(cluster.archived().lastOpenOf(story))) {
        throw new SetupException("a later story is open");
      }
      Succession order = cluster.archived().ordering(story, successor, ++epochSeconds);
      cluster.order(order.asOrder());
      return order;
    }

    @Override
    public void finish(String successor) {
      meanwhile.run();
      var archived = cluster.archived();
      if (archived.isUnfinished(successor) && archived.find(successor).isPresent()) {
        throw new SetupException("the story is archived");
      }
      cluster.order(archived.finishing(successor));
    }

    @Override
    public void write(String story, List<Edit> edits) {
      for (Edit edit : edits) {
        meanwhile.run();
        if (!takesEdits(story)) {
          throw new SetupException("the story is archived");
        }
        cluster.story(story).apply(edit);
      }
    }
  }
}
