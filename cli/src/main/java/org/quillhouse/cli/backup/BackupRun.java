package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quillhouse.cli.common.Plurals;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.signoff.feed.VolumeName;
import org.quillhouse.sync.Names;

/// One backup: what is copied in which order, and how long it is waited for. Used once.
final class BackupRun {
  private static final String FEED = "_wire.";
  private static final String REBUILT = "shards were rebuilt during the backup; run it again";

  /// So many failures in a row, and the story may be too large for any node.
  private static final int TRIES_BEFORE_DISKS = 3;

  private static final int STORIES_A_REQUEST = 256;

  /// Stories are copied at different moments, one id prefix after another. This is the reverse of
  /// the order in which a sign-off is written. So every sign-off that a story lists is in the
  /// copied feed, and every one in the feed has its text and its embargo entry. A story is copied
  /// with the longest prefix that matches it.
  private static final List<String> PREFIXES = List.of("_signoffs", FEED, "_", "");

  /// What a backup ends with.
  ///
  /// @param gap why some shard was left behind, if one was
  record Outcome(List<Succession> archived, BackupMoment moment, Optional<String> gap) {}

  private interface Question<T> {
    Optional<T> ask() throws InterruptedException;
  }

  private interface Task {
    void run(int shard, BackupSource.Contents contents) throws IOException, InterruptedException;
  }

  private interface Sink {
    void add(BackupEntry entry) throws IOException;
  }

  private final BackupSource source;
  private final Duration timeout;
  private final ExecutorService workers;
  private final AtomicInteger shardsCopied = new AtomicInteger();
  private final Set<Long> rebuilds = ConcurrentHashMap.newKeySet();

  private final boolean mayLeaveGaps;
  private final ConcurrentSkipListSet<String> gaps = new ConcurrentSkipListSet<>();
  private volatile boolean hasEnded;

  /// One that fails if a shard does not answer for `timeout`.
  BackupRun(BackupSource source, Duration timeout) {
    this(source, timeout, /* mayLeaveGaps= */ false);
  }

  /// One that waits for no shard, and goes on without those that do not answer.
  static BackupRun ofWhatAnswers(BackupSource source) {
    return new BackupRun(source, Duration.ZERO, /* mayLeaveGaps= */ true);
  }

  private BackupRun(BackupSource source, Duration timeout, boolean mayLeaveGaps) {
    this.mayLeaveGaps = mayLeaveGaps;
    this.source = source;
    this.timeout = timeout;
    workers =
        Executors.newFixedThreadPool(
            source.requestsAtOnce(), Thread.ofPlatform().daemon().factory());
  }

  /// Returns how many stories the file has.
  long writeTo(Path path, BackupOrigin origin) throws IOException, InterruptedException {
    try (var file = new BackupFile(path)) {
      Outcome outcome = copyTo(file.writer());
      file.finish(outcome.archived(), origin, outcome.moment());
      return file.writer().stories();
    }
  }

  /// Adds the stories, and leaves it to the caller to finish `file`.
  Outcome copyTo(BackupWriter file) throws IOException, InterruptedException {
    Instant began = Instant.now();
    source.locate();
    int shards =
        await(() -> Optional.of(source.groups("")).filter(it -> !it.isEmpty()), "no node answers")
            .stream()
            .mapToInt(List::size)
            .sum();
    var archived = new ArrayList<>(awaitArchived());
    try (var _ =
        new ProgressLines(() ->
            "Copied %s, and %d%% of the shards."
                .formatted(Plurals.stories(file.stories()), 100 * shardsCopied.get() / shards))) {
      for (String prefix : PREFIXES) {
        Predicate<String> isWanted = prefix.equals(FEED) ? volumesSoFar() : it -> isFor(prefix, it);
        forEachGroup(prefix, (shard, contents) -> copy(shard, contents, isWanted, file::add));
      }
      if (rebuilds.size() != 1) {
        throw new SetupException(rebuilds.isEmpty() ? gaps.first() : REBUILT);
      }
      archived.addAll(copyArchivedSince(archived, file));
      return new Outcome(
          archived, new BackupMoment(began, rebuilds.iterator().next()), gaps.stream().findFirst());
    } finally {
      // An interrupt would close a file that a worker is writing.
      hasEnded = true;
      workers.shutdown();
    }
  }

  /// Copies both stories of each new archiving again, until none is new, and returns those. So the
  /// file has every archiving that was known at its end, and each such story's last edits.
  private List<Succession> copyArchivedSince(List<Succession> first, BackupWriter file)
      throws IOException, InterruptedException {
    var known = new HashSet<>(first);
    var later = new ArrayList<Succession>();
    while (true) {
      List<Succession> news = awaitArchived().stream().filter(it -> !known.contains(it)).toList();
      if (news.isEmpty()) {
        return later;
      }
      known.addAll(news);
      later.addAll(news);
      List<Wanted> stories =
          news.stream()
              .flatMap(it -> Stream.of(it.story(), it.successor()))
              .distinct()
              .map(it -> new Wanted(it, null))
              .toList();
      // Any node gives any story.
      var contents = new BackupSource.Contents(source.bestFirst(0).getFirst(), stories, 0);
      copy(0, contents, _ -> true, file::addAgain);
    }
  }

