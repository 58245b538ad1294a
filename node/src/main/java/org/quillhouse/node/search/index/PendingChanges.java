package org.quillhouse.node.search.index;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.replica.UnsavedSteps;

/// Where the index may differ from the disk: the stories that have changed lately, and the shards
/// that are *in doubt* and have to be compared story by story.
///
/// All shards are in doubt at a start, and one is again when there is no room to remember a story
/// of it. Any thread may call this, and none waits for another; a change costs the core one update
/// of a hash table. Times are by the clock that only goes forward, but for a [ChangeTime].
public final class PendingChanges {
  private static final int MAX_STORIES = 8_192;

  /// With no range for this long, a refill is taken to have ended.
  private static final int COPYING_GAP_MILLIS = 500;

  /// Editors are waiting for a change of state, so that cuts a story's delay by this factor. With
  /// no delay at all, switching a big story's state to and fro would keep the indexer from other
  /// work.
  private static final int STATE_CHANGE_SPEED_UP = 20;

  /// A story is left alone for this long after it was read, unless a search is waiting for it.
  private static final int STORY_DELAY_MILLIS = 1_000;

  /// A story whose size earns it a longer delay than this is *big*: about 50,000 typed characters.
  private static final int BIG_DELAY_MILLIS = 1_000;

  /// How long a big story's words may be overdue before an answer is not to be trusted.
  private static final int BIG_OVERDUE_MILLIS = 60_000;

  /// A typist's pause is shorter than this, so her next words need no new reading to be listed.
  private static final int ROW_KEPT_MILLIS = 120_000;

  /// What the indexer made of a story when it last read it. Searches already see that.
  ///
  /// @param summary null unless somebody was typing then, since a repair must not move a story to
  ///   the top of the list
  /// @param atMillis when the reading began
  /// @param sizeDelayMillis how much longer than a tiny story it waits to be indexed again
  /// @param stateChanges those of the [Change] that was read
  public record Reading(
      long digest,
      int stateChanges,
      long atMillis,
      long sizeDelayMillis,
      @Nullable StorySummary summary,
      Set<String> writers) {

    long delayMillis() {
      return STORY_DELAY_MILLIS + sizeDelayMillis;
    }

    private boolean isBig() {
      return sizeDelayMillis > BIG_DELAY_MILLIS;
    }

    /// Whether a list can put the story in its place by this alone, after more typing.
    boolean hasOpenRow() {
      return summary != null && !summary.routing().restricted();
    }
  }

  /// One story's latest change.
  ///
  /// @param unreadSinceMillis the time of its first change since `reading`
  /// @param stateChanges how many of its writes may have changed its state
  public record Change(
      String story,
      long digest,
      int stateChanges,
      long atMillis,
      ChangeTime time,
      long unreadSinceMillis,
      @Nullable Reading reading) {

    boolean isRead() {
      return reading != null && reading.digest() == digest;
    }

    /// Whether the list may lack the story, or have it in the wrong state.
    boolean affectsList() {
      return reading == null || hasUnreadState();
    }

    /// Whether an answer that must have all that was written by `millis` needs this.
    boolean isNeededFor(long millis) {
      if (isRead()) {
        return false;
      }
      boolean isBig = reading != null && reading.isBig();
      long overdueMillis = hasUnreadState() ? 0 : BIG_OVERDUE_MILLIS;
      return (isBig ? dueAtMillis() + overdueMillis : unreadSinceMillis) <= millis;
    }

    /// When it should be read, if somebody is looking at the story list.
    long dueAtMillis() {
      if (reading == null) {
        return unreadSinceMillis;
      }
      long delayMillis = reading.delayMillis() / (hasUnreadState() ? STATE_CHANGE_SPEED_UP : 1);
      return Math.max(unreadSinceMillis, reading.atMillis() + delayMillis);
    }

    /// Whether the index has it all, and its next change could be read at once.
    private boolean isSettled(long nowMillis) {
      return reading != null && isRead() && reading.atMillis() + reading.delayMillis() < nowMillis;
    }

    private boolean hasUnreadState() {
      return stateChanges != (reading == null ? 0 : reading.stateChanges());
    }
  }

