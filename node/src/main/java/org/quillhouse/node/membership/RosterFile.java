package org.quillhouse.node.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.quillhouse.node.config.ChecksummedJson;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SetupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// This node's copy of the roster, in memory and in `roster.json`. Every node has one, so a file
/// that cannot be read or written, or fails its checksum, is worth a warning and no more. Any
/// thread may read it; merging waits for the disk, so the node's own thread must not.
final class RosterFile {
  private static final Logger LOG = LoggerFactory.getLogger(RosterFile.class);

  /// How long a command that was killed holds up the next.
  static final long RESERVATION_MILLIS = 60_000;

  private final Path file;
  private volatile Roster roster;
  private Roster reserved = new Roster(List.of());
  private long reservedMillis;

  RosterFile(NodeConfig config) {
    file = config.data().resolve("roster.json");
    Roster known = Roster.of(config);
    if (Files.exists(file)) {
      try {
        known = known.merge(ChecksummedJson.read(file, Roster.class));
      } catch (SetupException e) {
        LOG.warn("{}; the other nodes have copies", e.getMessage());
      }
    }
    roster = known;
  }

  Roster get() {
    return roster;
  }

  /// Promises to reserve no roster that lacks `decided`, for long enough that its command can hand
  /// it out. Refuses if whoever decided on it did not know all that this node knows or has
  /// promised.
  synchronized boolean reserve(Roster decided, long nowMillis) {
    boolean isTaken =
        nowMillis - reservedMillis < RESERVATION_MILLIS && !decided.includes(reserved);
    if (isTaken || !decided.includes(roster)) {
      return false;
    }
    reserved = decided;
    reservedMillis = nowMillis;
    return true;
  }

  synchronized Roster merge(Roster other) {
    Roster merged = roster.merge(other);
    if (!merged.equals(roster)) {
      try {
        ChecksummedJson.write(file, merged);
      } catch (IOException e) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
      roster = merged;
    }
    return merged;
  }
}
