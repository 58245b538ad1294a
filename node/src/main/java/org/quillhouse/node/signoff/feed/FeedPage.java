package org.quillhouse.node.signoff.feed;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.ReentrantLock;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;

/// One page of the [Feed] as it is put together. Each entry is looked up among its story's
/// sign-offs, which say whether it has been followed or withdrawn. An entry whose story cannot be
/// read just now is *delayed*: the cursor carries it, and the page goes on.
///
/// Stories are read side by side, so unreadable ones cost a page one timeout in all. Used once.
final class FeedPage {
  private final Feed feed;
  private final Instant now;
  private final Map<String, Future<Map<String, SignOffs.Summary>>> stories = new HashMap<>();
  private final Map<String, Set<String>> homes = new HashMap<>();
  private final ReentrantLock finishing = new ReentrantLock();
  private final List<SignOffs.Summary> items = new ArrayList<>();
  private final Set<FeedCursor.Entry> delayed = new LinkedHashSet<>();

  /// Begins to look up `entries`, which are all that may be added.
  FeedPage(Feed feed, Instant now, List<FeedCursor.Entry> entries) {
    this.feed = feed;
    this.now = now;
    entries.stream()
        .collect(groupingBy(FeedCursor.Entry::story))
        .forEach((story, its) -> {
          var reading = new FutureTask<>(() -> feed.servePoll(() -> lookUp(story, its)));
          stories.put(story, reading);
          Thread.startVirtualThread(reading);
        });
  }

  /// Adds the entries that the cursor names. Those that are still delayed keep their room in it.
  void addNamed(List<FeedCursor.Entry> entries) throws InterruptedException, CoreBusyException {
    for (FeedCursor.Entry entry : entries) {
      if (!tryAdd(entry)) {
        delayed.add(entry);
      }
    }
  }

  /// Adds entries in order, and returns how many were delayed and did not fit in a cursor.
  int add(List<FeedCursor.Entry> entries) throws InterruptedException, CoreBusyException {
    int overflow = 0;
    for (FeedCursor.Entry entry : entries) {
      if (tryAdd(entry) || delayed.contains(entry)) {
        continue;
      }
      if (homes.isEmpty()) {
        homes.putAll(feed.homesOf(stories.keySet()));
      }
      if (FeedCursor.hasRoomFor(entry, delayed(), it -> homes.getOrDefault(it, Set.of()))) {
        delayed.add(entry);
      } else {
        overflow++;
      }
    }
    return overflow;
  }

  private boolean tryAdd(FeedCursor.Entry entry) throws InterruptedException, CoreBusyException {
    try {
      find(entry).ifPresent(items::add);
      return true;
    } catch (HttpProblem _) {
      return false;
    }
  }

  List<SignOffs.Summary> items() {
    return items.stream()
        .distinct()
        .sorted(comparingInt(SignOffs.Summary::revision).thenComparing(SignOffs.Summary::signedAt))
        .toList();
  }

  List<FeedCursor.Entry> delayed() {
    return List.copyOf(delayed);
  }

  private Optional<SignOffs.Summary> find(FeedCursor.Entry entry)
      throws InterruptedException, CoreBusyException {
    return Optional.ofNullable(itemsOf(entry.story()).get(entry.id()));
  }

  /// Finishes all of a story's entries before it decides on any, since one may be another's kill.
  /// Returns only those that are to be listed, by their ids, since the rest may take megabytes.
  private Map<String, SignOffs.Summary> lookUp(String story, List<FeedCursor.Entry> entries)
      throws InterruptedException, CoreBusyException {
    SignOffs signOffs = feed.read(story);
    for (FeedCursor.Entry entry : entries) {
      // One from the embargo schedule that its story lacks is still ahead in the feed log, or was
      // never filed.
      if (signOffs.find(entry.id()).isEmpty() && entry.volume() != FeedCursor.Entry.FROM_SCHEDULE) {
        // One at a time, or a page's own writes could fill each other's volume.
        finishing.lock();
        try {
          feed.finish(entry);
        } finally {
          finishing.unlock();
        }
        signOffs = feed.read(story);
      }
    }
    List<String> ids = entries.stream().map(FeedCursor.Entry::id).toList();
    SignOffs decided = feed.letOut(story, signOffs, ids, now);
    var listed = new HashMap<String, SignOffs.Summary>();
    for (String id : ids) {
      // One under embargo may have been delayed by a node whose clock is ahead. The embargo
      // schedule will bring it again.
      decided
          .find(id)
          .filter(it -> !it.isEmbargoedAt(now) && decided.isOut(id))
          .ifPresent(it -> listed.put(id, decided.summaryOf(it)));
    }
    return listed;
  }

  private Map<String, SignOffs.Summary> itemsOf(String story)
      throws InterruptedException, CoreBusyException {
    try {
      return Objects.requireNonNull(stories.get(story)).get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case HttpProblem problem -> throw problem;
        case CoreBusyException busy -> throw busy;
        case null, default -> throw new IllegalStateException("could not read sign-offs", e);
      }
    }
  }
}
