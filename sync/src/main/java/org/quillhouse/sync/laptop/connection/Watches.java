package org.quillhouse.sync.laptop.connection;

import static org.quillhouse.sync.laptop.connection.NodeConnection.NEVER;

import java.util.LinkedHashMap;
import java.util.Map;
import org.quillhouse.sync.Clock;

/// The [StandbyWatch] of each story on the current connection, and what they show together.
final class Watches {
  /// A laptop with more stories than this watches only those that are overdue.
  private static final int MAX_WATCHED_STORIES = 16;

  private final Clock clock;
  private final Deadlines deadlines;
  private final HedgeBudget budget = new HedgeBudget();
  private final Map<NodeConnection.Stream, StandbyWatch> watches = new LinkedHashMap<>(2);

  Watches(Clock clock, Deadlines deadlines) {
    this.clock = clock;
    this.deadlines = deadlines;
  }

  void onAcknowledged() {
    budget.onAcknowledged();
  }

  void end(NodeConnection.Stream stream) {
    StandbyWatch watch = watches.remove(stream);
    if (watch != null) {
      watch.end();
    }
  }

  /// Opens the watches that are due and hedges late keys. Returns when to do so again.
  ///
  /// @param isStaying false for a standby that is about to be replaced, and need not load a story
  long review(NodeConnection current, NodeConnection standby, boolean isStaying) {
    long now = clock.nowMillis();
    boolean watchAll = isStaying && current.streams().size() <= MAX_WATCHED_STORIES;
    long nextAt = NEVER;
    for (NodeConnection.Stream stream : current.streams()) {
      long since = current.afterDownload(stream.waitingSinceMillis());
      boolean isOverdue = now >= deadlines.overdueAtMillis(current, since);
      StandbyWatch watch = watches.get(stream);
      if (watch == null || !watch.isGoodFor(standby)) {
        end(stream);
        if (!isOverdue && !(watchAll && stream.isLive())) {
          continue;
        }
        watch = new StandbyWatch(clock, current, standby, stream, budget);
        watches.put(stream, watch);
      }
      long hedgeAt = Math.max(deadlines.lateAtMillis(current, since), watch.mayHedgeAtMillis());
      long insistAt = deadlines.overdueAtMillis(current, deadlines.lateAtMillis(current, since));
      if (now >= hedgeAt) {
        watch.hedge(now >= insistAt);
      }
      nextAt = Math.min(nextAt, now < hedgeAt ? hedgeAt : now < insistAt ? insistAt : NEVER);
      // One timeout is for the edit, and one for the ping that follows.
      long pingAt =
          deadlines.overdueAtMillis(current, current.afterDownload(watch.expectingSinceMillis()));
      long askAt = deadlines.overdueAtMillis(current, pingAt);
      if (now >= askAt) {
        watch.insist();
      } else {
        nextAt = Math.min(nextAt, askAt);
      }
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

  /// Since when any story has needed more than `standby` can give by standing in, or `NEVER`.
  long unservedSinceMillis(NodeConnection current, NodeConnection standby) {
    long since = NEVER;
    for (NodeConnection.Stream stream : current.streams()) {
      StandbyWatch watch = watches.get(stream);
      since =
          Math.min(
              since,
              watch != null && watch.isGoodFor(standby)
                  ? watch.unservedSinceMillis()
                  : current.heardAtMillis());
    }
    return since;
  }

  void insist() {
    watches.values().forEach(StandbyWatch::insist);
  }
}
