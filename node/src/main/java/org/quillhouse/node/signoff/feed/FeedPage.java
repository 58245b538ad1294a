package org.quillhouse.node.signoff.feed;

import static java.util.Comparator.comparingInt;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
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
  private final Map<String, Future<SignOffs>> stories = new HashMap<>();
  private final List<SignOffs.Summary> items = new ArrayList<>();
  private final List<FeedCursor.Entry> delayed = new ArrayList<>();

  FeedPage(Feed feed, Instant now) {
    this.feed = feed;
    this.now = now;
  }

  /// Adds entries in order, and returns how many: fewer than all only if the cursor can carry no
  /// more delayed ones.
  int add(List<FeedCursor.Entry> entries) throws InterruptedException, CoreBusyException {
    for (int done = 0; done < entries.size(); done++) {
      FeedCursor.Entry entry = entries.get(done);
      try {
        find(entry).ifPresent(items::add);
      } catch (HttpProblem _) {
        delayed.add(entry);
        if (!FeedCursor.canCarry(delayed)) {
          delayed.removeLast();
          return done;
        }
      }
    }
    return entries.size();
  }

  /// Begins to read the sign-offs that these entries will need.
  void prefetch(List<FeedCursor.Entry> entries) {
    entries.forEach(entry -> stories.computeIfAbsent(entry.story(), this::beginReading));
  }

  List<SignOffs.Summary> items() {
    return items.stream()
        .filter(item -> !item.withdrawn())
        .distinct()
        .sorted(comparingInt(SignOffs.Summary::revision).thenComparing(SignOffs.Summary::signedAt))
        .toList();
  }

  List<FeedCursor.Entry> delayed() {
    return List.copyOf(delayed);
  }

  private Optional<SignOffs.Summary> find(FeedCursor.Entry entry)
      throws InterruptedException, CoreBusyException {
    // One from the embargo schedule that its story lacks is still ahead in the feed log, or was
    // never filed.
    if (signOffsOf(entry.story()).find(entry.id()).isEmpty()
        && entry.volume() != FeedCursor.Entry.FROM_SCHEDULE) {
      feed.finish(entry);
      stories.remove(entry.story());
    }
    SignOffs signOffs = signOffsOf(entry.story());
    Optional<SignOffRecord> found = signOffs.find(entry.id());
    if (found.filter(it -> it.isEmbargoedAt(now)).isPresent()) {
      // It may have been delayed by a node whose clock is ahead. The embargo schedule will bring it
      // again.
      return Optional.empty();
    }
    return found.map(signOffs::summaryOf);
  }

  private SignOffs signOffsOf(String story) throws InterruptedException, CoreBusyException {
    try {
      return stories.computeIfAbsent(story, this::beginReading).get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case HttpProblem problem -> throw problem;
        case CoreBusyException busy -> throw busy;
        case null, default -> throw new IllegalStateException("could not read sign-offs", e);
      }
    }
  }

  private Future<SignOffs> beginReading(String story) {
    var reading = new FutureTask<>(() -> feed.signOffsOf(story));
    Thread.startVirtualThread(reading);
    return reading;
  }
}
