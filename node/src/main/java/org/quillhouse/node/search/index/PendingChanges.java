package org.quillhouse.node.search.index;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Shards;

/// Where the index may differ from the disk: the stories that have changed lately, and the shards
/// that are *in doubt* and have to be compared story by story.
///
/// All shards are in doubt at a start, and one is again when there is no room to remember a story
/// of it. Any thread may call this, and none waits for another; a change costs the core one update
/// of a hash table.
public final class PendingChanges {
  private static final int MAX_STORIES = 8_192;

  /// The desk is waiting for a change of state, so that cuts a story's delay by this factor. With
  /// no delay at all, switching a big story's state to and fro would keep the indexer from other
  /// work.
  private static final int STATE_CHANGE_SPEED_UP = 20;

  /// What the indexer made of a story when it last read it.
  ///
  /// @param summary null unless somebody was typing then, since a repair must not move a story to
  ///   the top of the list
  /// @param delayMillis how long to wait before indexing it again, which grows with its size
  /// @param stateChanges those of the [Change] that was read
  public record Reading(
      long digest,
      int stateChanges,
      long atMillis,
      long delayMillis,
      @Nullable StorySummary summary,
      Set<String> writers) {}

  /// One story's latest change.
  ///
  /// @param unreadSinceMillis the time of its first change since `reading`
  /// @param stateChanges how many of its writes may have changed its state
  public record Change(
      String story,
      long digest,
      int stateChanges,
      long atMillis,
      long unreadSinceMillis,
      @Nullable Reading reading) {

    public boolean isRead() {
      return reading != null && reading.digest() == digest;
    }

    boolean hasUnreadState() {
      return stateChanges != (reading == null ? 0 : reading.stateChanges());
    }

    /// When it should be read, if somebody is looking at the desk.
    public long dueAtMillis() {
      if (reading == null) {
        return unreadSinceMillis;
      }
      long delayMillis = reading.delayMillis() / (hasUnreadState() ? STATE_CHANGE_SPEED_UP : 1);
      return Math.max(unreadSinceMillis, reading.atMillis() + delayMillis);
    }
  }

  private final Shards shards;
  private final Map<String, Change> stories = new ConcurrentHashMap<>();

  /// For each shard, how many reasons for doubt have not been looked into.
  private final AtomicIntegerArray doubts;

  PendingChanges(Shards shards) {
    this.shards = shards;
    doubts = new AtomicIntegerArray(shards.count());
    doubtAll();
  }

  void onWritten(String story, long digest, boolean changesState, long nowMillis) {
    int stateChanges = changesState ? 1 : 0;
    stories.compute(
        story,
        (_, was) -> {
          if (was == null) {
            if (stories.size() < MAX_STORIES) {
              return new Change(story, digest, stateChanges, nowMillis, nowMillis, null);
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
                  unreadSince,
                  was.reading());
        });
  }

  void onShardDeleted(int shard) {
    stories.keySet().removeIf(story -> shards.of(story) == shard);
    doubt(shard);
  }

  void onRead(String story, Reading reading) {
    stories.computeIfPresent(
        story,
        (_, was) ->
            new Change(
                story,
                was.digest(),
                was.stateChanges(),
                was.atMillis(),
                reading.atMillis(),
                reading));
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

  /// For an index that starts from nothing.
  void doubtAll() {
    stories.values().removeIf(change -> change.reading() != null);
    for (int shard = 0; shard < shards.count(); shard++) {
      doubt(shard);
    }
  }

  public void doubt(int shard) {
    doubts.incrementAndGet(shard);
  }
}
