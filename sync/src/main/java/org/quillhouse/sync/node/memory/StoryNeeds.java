package org.quillhouse.sync.node.memory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.quillhouse.sync.protocol.Need;

/// Decides which laptops make their story *needed* in the [MemoryQueue]: those that have an edit
/// waiting, or that may lack something. Only four of a user's subscriptions do so at a time, so
/// nobody gains by opening hundreds of stories. In the same way, a user who has read more than
/// eight stories in ten seconds, which were or may have been big, reads after all others. For the
/// node's thread.
public final class StoryNeeds {
  private static final int MAX_PER_USER = 4;
  private static final int MAX_REMEMBERED_STORIES = 10_000;
  private static final int MAX_READ_STORIES = 8;
  private static final int READ_MILLIS = 10_000;
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Map<String, List<StorySubscription>> needyByUser = new HashMap<>();

  /// When each user last read each of their latest stories.
  private final Map<String, SequencedMap<String, Long>> readByUser = new HashMap<>();

  /// How many saved steps each story had when it was evicted, or when a home last reported. Without
  /// this, the laptops of an evicted story would evict another as they reopened it, and so for
  /// ever.
  private final SequencedMap<String, Long> savedSteps = new LinkedHashMap<>();

  private long repeatedReads;

  public void remember(String story, long steps) {
    long earlier = savedSteps.getOrDefault(story, UNKNOWN);
    put(story, earlier == UNKNOWN ? steps : Math.max(steps, earlier));
  }

  /// A guest misses what is saved while it has no copy, so it must hear from a home again.
  public void awaitReport(String story) {
    put(story, UNKNOWN);
  }

  private void put(String story, long steps) {
    savedSteps.putLast(story, steps);
    if (savedSteps.size() > MAX_REMEMBERED_STORIES) {
      savedSteps.pollFirstEntry();
    }
  }

  public boolean remembers(String story) {
    return savedSteps.containsKey(story);
  }

  /// The story may have changed without this node's loading it.
  public void forget(String story) {
    savedSteps.remove(story);
  }

  /// Whether a laptop that has this many steps of the story may lack some.
  public boolean mayLack(String story, long steps) {
    return steps < savedSteps.getOrDefault(story, UNKNOWN);
  }

  /// Whether `laptop` is waiting, and it is its turn among its user's subscriptions.
  public boolean isNeedy(StorySubscription laptop) {
    if (!laptop.isWaitingForStory()) {
      return false;
    }
    List<StorySubscription> needy =
        needyByUser.computeIfAbsent(laptop.caller(), _ -> new ArrayList<>());
    needy.removeIf(other -> !other.isWaitingForStory());
    if (needy.size() < MAX_PER_USER && !needy.contains(laptop)) {
      needy.add(laptop);
    }
    return needy.contains(laptop);
  }

  /// Counts a read of a story that may be big, and gives its need. Each read of a story that is not
  /// in memory counts as another story, since a few large ones can fill the memory.
  public Need onRead(String user, String story, boolean isInMemory, long nowMillis) {
    SequencedMap<String, Long> read = readByUser.computeIfAbsent(user, _ -> new LinkedHashMap<>());
    boolean countsAgain = !isInMemory && read.containsKey(story);
    read.putLast(countsAgain ? story + " " + repeatedReads++ : story, nowMillis);
    if (read.size() > MAX_READ_STORIES + 1) {
      read.pollFirstEntry();
    }
    return needOfReader(user);
  }

  public Need needOfReader(String user) {
    Map<String, Long> read = readByUser.get(user);
    return read != null && read.size() > MAX_READ_STORIES ? Need.BULK_READ : Need.REQUEST;
  }

  public void sweep(long nowMillis) {
    readByUser.values().forEach(read -> read.values().removeIf(at -> nowMillis - at > READ_MILLIS));
    readByUser.values().removeIf(Map::isEmpty);
    needyByUser.values().forEach(needy -> needy.removeIf(it -> !it.isWaitingForStory()));
    needyByUser.values().removeIf(List::isEmpty);
  }
}
