package org.quillhouse.node.membership;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.quillhouse.node.config.ChecksummedJson;
import org.quillhouse.node.config.SetupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Counts how long each other node has been out of reach while this one was in the cluster. The
/// count outlives a ZooKeeper session, and is kept in `absences.json`, so restarts of ZooKeeper's
/// hosts or of this node only pause it. Losing the file costs one more wait. Time without a session
/// is left out, since this node may then be the one that is cut off. The membership thread calls
/// it, about once a second, and waits for the disk.
final class Absences {
  private static final Logger LOG = LoggerFactory.getLogger(Absences.class);

  /// After a longer gap this process was paused, and saw nothing.
  private static final long LONGEST_STEP_MILLIS = 2_000;

  /// How often the file is written in the course of one wait.
  private static final int STORES_A_WAIT = 16;

  private record Stored(Map<String, Long> absentMillis) {
    Stored {
      absentMillis = Map.copyOf(absentMillis);
    }
  }

  private final Path file;
  private final long waitMillis;
  private final Map<String, Long> absentMillis = new HashMap<>();
  private Stored stored;
  private long lastMillis;

  /// @param waitMillis after how long an absence is [long][#longAbsent]
  Absences(Path data, long waitMillis) {
    this.file = data.resolve("absences.json");
    this.waitMillis = waitMillis;
    try {
      stored = ChecksummedJson.read(file, Stored.class);
    } catch (SetupException _) {
      stored = new Stored(Map.of());
    }
    absentMillis.putAll(stored.absentMillis());
  }

  void observe(Collection<String> unreachable, boolean isJoined, long nowMillis) {
    long stepMillis = isJoined ? Math.clamp(nowMillis - lastMillis, 0, LONGEST_STEP_MILLIS) : 0;
    lastMillis = nowMillis;
    absentMillis.keySet().retainAll(unreachable);
    for (String name : unreachable) {
      absentMillis.compute(name, (_, millis) -> millis == null ? 0 : millis + stepMillis);
    }
    store();
  }

  Set<String> longAbsent() {
    return absentMillis.entrySet().stream()
        .filter(absence -> absence.getValue() > waitMillis)
        .map(Map.Entry::getKey)
        .collect(toSet());
  }

  /// Counts are rounded down, and stop at a whole wait, so that the file seldom changes.
  private void store() {
    long unitMillis = Math.max(1, waitMillis / STORES_A_WAIT);
    var rounded = new HashMap<>(absentMillis);
    rounded.replaceAll((_, millis) -> Math.min(waitMillis, millis - millis % unitMillis));
    rounded.values().removeIf(millis -> millis == 0);
    if (!rounded.equals(stored.absentMillis())) {
      stored = new Stored(rounded);
      try {
        ChecksummedJson.write(file, stored);
      } catch (IOException e) {
        LOG.debug("Cannot write {}", file, e);
      }
    }
  }
}
