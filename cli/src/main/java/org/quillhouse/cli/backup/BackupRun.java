package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.Plurals;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.signoff.feed.VolumeName;

/// One backup: what is copied in which order, and how long it is waited for. Used once.
final class BackupRun {
  private static final String FEED = "_wire.";
  private static final String REBUILT = "shards were rebuilt during the backup; run it again";

  /// So many failures in a row, and the trouble may be the story and not the nodes.
  private static final int TRIES_TOGETHER = 3;

  private static final int STORIES_A_REQUEST = 256;
  private static final Duration PAUSE = Duration.ofMillis(500);

  /// Stories are copied at different moments, one id prefix after another. This is the reverse of
  /// the order in which a sign-off is written. So every sign-off that a story lists is in the
  /// copied feed, and every one in the feed has its text and its embargo entry. A story is copied
  /// with the longest prefix that matches it.
  private static final List<String> PREFIXES = List.of("_signoffs", FEED, "_", "");

  /// What a backup ends with.
  ///
  /// @param gaps the shards that were left behind, each with the reason
  record Outcome(List<Succession> archived, BackupMoment moment, SortedMap<Integer, String> gaps) {}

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

  private final Instant began = Instant.now();

  /// Only a run that has these leaves anything behind.
  private final @Nullable LateStories late;

  private final SortedMap<Integer, String> gaps = new ConcurrentSkipListMap<>();
  private final Set<String> damaged = new ConcurrentSkipListSet<>();
  private volatile boolean hasEnded;

  /// One that fails if a shard does not answer for `timeout`, and marks a story as damaged if no
  /// sound copy comes for so long.
  BackupRun(BackupSource source, Duration timeout) {
    this(source, timeout, null);
  }

  /// One that waits for no shard or story, and goes on without those that do not come at once.
  static BackupRun ofWhatAnswers(BackupSource source, LateStories late) {
    return new BackupRun(source, Duration.ZERO, late);
  }

  private BackupRun(BackupSource source, Duration timeout, @Nullable LateStories late) {
    this.late = late;
    this.source = source;
    this.timeout = timeout;
    workers =
        Executors.newFixedThreadPool(
            source.requestsAtOnce(), Thread.ofPlatform().daemon().factory());
  }

  /// What [#writeTo] has written.
  record Written(Path path, long stories, Set<String> damaged) {}

  /// If any story is damaged, the file gets another name, so that it replaces no whole backup.
  Written writeTo(Path path, BackupOrigin origin) throws IOException, InterruptedException {
    try (var file = new BackupFile(path)) {
      Outcome outcome = copyTo(file.writer());
      Path written = damaged.isEmpty() ? path : Path.of(path + ".partial");
      file.finishAs(written, outcome.archived(), origin, outcome.moment());
      return new Written(written, file.writer().stories(), damaged);
    }
  }

  /// Adds the stories, and leaves it to the caller to finish `file`.
  Outcome copyTo(BackupWriter file) throws IOException, InterruptedException {
    source.locate();
    int shards =
        await(() -> Optional.of(source.groups("")).filter(it -> !it.isEmpty()), "no node answers")
            .stream()
            .mapToInt(List::size)
            .sum();
    var archived = new ArrayList<>(awaitArchived());
    // Before any story, so that a `confirm` counts only if the file has all that it vouched for.
    file.addOrders(await(source::orders, "nodes in two racks do not say what admins have ordered"));
    try (var _ =
        new ProgressLines(() ->
            "Copied %s, and %d%% of the shards."
                .formatted(Plurals.stories(file.stories()), 100 * shardsCopied.get() / shards))) {
      for (String prefix : PREFIXES) {
        Predicate<String> isWanted = prefix.equals(FEED) ? volumesSoFar() : it -> isFor(prefix, it);
        forEachGroup(prefix, (shard, contents) -> copy(shard, contents, isWanted, file::add));
      }
      if (rebuilds.size() != 1) {
        throw new SetupException(rebuilds.isEmpty() ? gaps.firstEntry().getValue() : REBUILT);
      }
      archived.addAll(copyArchivedSince(archived, file));
      return new Outcome(archived, new BackupMoment(began, rebuilds.iterator().next()), gaps);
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
    List<Integer> unlisted = contents.map(BackupSource.Contents::unlisted).orElse(group);
    if (contents.isPresent()) {
      var listed = new LinkedHashSet<>(group);
      unlisted.forEach(listed::remove);
      try {
        task.run(listed.getFirst(), checked(contents.get()));
      } catch (SetupException e) {
        if (late == null) {
          throw e;
        }
        listed.forEach(shard -> gaps.put(shard, e.getMessage()));
      }
    }
    for (int shard : unlisted) {
      if (late == null) {
        // They may no longer have the same homes.
        task.run(shard, checked(awaitListing(shard, prefix)));
      } else {
        gaps.put(shard, notAnswering(shard));
      }
    }
  }

  private BackupSource.Contents awaitListing(int shard, String prefix) throws InterruptedException {
    return await(() -> source.contentsOf(List.of(shard), prefix), notAnswering(shard));
  }

  private static String notAnswering(int shard) {
    return "two homes of shard "
        + shard
        + " do not answer for it, or the wire is still being repaired after `cluster recover`";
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
        contents.stories().stream()
            .filter(it -> isWanted.test(it.story()) && (late == null || !late.has(it.story())))
            .toList();
    String url = contents.url();
    int failures = 0;
    int done = 0;
    while (done < wanted.size()) {
      // After a failure only one is asked for, in case a later one was the trouble.
      int end = Math.min(wanted.size(), done + (failures == 0 ? STORIES_A_REQUEST : 1));
      List<BackupEntry> entries = source.fetch(url, wanted.subList(done, end));
      if (entries.isEmpty() && ++failures < TRIES_TOGETHER) {
        url = source.bestFirst(shard).getFirst();
        continue;
      }
      if (entries.isEmpty()) {
        copyAlone(new LoneStory(shard, wanted.get(done++)), file);
      }
      for (BackupEntry entry : entries) {
        if (source.isSound(entry)) {
          add(entry, file);
        } else {
          copyAlone(new LoneStory(shard, wanted.get(done)), file);
        }
        done++;
      }
      failures = 0;
    }
  }

  /// A story is blamed only while its homes answer for others.
  private void copyAlone(LoneStory story, Sink file) throws IOException, InterruptedException {
    if (late != null) {
      awaitListing(story.shard(), FEED);
      late.add(story, began);
      return;
    }
    Instant deadline = Instant.now().plus(timeout);
    BackupEntry copy = story.fetchFrom(source);
    while (copy.isMarkedDamaged()) {
      awaitListing(story.shard(), FEED);
      boolean isLastTry = Instant.now().isAfter(deadline);
      copy = story.fetchFrom(source);
      if (isLastTry || hasEnded) {
        break;
      }
      Thread.sleep(PAUSE);
      source.locate();
    }
    add(copy, file);
  }

  private void add(BackupEntry entry, Sink file) throws IOException {
    if (entry.isMarkedDamaged()) {
      damaged.add(entry.story());
    }
    if (!entry.batches().isEmpty()) {
      file.add(entry);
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
    if (hasEnded || !Instant.now().isBefore(progressAt.plus(timeout))) {
      // A follower says each new reason, and this one would change in every round.
      String reason = late == null ? source.lastTrouble() : "";
      throw new SetupException(reason.isEmpty() ? trouble : trouble + "; " + reason);
    }
    Thread.sleep(PAUSE);
    source.locate();
  }
}
