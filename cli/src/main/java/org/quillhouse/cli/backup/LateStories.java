package org.quillhouse.cli.backup;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.quillhouse.node.backup.BackupEntry;

/// Fetches each [LoneStory] beside a follower's rounds, which go on without it. It tries until it
/// has a sound copy. Any thread may call it.
final class LateStories implements AutoCloseable {
  private static final int AT_ONCE = 4;
  private static final Duration RETRY_TIME = Duration.ofSeconds(2);

  /// @param askedAt it has all that was saved before this
  record Arrival(BackupEntry story, Instant askedAt) {}

  private final BackupSource source;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore turns = new Semaphore(AT_ONCE, /* fair= */ true);
  private final Map<String, Future<Arrival>> stories = new ConcurrentHashMap<>();
  private final Set<String> failing = ConcurrentHashMap.newKeySet();

  LateStories(BackupSource source) {
    this.source = source;
  }

  /// @param listedAt no later than the listing from which any wanted digest comes
  void add(LoneStory story, Instant listedAt) {
    var _ =
        stories.computeIfAbsent(
            story.wanted().story(), _ -> threads.submit(() -> new Arrival(fetch(story), listedAt)));
  }

  boolean has(String story) {
    return stories.containsKey(story);
  }

  Set<String> ids() {
    return new TreeSet<>(stories.keySet());
  }

  /// Those of which no home has given a sound copy so far.
  Set<String> failing() {
    return new TreeSet<>(failing);
  }

  /// They stay late until they are removed.
  List<Arrival> arrivals() throws IOException {
    var arrivals = new ArrayList<Arrival>();
    for (Future<Arrival> story : stories.values()) {
      switch (story.state()) {
        case SUCCESS -> arrivals.add(story.resultNow());
        case FAILED -> throw new IOException(story.exceptionNow());
        case RUNNING, CANCELLED -> {}
      }
    }
    return arrivals;
  }

  void remove(Arrival arrival) {
    var _ = stories.remove(arrival.story().story());
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private BackupEntry fetch(LoneStory story) throws IOException, InterruptedException {
    while (true) {
      turns.acquire();
      try {
        BackupEntry copy = story.fetchFrom(source);
        if (!copy.isMarkedDamaged()) {
          failing.remove(copy.story());
          return copy;
        }
        failing.add(copy.story());
      } finally {
        turns.release();
      }
      Thread.sleep(RETRY_TIME);
    }
  }
}
