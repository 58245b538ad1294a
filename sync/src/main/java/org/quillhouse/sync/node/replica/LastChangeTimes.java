package org.quillhouse.sync.node.replica;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.quillhouse.sync.Clock;

/// When this node's replica of each story last changed before it left memory, by the time of day.
/// It lets somebody who looks later tell how soon the replicas matched. No rule depends on it.
///
/// It may answer too late, never too early: for a story that it has forgotten, or that has not
/// changed since the node started, it gives the time back to which it remembers.
public final class LastChangeTimes {
  private static final int MAX_STORIES = 8_192;

  private final SequencedMap<String, Long> epochMillis = new LinkedHashMap<>();
  private long rememberedSinceMillis;

  public LastChangeTimes(Clock clock) {
    rememberedSinceMillis = clock.epochMillis();
  }

  public void note(String story, long changedEpochMillis) {
    epochMillis.putLast(story, changedEpochMillis);
    if (epochMillis.size() > MAX_STORIES) {
      rememberedSinceMillis =
          Math.max(rememberedSinceMillis, epochMillis.pollFirstEntry().getValue());
    }
  }

  public long of(String story) {
    return epochMillis.getOrDefault(story, rememberedSinceMillis);
  }
}
