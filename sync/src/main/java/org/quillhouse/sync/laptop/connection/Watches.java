package org.quillhouse.sync.laptop.connection;

import static org.quillhouse.sync.laptop.connection.NodeConnection.NEVER;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.Protocol;

/// The [StandbyWatch] of each story on the current connection, and what they show together.
final class Watches {
  /// A laptop with more stories than this watches only those that are overdue.
  private static final int MAX_WATCHED_STORIES = 16;

  private final Clock clock;
  private final Deadlines deadlines;
  private final Map<NodeConnection.Stream, StandbyWatch> watches = new LinkedHashMap<>(2);
  private long savedAtMillis = Long.MIN_VALUE;
  private long streamedAtMillis = Long.MIN_VALUE;
  private boolean isLate;

  Watches(Clock clock, Deadlines deadlines) {
    this.clock = clock;
    this.deadlines = deadlines;
  }

  /// Whether any story's next keys should go to the standby at once.
  boolean isLate() {
    return isLate;
  }

  /// Whether the standby has acknowledged keys since then.
  boolean hasSavedSince(long millis) {
    return savedAtMillis >= millis;
  }

  void onSaved() {
    savedAtMillis = clock.nowMillis();
  }

  /// Whether the standby has sent edits since then.
  boolean hasStreamedSince(long millis) {
    return streamedAtMillis >= millis;
  }

  void onStreamed() {
    streamedAtMillis = clock.nowMillis();
  }

  void end(NodeConnection.Stream stream) {
    StandbyWatch watch = watches.remove(stream);
    if (watch != null) {
      watch.end();
    }
  }

  /// Opens the watches that are due, and has each do its work. Returns when to do so again.
  ///
  /// @param isStaying false for a standby that is about to be replaced, and need not load a story
  long review(NodeConnection current, NodeConnection standby, boolean isStaying) {
    long now = clock.nowMillis();
    boolean watchAll = isStaying && current.streams().size() <= MAX_WATCHED_STORIES;
    long nextAt = NEVER;
    isLate = current.isClosed();
    // A download excuses a late answer, so that a slow line is spared a second stream. That is no
    // reason once the standby is sending one.
    boolean isStoodIn = hasStreamedSince(now - Protocol.STAND_IN_MILLIS);
    for (NodeConnection.Stream stream : current.streams()) {
      long waitingSince = stream.waitingSinceMillis();
      long since = isStoodIn ? waitingSince : current.afterDownload(waitingSince);
      StandbyWatch watch = watches.get(stream);
      if (watch == null || !watch.isGoodFor(standby)) {
        end(stream);
        if (now < deadlines.overdueAtMillis(current, since) && !(watchAll && stream.isLive())) {
          continue;
        }
        watch = new StandbyWatch(clock, current, standby, stream);
        watches.put(stream, watch);
      }
      long lateAt = deadlines.lateAtMillis(current, since);
      isLate |= now >= lateAt;
      nextAt = Math.min(nextAt, Math.min(watch.hedge(lateAt), watch.askForExpectedEdit()));
    }
    return nextAt;
  }

  /// Since when the standby has suspected the current node, which has been silent since; or
  /// `NEVER`.
  long suspectedAtMillis() {
    long at = NEVER;
    for (StandbyWatch watch : watches.values()) {
      at = Math.min(at, watch.suspectedAtMillis());
    }
    return at;
  }

  /// Since when the laptop has needed more than `standby` can give by standing in, or `NEVER`.
  long unservedSinceMillis(NodeConnection current, @Nullable NodeConnection standby) {
    if (standby == null || !deadlines.isAlive(standby) || current.streams().isEmpty()) {
      return current.heardAtMillis();
    }
    long since = NEVER;
    for (NodeConnection.Stream stream : current.streams()) {
      StandbyWatch watch = watches.get(stream);
      if (watch == null || !watch.isGoodFor(standby)) {
        since = Math.min(since, current.heardAtMillis());
      } else {
        since = Math.min(since, watch.unservedSinceMillis());
      }
    }
    return since;
  }

  void insist() {
    watches.values().forEach(StandbyWatch::insist);
  }
}
