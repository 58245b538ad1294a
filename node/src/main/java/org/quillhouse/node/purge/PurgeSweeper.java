package org.quillhouse.node.purge;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterators;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.node.net.Chores;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.signoff.Erasure;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.story.PurgedStories;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Removes from this node's files the words that were there when it heard of a purge. The store
/// records each purge that is complete, so an old or a crashed disk is swept again. It has a thread
/// of its own, and any other may call it.
public final class PurgeSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(PurgeSweeper.class);
  private static final Duration RETRY_TIME = Duration.ofSeconds(2);
  private static final int STORIES_AT_ONCE = 256;

  /// The search index.
  public interface Index {
    void purge(Collection<String> stories) throws InterruptedException;
  }

  private final CoreLoop core;
  private final PurgedStories inCore;
  private final RocksDisk disk;
  private final Index index;
  private final ArchivedStories archived;
  private final Erasure erasure;
  private final WriteFilter filter;
  private final Set<String> swept = ConcurrentHashMap.newKeySet();
  private final Semaphore wakeUp = new Semaphore(0);
  private volatile String trouble = "";

  /// From now on, neither the core nor the disk takes purged words.
  public PurgeSweeper(
      CoreLoop core,
      PurgedStories inCore,
      RocksDisk disk,
      Index index,
      ArchivedStories archived,
      Erasure erasure) {
    this.core = core;
    this.inCore = inCore;
    this.disk = disk;
    this.index = index;
    this.archived = archived;
    this.erasure = erasure;
    filter = new WriteFilter(archived, erasure);
    disk.filterWritesBy(filter);
    inCore.goBy(story -> filter.hasAny() && erasure.isGone(story));
  }

  public void start() {
    core.chores().startOnOwnThread("purging", Duration.ZERO, this::sweepWhenWoken);
  }

  /// Call it before anything relies on the new orders.
  public void onOrdersChanged() {
    filter.onOrdersChanged();
    if (filter.hasAny()) {
      wakeUp.release();
    }
  }

  boolean hasSwept(String story) {
    return swept.contains(story);
  }

  /// Why the last sweep failed, or nothing.
  String trouble() {
    return trouble;
  }

  private Chores.Next sweepWhenWoken() throws InterruptedException, ExecutionException {
    if (trouble.isEmpty()) {
      wakeUp.acquire();
    } else {
      Thread.sleep(RETRY_TIME);
    }
    wakeUp.drainPermits();
    try {
      sweepWhatIsDue();
      trouble = "";
      return Chores.Next.AGAIN;
    } catch (ExecutionException | RuntimeException | Error e) {
      trouble = e.toString();
      throw e;
    }
  }

  private void sweepWhatIsDue() throws InterruptedException, ExecutionException {
    var due = new TreeSet<>(archived.purged().keySet());
    filter.onOrdersChanged();
    due.removeAll(swept);
    due.stream().filter(this::isRecordedAsSwept).forEach(swept::add);
    due.removeAll(swept);
    if (!due.isEmpty()) {
      sweep(due);
      disk.rewriteNow(_ ->
          due.stream()
              .<Disk.Change>map(it -> new Disk.Put(DiskLayout.purgedKey(it), new byte[0]))
              .toList());
      swept.addAll(due);
      LOG.info("No file of this node has the words of {} any more", String.join(", ", due));
    }
  }

  private boolean isRecordedAsSwept(String story) {
    byte[] key = DiskLayout.purgedKey(story);
    return disk.readNow(
        key, entries -> entries.hasNext() && Arrays.equals(entries.next().key(), key));
  }

  private void sweep(Set<String> due) throws InterruptedException, ExecutionException {
    // A write may have passed the filter just before it knew.
    disk.rewriteNow(_ -> List.of());
    List<String> stored = disk.readNow(DiskLayout.allDigestsPrefix(), this::affectedAmong);
    // A guest has them only in memory.
    List<String> gone =
        Stream.concat(due.stream(), stored.stream().filter(erasure::isGone)).distinct().toList();
    for (List<String> some :
        gone.stream().gather(Gatherers.<String>windowFixed(STORIES_AT_ONCE)).toList()) {
      var done = new CountDownLatch(some.size());
      core.execute(() -> some.forEach(story -> inCore.erase(story, done::countDown)));
      done.await();
    }
    for (String story : stored) {
      erase(DiskLayout.storyPrefix(story));
    }
    for (byte[] prefix : DiskLayout.asidePrefixes()) {
      erase(prefix);
    }
    awaitRoom();
    index.purge(due);
    while (!disk.dropWhatIsGone()) {
      Thread.sleep(RETRY_TIME);
      awaitRoom();
    }
  }

  /// Meanwhile the node serves as usual, and gives none of the words out.
  private void awaitRoom() throws InterruptedException {
    Optional<String> lack = disk.lackOfRoomToRewrite();
    while (lack.isPresent()) {
      if (trouble.isEmpty()) {
        LOG.warn("A purge waits for room, since {}", lack.get());
      }
      trouble = lack.get();
      Thread.sleep(RETRY_TIME);
      lack = disk.lackOfRoomToRewrite();
    }
    trouble = "";
  }

  private List<String> affectedAmong(Iterator<Disk.Entry> digests) {
    return streamOf(digests)
        .map(DiskLayout::storyOf)
        .filter(it -> erasure.isGone(it) || erasure.mayChange(it))
        .toList();
  }

  /// It looks first, since keys wait for whatever runs on the disk's thread.
  private void erase(byte[] prefix) throws InterruptedException, ExecutionException {
    if (!disk.readNow(prefix, this::changesTo).isEmpty()) {
      disk.rewriteNow(view -> view.read(prefix, this::changesTo));
    }
  }

  private List<Disk.Change> changesTo(Iterator<Disk.Entry> entries) {
    return streamOf(entries)
        .flatMap(it -> filter.insteadOf(it.key(), it.value()).stream())
        .toList();
  }

  private static Stream<Disk.Entry> streamOf(Iterator<Disk.Entry> entries) {
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(entries, 0), false);
  }
}