  private List<Succession> awaitArchived() throws InterruptedException {
    return await(
        source::archivedStories, "nodes in two racks do not say which stories are archived");
  }

  private static boolean isFor(String prefix, String story) {
    return PREFIXES.stream().noneMatch(it -> it.length() > prefix.length() && story.startsWith(it));
  }

  /// Each lane's volumes, up to the last that has been begun. All before that one are full by now.
  /// A later one could be copied after its predecessor had been copied half full, and the restored
  /// feed would hide its entries behind that gap.
  private Predicate<String> volumesSoFar() throws InterruptedException {
    var lastByLane = new ConcurrentHashMap<Integer, Integer>();
    forEachGroup(
        FEED,
        (_, contents) ->
            contents.stories().stream()
                .map(it -> VolumeName.of(it.story()))
                .forEach(it -> lastByLane.merge(it.lane(), it.number(), Math::max)));
    return story -> {
      VolumeName volume = VolumeName.of(story);
      return volume.number() <= lastByLane.getOrDefault(volume.lane(), -1);
    };
  }

  private void forEachGroup(String prefix, Task task) throws InterruptedException {
    var runs = new ArrayList<Future<List<Integer>>>();
    for (List<Integer> group : source.groups(prefix)) {
      runs.add(
          workers.submit(() -> {
            if (!hasEnded) {
              forGroup(group, prefix, task);
            }
            shardsCopied.addAndGet(prefix.isEmpty() ? group.size() : 0);
            return group;
          }));
    }
    try {
      for (Future<List<Integer>> run : runs) {
        run.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof SetupException cause
          ? cause
          : new SetupException(
              "cannot copy a story", e.getCause() instanceof Exception cause ? cause : e);
    }
  }

  private void forGroup(List<Integer> group, String prefix, Task task)
      throws IOException, InterruptedException {
    Optional<BackupSource.Contents> contents = source.contentsOf(group, prefix);
    if (contents.isPresent()) {
      forShard(group.getFirst(), () -> contents, task);
      return;
    }
    // They may no longer have the same homes.
    for (int shard : group) {
      forShard(shard, () -> source.contentsOf(List.of(shard), prefix), task);
    }
  }

  private void forShard(int shard, Question<BackupSource.Contents> listing, Task task)
      throws IOException, InterruptedException {
    String trouble =
        "two homes of shard "
            + shard
            + " do not answer for it, or the wire is still being repaired after `cluster recover`";
    try {
      task.run(shard, checked(await(listing, trouble)));
    } catch (SetupException e) {
      if (!mayLeaveGaps) {
        throw e;
      }
      gaps.add(e.getMessage());
    }
  }

  /// The order of [#PREFIXES] holds only while nothing that is saved is lost, or comes back. The
  /// last listing follows the copying of the whole wire.
  private BackupSource.Contents checked(BackupSource.Contents contents) {
    rebuilds.add(contents.rebuild());
    if (rebuilds.size() > 1) {
      throw new SetupException(REBUILT);
    }
    return contents;
  }

  private void copy(
      int shard, BackupSource.Contents contents, Predicate<String> isWanted, Sink file)
      throws IOException, InterruptedException {
    List<Wanted> wanted =
        contents.stories().stream().filter(it -> isWanted.test(it.story())).toList();
    String url = contents.url();
    Instant progressAt = Instant.now();
    int failures = 0;
    int done = 0;
    while (done < wanted.size()) {
      String first = wanted.get(done).story();
      // After a failure only one is asked for, in case a later one was the trouble.
      int end = Math.min(wanted.size(), done + (failures == 0 ? STORIES_A_REQUEST : 1));
      List<BackupEntry> entries = source.fetch(url, wanted.subList(done, end));
      if (entries.isEmpty() && ++failures >= TRIES_BEFORE_DISKS && Names.isValid(first)) {
        entries = source.fetchFromDisks(first).stream().toList();
      }
      if (entries.isEmpty()) {
        if (failures >= TRIES_BEFORE_DISKS) {
          pause(progressAt, "two homes do not give the story " + first);
        }
        url = source.bestFirst(shard).getFirst();
        continue;
      }
      for (BackupEntry entry : entries) {
        if (!entry.batches().isEmpty()) {
          file.add(entry);
        }
      }
      done += entries.size();
      failures = 0;
      progressAt = Instant.now();
    }
  }

  private <T> T await(Question<T> question, String trouble) throws InterruptedException {
    Instant since = Instant.now();
    Optional<T> answer = question.ask();
    while (answer.isEmpty()) {
      pause(since, trouble);
      answer = question.ask();
    }
    return answer.get();
  }

  private void pause(Instant progressAt, String trouble) throws InterruptedException {
    if (hasEnded || Instant.now().isAfter(progressAt.plus(timeout))) {
      throw new SetupException(trouble);
    }
    Thread.sleep(500);
    source.locate();
  }
}
