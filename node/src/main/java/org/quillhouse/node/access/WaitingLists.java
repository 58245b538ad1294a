package org.quillhouse.node.access;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.node.net.Chores;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.LostList;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// The stories on this node's disk that wait for `quillhouse confirm`: those that are closed, and
/// those with a pending claim (R21).
///
/// It does nothing in a cluster that has had no loss. After one, and at each later start, it walks
/// the names of all stories once. From then on it reads only those whose records or notes are
/// written. Any thread may call it.
public final class WaitingLists {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final List<String> PREFIXES =
      List.of(AccessRecord.copiesOf(""), LostList.notesOf(""));

  private final RocksDisk disk;
  private final Function<String, StoryAccess> accessOnDisk;
  private final ArchivedStories archived;
  private final Chores chores;
  private final Set<String> unread = ConcurrentHashMap.newKeySet();
  private final Set<String> waiting = ConcurrentHashMap.newKeySet();
  private final AtomicInteger losses = new AtomicInteger();
  private final AtomicBoolean hasHadLoss = new AtomicBoolean();
  private int lossesWalked;
  private volatile int count;

  /// @param accessOnDisk throws a [MalformedException] if a story's list is damaged
  public WaitingLists(
      RocksDisk disk,
      Function<String, StoryAccess> accessOnDisk,
      ArchivedStories archived,
      Chores chores) {
    this.chores = chores;
    this.disk = disk;
    this.accessOnDisk = accessOnDisk;
    this.archived = archived;
  }

  /// Call it once the core goes by the loss.
  public void onLoss() {
    losses.incrementAndGet();
    if (!hasHadLoss.getAndSet(true)) {
      chores.start(
          "finding the lists that wait for confirm",
          PERIOD,
          () -> {
            now();
            return Chores.Next.AGAIN;
          });
    }
  }

  public void onWritten(String id) {
    if (hasHadLoss.get()) {
      storyOf(id).ifPresent(unread::add);
    }
  }

  /// A shard has left this disk.
  public void onShardDeleted() {
    unread.addAll(waiting);
  }

  /// As of a second ago. It never waits.
  int count() {
    return count;
  }

  /// With all that was written before this call. Only a line's open story is among them, since its
  /// list governs the archived ones.
  synchronized List<String> now() {
    int known = losses.get();
    if (known != lossesWalked) {
      disk.readNow(
          DiskLayout.allDigestsPrefix(),
          digests -> {
            digests.forEachRemaining(it -> storyOf(DiskLayout.storyOf(it)).ifPresent(unread::add));
            return true;
          });
      lossesWalked = known;
    }
    for (String story : List.copyOf(unread)) {
      unread.remove(story);
      if (waitsOrStaysUnread(story)) {
        waiting.add(story);
      } else {
        waiting.remove(story);
      }
    }
    List<String> open =
        new TreeSet<>(waiting)
            .stream()
                .filter(it -> archived.successorOf(it) == null && !archived.isUnfinished(it))
                .toList();
    count = open.size();
    return open;
  }

  private boolean waitsOrStaysUnread(String story) {
    try {
      return waits(story);
    } catch (RuntimeException e) {
      unread.add(story);
      throw e;
    }
  }

  private boolean waits(String story) {
    try {
      StoryAccess access = accessOnDisk.apply(story);
      return access.isClosed()
          || notesOn(story)
              .anyMatch(it -> it instanceof LostList.Claimed claim && claim.isPendingIn(access));
    } catch (MalformedException _) {
      // The other homes' copies decide, and this one is read again once it is repaired.
      return true;
    }
  }

  private Stream<LostList> notesOn(String story) {
    return disk.readStoryNow(LostList.notesOf(story), DiskLayout::batches).stream()
        .flatMap(it -> Batch.decode(it, Integer.MAX_VALUE).stream())
        .map(it -> LostList.parse(((Edit.SignOff) it).statement()));
  }

  private static Optional<String> storyOf(String id) {
    return PREFIXES.stream().filter(id::startsWith).map(it -> id.substring(it.length())).findAny();
  }
}