  /// Tells which steps of some stories' logs are not known to be saved.
  public interface Unsaved {
    /// Leaves out each story in which that may be any of them.
    ///
    /// @param isAwaited whether it is worth a moment's wait to learn that a story's are saved
    Map<String, UnsavedSteps> in(Set<String> stories, Predicate<String> isAwaited);
  }

  private volatile Unsaved unsaved = (ids, _) -> Maps.toMap(ids, _ -> UnsavedSteps.NONE);
  private final Shards shards;
  private final Clock clock;
  private volatile LongSupplier latestEpochMillis;
  private volatile long copyingUntilMillis = Long.MIN_VALUE;
  private volatile Runnable onStateChange = () -> {};
  private final AtomicInteger statesRead = new AtomicInteger();
  private final Map<String, Change> stories = new ConcurrentHashMap<>();

  /// For each shard, how many reasons for doubt have not been looked into.
  private final AtomicIntegerArray doubts;

  private final AtomicLongArray datings;

  /// The shards in doubt of which the index may lack anything, and not just the latest changes.
  private final Set<Integer> unknown = ConcurrentHashMap.newKeySet();

  PendingChanges(Shards shards, Clock clock) {
    this.clock = clock;
    latestEpochMillis = clock::epochMillis;
    this.shards = shards;
    doubts = new AtomicIntegerArray(shards.count());
    datings = new AtomicLongArray(shards.count());
    doubtAll();
  }

  /// Has changes dated by another time of day than this machine's.
  public void dateBy(LongSupplier epochMillis) {
    latestEpochMillis = epochMillis;
  }

  /// Until this is called, all that is on the disk counts as saved.
  public void learnWhatIsUnsavedFrom(Unsaved source) {
    unsaved = source;
  }

  /// For one reading of the story.
  SavedOnly savedOnly(String story) {
    return new SavedOnly(() -> Optional.ofNullable(unsavedIn(Set.of(story)).get(story)));
  }

  /// See [Unsaved]. It blocks until the core has answered.
  Map<String, UnsavedSteps> unsavedIn(Set<String> ids) {
    return ids.isEmpty()
        ? Map.of()
        : unsaved.in(
            ids, id -> Optional.ofNullable(of(id)).filter(Change::affectsList).isPresent());
  }

  /// A story that has not changed lately cannot be indexed yet, since its log may not be saved.
  void onUnsettled(String story, long digest, ChangeTime time) {
    stories.putIfAbsent(
        story, new Change(story, digest, 0, clock.nowMillis(), time, Long.MIN_VALUE, null));
  }

  /// For a change that is on the disk by now, and of which no more is known.
  ChangeTime anyTimeUntilNow() {
    return new ChangeTime(0, latestEpochMillis.getAsLong());
  }

  void onWritten(String story, long digest, boolean changesState, ChangeTime time) {
    long nowMillis = clock.nowMillis();
    int stateChanges = changesState ? 1 : 0;
    stories.compute(
        story,
        (_, was) -> {
          // A row that was only kept must not lift a story that has been repaired, or hide its
          // state.
          if (was == null || ((changesState || !time.isExact()) && was.isSettled(nowMillis))) {
            if (was != null || stories.size() < MAX_STORIES) {
              return new Change(story, digest, stateChanges, nowMillis, time, nowMillis, null);
            }
            doubt(shards.of(story));
            return null;
          }
          long unreadSince = was.isRead() ? nowMillis : was.unreadSinceMillis();
          return was.digest() == digest
              ? was
              : new Change(
                  story,
                  digest,
                  was.stateChanges() + stateChanges,
                  nowMillis,
                  time,
                  unreadSince,
                  was.reading());
        });
    if (changesState && !story.startsWith(Names.INTERNAL)) {
      onStateChange.run();
    }
  }

