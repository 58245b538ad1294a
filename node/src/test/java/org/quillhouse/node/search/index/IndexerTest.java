package org.quillhouse.node.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.store.FSDirectory;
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
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.UnsavedSteps;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;

/// The indexer's own thread, on a real disk.
final class IndexerTest {
  private static final SavedTexts NO_TEXTS = _ -> Optional.empty();

  private final AtomicLong setBackMillis = new AtomicLong();
  private final long startNanos = System.nanoTime();

  private final Clock clock =
      new Clock() {
        @Override
        public long nowMillis() {
          return (System.nanoTime() - startNanos) / 1_000_000;
        }

        @Override
        public long epochMillis() {
          return System.currentTimeMillis() - setBackMillis.get();
        }

        @Override
        public void schedule(long delayMillis, Runnable task) {
          throw new UnsupportedOperationException();
        }
      };

  private final Map<String, Long> digests = new HashMap<>();

  @Test
  @Timeout(60)
  void newWordsAreIndexedAfterTheClockIsSetBack(@TempDir Path dir)
      throws IOException, InterruptedException {
    NodeConfig config = TestConfigs.found(dir, false).getFirst();
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, _ -> {}, _ -> {})) {
      var watched = new WatchedDisk(Shards.DEFAULT, disk, clock);
      var heap = new HeapBudget(1 << 30);
      var indexer =
          new Indexer(
              dir.resolve("index"),
              Shards.DEFAULT,
              0,
              disk,
              watched.changes(),
              heap,
              clock,
              NO_TEXTS,
              _ -> {});
      Thread thread = indexer.start(0);
      try {
        write(config, watched, 0, "Budget. ");
        awaitFound(indexer, "budget");

        setBackMillis.set(3_600_000);
        write(config, watched, 1, "Earthquake. ");

        awaitFound(indexer, "earthquake");
      } finally {
        stop(thread);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void wordsOnThisDiskAreFoundOnlyOnceTheyAreSaved(boolean isAfterRestart, @TempDir Path dir)
      throws IOException, InterruptedException {
    NodeConfig config = TestConfigs.found(dir, false).getFirst();
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, _ -> {}, _ -> {})) {
      var watched = new WatchedDisk(Shards.DEFAULT, disk, clock);
      var secondAuthor = new UnsavedSteps(Map.of(new Author("ana", 2), 0), clock.nowMillis());
      var unsaved = new AtomicReference<>(Optional.of(secondAuthor).filter(_ -> !isAfterRestart));
      var asked = new Semaphore(0);
      watched
          .changes()
          .learnWhatIsUnsavedFrom((stories, _) -> {
            asked.release();
            var known = new HashMap<String, UnsavedSteps>();
            stories.forEach(story -> known.put(story, UnsavedSteps.NONE));
            known.compute("story", (_, _) -> Objects.requireNonNull(unsaved.get()).orElse(null));
            return known;
          });
      Disk writer = isAfterRestart ? disk : watched;
      var durable = new Semaphore(0);
      write(config, writer, "story", 0, "Verdict. ", durable::release);
      write(config, writer, "story", 1, "Guilty. ", durable::release);
      durable.acquire(2);
      var heap = new HeapBudget(1 << 30);
      var indexer =
          new Indexer(
              dir.resolve("index"),
              Shards.DEFAULT,
              0,
              disk,
              watched.changes(),
              heap,
              clock,
              NO_TEXTS,
              _ -> {});
      Thread thread = indexer.start(0);
      try {
        indexer.attend();
        // A story with unsaved steps is read again and again, though nothing more is written.
        asked.acquire(2);
        write(config, watched, "other", 0, "Budget. ", () -> {});
        awaitFound(indexer, "budget");
        assertThat(StoryIndexTest.find(indexer.attend().orElseThrow(), "guilty")).isEmpty();
        assertThat(
                Objects.requireNonNull(watched.changes().of("story"))
                    .isNeededFor(clock.nowMillis()))
            .as("whether an answer that must have those steps would be partial")
            .isTrue();

        unsaved.set(Optional.of(UnsavedSteps.NONE));

        awaitFound(indexer, "guilty");
      } finally {
        stop(thread);
      }
    }
  }

  /// Nobody else may ever read that story.
  @Test
  @Timeout(60)
  void aStoryThatCannotBeReadIsReportedAndLeavesOutNoOther(@TempDir Path dir)
      throws IOException, InterruptedException {
    NodeConfig config = TestConfigs.found(dir, false).getFirst();
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, _ -> {}, _ -> {})) {
      var watched = new WatchedDisk(Shards.DEFAULT, disk, clock);
      var heap = new HeapBudget(1 << 30);
      var reported = new LinkedBlockingQueue<String>();
      var indexer =
          new Indexer(
              dir.resolve("index"),
              Shards.DEFAULT,
              0,
              disk,
              watched.changes(),
              heap,
              clock,
              NO_TEXTS,
              reported::add);
      byte[] key = DiskLayout.batch("story", DiskLayout.Section.LOG, 0);
      watched.write(
          List.of(
              new Disk.Put(key, new byte[] {-1}), DiskLayout.digest(Shards.DEFAULT, "story", 9)),
          () -> {});
      Thread thread = indexer.start(0);
      try {
        indexer.attend();
        assertThat(reported.take()).isEqualTo("story");

        write(config, watched, "other", 0, "Budget. ", () -> {});

        awaitFound(indexer, "budget");
        assertThat(indexer.leftOut()).containsExactly("story");
        assertThat(
                Objects.requireNonNull(watched.changes().of("story"))
                    .isNeededFor(clock.nowMillis()))
            .as("whether its shard's answers are partial")
            .isTrue();
      } finally {
        stop(thread);
      }
    }
  }

  /// Its shard was deleted after the indexer had picked it.
  @Test
  @Timeout(60)
  void aStoryThatWasGoneWhenItsTurnCameIsIndexedOnceItIsCopiedBack(@TempDir Path dir)
      throws IOException, InterruptedException {
    NodeConfig config = TestConfigs.found(dir, false).getFirst();
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, _ -> {}, _ -> {})) {
      var written = new Semaphore(0);
      write(config, disk, "story", 0, "Budget. ", written::release);
      byte[] key = DiskLayout.batch("story", DiskLayout.Section.LOG, 0);
      disk.write(
          List.of(
              new Disk.Delete(key), new Disk.Delete(DiskLayout.digestKey(Shards.DEFAULT, "story"))),
          written::release);
      written.acquire(2);
      var changes = new PendingChanges(Shards.DEFAULT, clock);
      var heap = new HeapBudget(1 << 30);
      Path files = dir.resolve("index");
      var indexer =
          new Indexer(files, Shards.DEFAULT, 0, disk, changes, heap, clock, NO_TEXTS, _ -> {});
      Thread thread = indexer.start(0);
      try {
        indexer.attend();
        while (changes.isInDoubt(Shards.DEFAULT.of("story"))) {
          Thread.sleep(20);
        }
        digests.forEach(
            (id, digest) -> changes.onWritten(id, digest, false, changes.anyTimeUntilNow()));
        while (!changes.all().isEmpty()) {
          Thread.sleep(20);
        }

        digests.clear();
        write(config, disk, "story", 0, "Budget. ", () -> changes.onCopied("story"));

        awaitFound(indexer, "budget");
      } finally {
        stop(thread);
      }
    }
  }

  /// Lucene may turn an interrupt into an error, after which the indexer starts again. A thread
  /// that outlived the disk would crash the JVM.
  private static void stop(Thread thread) throws InterruptedException {
    do {
      thread.interrupt();
    } while (!thread.join(Duration.ofMillis(100)));
  }

  /// Showing costs as much as reading dozens of stories, and a search needs all of them anyway.
  @Test
  @Timeout(60)
  void allThatASearchWaitsForIsShownAtOnce(@TempDir Path dir) throws Exception {
    int stories = 50;
    NodeConfig config = TestConfigs.found(dir, false).getFirst();
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, _ -> {}, _ -> {})) {
      var watched = new WatchedDisk(Shards.DEFAULT, disk, new SteppingClock(() -> {}));
      PendingChanges changes = watched.changes();
      for (int i = 0; i < stories; i++) {
        var written = new Semaphore(0);
        write(config, watched, "story-" + i, 0, "Budget. ", written::release);
        written.acquire();
      }
      var firstShown = new CompletableFuture<Long>();
      var indexersClock =
          new SteppingClock(() -> {
            long shown = changes.all().stream().filter(PendingChanges.Change::isRead).count();
            if (shown > 0) {
              firstShown.complete(shown);
            }
          });
      var heap = new HeapBudget(1 << 30);
      var indexer =
          new Indexer(
              dir.resolve("index"),
              Shards.DEFAULT,
              0,
              disk,
              changes,
              heap,
              indexersClock,
              NO_TEXTS,
              _ -> {});
      indexer.hurry(digests.keySet(), Long.MAX_VALUE);
      Thread thread = indexer.start(0);
      try {
        assertThat(firstShown.get()).isEqualTo(stories);
      } finally {
        stop(thread);
      }
    }
  }

  /// As after a blackout. Nobody has asked yet, and the clock stands still, so it is all one turn.
  @Test
  @Timeout(60)
  void whatWasNotCommittedIsIndexedAtTheStartAndInOneSegment(@TempDir Path dir) throws Exception {
    NodeConfig config = TestConfigs.found(dir, false).getFirst();
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, _ -> {}, _ -> {})) {
      var written = new Semaphore(0);
      for (int i = 0; i < 9; i++) {
        write(config, disk, "story-" + i, 0, "Budget. ", written::release);
        written.acquire();
      }
      var millis = new AtomicLong();
      var stopped = new SteppingClock(() -> millis.set(0), millis);
      var changes = new PendingChanges(Shards.DEFAULT, stopped);
      Path files = dir.resolve("index");
      var heap = new HeapBudget(1 << 30);
      var indexer =
          new Indexer(files, Shards.DEFAULT, 0, disk, changes, heap, stopped, NO_TEXTS, _ -> {});

      Thread thread = indexer.start(0);
      try (var directory = FSDirectory.open(files)) {
        while (!DirectoryReader.indexExists(directory)) {
          Thread.sleep(20);
        }
        try (var committed = DirectoryReader.open(directory)) {
          assertThat(committed.numDocs()).isEqualTo(9);
          assertThat(committed.leaves()).hasSize(1);
        }
        assertThat(IntStream.range(0, Shards.DEFAULT.count()).map(changes::doubtsAbout))
            .containsOnly(0);
      } finally {
        stop(thread);
      }
    }
  }

  @Test
  @Timeout(60)
  void aRebuildOnALoadedNodeEndsWithoutHelperThreads(@TempDir Path dir) throws Exception {
    int stories = 1_200;
    NodeConfig config = TestConfigs.found(dir, false).getFirst();
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, _ -> {}, _ -> {})) {
      var written = new Semaphore(0);
      for (int i = 0; i < stories; i++) {
        write(config, disk, "story-" + i, 0, "Budget. ", written::release);
      }
      written.acquire(stories);
      Set<String> threads = ConcurrentHashMap.newKeySet();
      var millis = new AtomicLong();
      Runnable standStill =
          () -> {
            threads.add(Thread.currentThread().getName());
            millis.set(0);
          };
      var clock = new SteppingClock(standStill, millis);
      var changes = new PendingChanges(Shards.DEFAULT, clock);
      Path files = dir.resolve("index");
      var heap = new HeapBudget(1 << 30);
      var indexer =
          new Indexer(files, Shards.DEFAULT, 0, disk, changes, heap, clock, NO_TEXTS, _ -> {});
      indexer.giveWayWhile(() -> true);

      Thread thread = indexer.start(0);
      try (var directory = FSDirectory.open(files)) {
        while (!DirectoryReader.indexExists(directory)) {
          Thread.sleep(20);
        }
        try (var committed = DirectoryReader.open(directory)) {
          assertThat(committed.numDocs()).isEqualTo(stories);
        }
        assertThat(threads).contains("search-index").doesNotContain("search-rebuild");
      } finally {
        stop(thread);
      }
    }
  }

  @Test
  void threeRacksHaveEveryShardBetweenThemAfterAThirdOfTheWork() {
    int third = Math.ceilDiv(Shards.DEFAULT.count(), 3);

    assertThat(
            Stream.of(0, 1, 2)
                .flatMap(rack -> ShardComparer.orderFor(rack, Shards.DEFAULT).stream().limit(third))
                .distinct())
        .hasSize(Shards.DEFAULT.count());
  }

  @Test
  void anAnswerMayLackABigStorysLatestWordsButNotItsState() {
    long readAtMillis = 0;
    long sizeDelayMillis = 2_000;
    var reading = new PendingChanges.Reading(1, 0, readAtMillis, sizeDelayMillis, null, Set.of());
    var time = new ChangeTime(0, 500);
    var typedIn = new PendingChanges.Change("big", 2, 0, 500, time, 500, reading);
    var spiked = new PendingChanges.Change("big", 2, 1, 500, time, 500, reading);

    assertThat(typedIn.isNeededFor(1_000)).isFalse();
    assertThat(spiked.isNeededFor(1_000)).isTrue();
  }

  /// A millisecond passes each time that it is read.
  private record SteppingClock(Runnable onRead, AtomicLong millis) implements Clock {
    SteppingClock(Runnable onRead) {
      this(onRead, new AtomicLong());
    }

    @Override
    public long nowMillis() {
      onRead.run();
      return millis.incrementAndGet();
    }

    @Override
    public long epochMillis() {
      return millis.get();
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  private void write(NodeConfig config, Disk disk, int index, String words) {
    write(config, disk, "story", index, words, () -> {});
  }

  private void write(
      NodeConfig config, Disk disk, String story, int index, String words, Runnable onDurable) {
    var edit = new Replica().insert(new Author("ana", index + 1), 0, words, 100);
    long sum = new Checksum(config.secret().checksumKey()).of(edit);
    byte[] key = DiskLayout.batch(story, DiskLayout.Section.LOG, index);
    disk.write(
        List.of(
            new Disk.Put(key, Batch.encode(List.of(edit))),
            DiskLayout.digest(Shards.DEFAULT, story, digests.merge(story, sum, Long::sum))),
        onDurable);
  }

  private static void awaitFound(Indexer indexer, String word)
      throws IOException, InterruptedException {
    while (true) {
      Optional<StoryIndex> index = indexer.attend();
      if (index.isPresent() && !StoryIndexTest.find(index.get(), word).isEmpty()) {
        return;
      }
      Thread.sleep(20);
    }
  }
}
