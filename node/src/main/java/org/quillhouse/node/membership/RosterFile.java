package org.quillhouse.node.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.quillhouse.node.config.ChecksummedJson;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SetupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// This node's copy of the roster, in memory and in `roster.json`. Every node has one, so a file
/// that cannot be read or written, or fails its checksum, is worth a warning and no more. A
/// reservation is this node's alone, so none is granted unless it is saved. Any thread may read it;
/// merging and reserving wait for the disk, so the node's own thread must not.
final class RosterFile {
  private static final Logger LOG = LoggerFactory.getLogger(RosterFile.class);

  /// How long a command that was killed holds up the next. It is over twice the 25 s within which a
  /// command's change is taken or never, so the next one cannot get through on an earlier look.
  static final long RESERVATION_MILLIS = 60_000;

  private final Path file;
  private final Path reservationFile;
  private volatile Roster roster;
  private Roster reserved;
  private volatile Roster everReserved;

  /// For reservations from before this start, it is empty until [#onStart].
  private OptionalLong reservedMillis = OptionalLong.empty();

  RosterFile(NodeConfig config) {
    file = config.data().resolve("roster.json");
    reservationFile = config.data().resolve("reserved-roster.json");
    roster = Roster.of(config).merge(read(file));
    reserved = read(reservationFile);
    everReserved = reserved;
  }

  /// Dates the reservations on the disk, which are all older than this. A command asks one node
  /// after another, so it would wait a minute for each if their time began only then.
  synchronized void onStart(long nowMillis) {
    reservedMillis = OptionalLong.of(nowMillis);
  }

  Roster get() {
    return roster;
  }

  /// All reservations, merged. Any of them may have been handed out to nodes that this one has not
  /// heard from since.
  Roster everReserved() {
    return everReserved;
  }

  /// Promises to reserve no roster that lacks `decided`, for long enough that its command can hand
  /// it out. Refuses if whoever decided on it did not know all that this node knows or has
  /// promised, or if the promise cannot be saved.
  synchronized boolean reserve(Roster decided, long nowMillis) {
    long sinceMillis = reservedMillis.orElse(nowMillis);
    reservedMillis = OptionalLong.of(sinceMillis);
    boolean isTaken = nowMillis - sinceMillis < RESERVATION_MILLIS && !decided.includes(reserved);
    Roster all = everReserved.merge(decided);
    if (isTaken || !decided.includes(roster) || !write(reservationFile, all)) {
      return false;
    }
    everReserved = all;
    reserved = decided;
    reservedMillis = OptionalLong.of(nowMillis);
    return true;
  }

  /// Asks under the lock, so that no reservation is granted between the answer and the change.
  synchronized boolean mergeIf(Roster other, BooleanSupplier isAwaited) {
    boolean isInTime = isAwaited.getAsBoolean();
    if (isInTime) {
      merge(other);
    }
    return isInTime;
  }

  synchronized Roster merge(Roster other) {
    Roster merged = roster.merge(other);
    if (!merged.equals(roster)) {
      write(file, merged);
      roster = merged;
    }
    return merged;
  }

  private static Roster read(Path file) {
    if (Files.exists(file)) {
      try {
        return ChecksummedJson.read(file, Roster.class);
      } catch (SetupException e) {
        LOG.warn("{}; the other nodes have copies", e.getMessage());
      }
    }
    return new Roster(List.of());
  }

  /// Returns whether it is saved.
  private static boolean write(Path file, Roster roster) {
    try {
      ChecksummedJson.write(file, roster);
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
      return false;
    }
  }
}