  /// `listener` runs on the core's thread.
  void listenToStates(Runnable listener) {
    onStateChange = listener;
  }

  /// Changes whenever searches begin to see a story in a new state, or on a new desk.
  public int statesRead() {
    return statesRead.get();
  }

  void onCopied(String story) {
    int shard = shards.of(story);
    copyingUntilMillis = clock.nowMillis() + COPYING_GAP_MILLIS;
    dateAnew(shard);
    doubt(shard);
    unknown.add(shard);
  }

  /// Whether stories are coming in bulk.
  boolean isCopying() {
    return clock.nowMillis() < copyingUntilMillis;
  }

  void onShardDeleted(int shard) {
    stories.keySet().removeIf(story -> shards.of(story) == shard);
    dateAnew(shard);
    doubt(shard);
  }

  void onRead(String story, Reading reading) {
    onRead(story, reading, reading.atMillis());
  }

  /// @param unreadSinceMillis the reading has all that was written before then
  void onRead(String story, Reading reading, long unreadSinceMillis) {
    Change before = stories.get(story);
    stories.computeIfPresent(
        story,
        (_, was) ->
            new Change(
                story,
                was.digest(),
                was.stateChanges(),
                was.atMillis(),
                was.time(),
                unreadSinceMillis,
                reading));
    if (before != null && before.hasUnreadState()) {
      statesRead.incrementAndGet();
    }
  }

  /// Forgets the changes that the index tells of. While there is room, a story that was typed in
  /// keeps its row for longer. Otherwise each burst of keys would make it a new story, which every
  /// list must wait for.
  void forgetSettled() {
    long nowMillis = clock.nowMillis();
    for (Change change : stories.values()) {
      Reading reading = change.reading();
      boolean keepsRow =
          reading != null
              && reading.hasOpenRow()
              && !reading.isBig()
              && nowMillis - change.atMillis() < ROW_KEPT_MILLIS
              && stories.size() < MAX_STORIES * 3 / 4;
      if (!keepsRow && change.isSettled(nowMillis)) {
        forget(change);
      }
    }
  }

  /// The story has left the disk and the index.
  void onPurged(String story) {
    stories.remove(story);
  }

  /// Does nothing if the story has changed again.
  void forget(Change change) {
    stories.remove(change.story(), change);
  }

  public Collection<Change> all() {
    return stories.values();
  }

  @Nullable Change of(String story) {
    return stories.get(story);
  }

  public int doubtsAbout(int shard) {
    return doubts.get(shard);
  }

  /// Ends the doubts that there were when a comparison began, and no later ones.
  void onCompared(int shard, int doubtsAtStart) {
    doubts.addAndGet(shard, -doubtsAtStart);
  }

  /// Says whether the shard was unknown.
  boolean beginComparing(int shard) {
    return unknown.remove(shard);
  }

  boolean isInDoubt(int shard) {
    return doubtsAbout(shard) > 0 || unknown.contains(shard);
  }

  boolean hasUnknownShards() {
    return !unknown.isEmpty();
  }

  /// For an index that starts from nothing.
  void doubtAll() {
    stories.values().removeIf(change -> change.reading() != null);
    for (int shard = 0; shard < shards.count(); shard++) {
      dateAnew(shard);
      unknown.add(shard);
      doubt(shard);
    }
  }

  /// A random number, which is drawn again whenever the shard's unchanged stories may get other
  /// times here: at a start, a refill, a move or a new index.
  public long datingOf(int shard) {
    return datings.get(shard);
  }

  private void dateAnew(int shard) {
    datings.set(shard, ThreadLocalRandom.current().nextLong());
  }

  private void doubt(int shard) {
    doubts.incrementAndGet(shard);
  }
}
