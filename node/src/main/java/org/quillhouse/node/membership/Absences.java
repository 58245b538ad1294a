package org.quillhouse.node.membership;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/// Counts how long each other node has been out of reach while this one was in the cluster. The
/// count outlives a ZooKeeper session, so restarts of ZooKeeper's hosts only pause it. Time without
/// a session is left out, since this node may then be the one that is cut off. The membership
/// thread calls it, about once a second.
final class Absences {
  /// After a longer gap this process was paused, and saw nothing.
  private static final long LONGEST_STEP_MILLIS = 2_000;

  private final Map<String, Long> absentMillis = new HashMap<>();
  private long lastMillis;

  void observe(Collection<String> unreachable, boolean isJoined, long nowMillis) {
    long stepMillis = isJoined ? Math.clamp(nowMillis - lastMillis, 0, LONGEST_STEP_MILLIS) : 0;
    lastMillis = nowMillis;
    absentMillis.keySet().retainAll(unreachable);
    for (String name : unreachable) {
      absentMillis.compute(name, (_, millis) -> millis == null ? 0 : millis + stepMillis);
    }
  }

  Set<String> longerThan(long millis) {
    return absentMillis.entrySet().stream()
        .filter(absence -> absence.getValue() > millis)
        .map(Map.Entry::getKey)
        .collect(toSet());
  }
}
