package org.quillhouse.sync.node.memory;

import java.util.HashMap;
import java.util.List;
import java.util.Set;
import org.quillhouse.sync.node.replica.HeapBudget;

/// The users who have written more than a fair share of the big stories that are in memory. Their
/// stories are the first to make room, and their typing is paused for that (R17).
public final class HeavyWriters {
  private final HeapBudget heapBudget;
  private Set<String> heavyWriters = Set.of();

  public HeavyWriters(HeapBudget heapBudget) {
    this.heapBudget = heapBudget;
  }

  public boolean contains(String user) {
    return heavyWriters.contains(user);
  }

  public void findIn(List<LoadedStory> big) {
    var written = new HashMap<String, Long>();
    for (LoadedStory story : big) {
      story.replica().usage().forEachUser((user, bytes) -> written.merge(user, bytes, Long::sum));
    }
    long fairBytes = heapBudget.fairShareBytes();
    written.values().removeIf(bytes -> bytes <= fairBytes);
    heavyWriters = written.keySet();
  }

  public boolean wroteMostOf(LoadedStory story) {
    return heavyWriters.stream()
        .anyMatch(user ->
            2 * story.replica().usage().of(user).savedBytes() > story.reservation().usedBytes());
  }
}
