package org.quillhouse.sync.node.cluster;

import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.ClockPair;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.protocol.ClockReading;

/// Detects that this machine may have been reverted with its memory (R16). Its own clock then lacks
/// the time between the snapshot and the revert, and any peer's clocks have it. That peer need not
/// have heard of what the machine did in that time.
///
/// A machine that was suspended looks the same. A process that was paused does not, and nor does a
/// late message, a clock that was set, or a peer that is on another machine by now. For the node's
/// thread.
public final class RevertDetector {
  private static final System.Logger LOG = System.getLogger(RevertDetector.class.getName());

  private static final int MISSED_MILLIS = 1_000;

  /// Two clocks may drift apart by one part in this many, since nothing corrects their frequency.
  private static final int DRIFT = 1_000;

  /// The pairs are on disk, since the snapshot may be from a time when the node was not running.
  private static final int STORE_EVERY_MILLIS = 600_000;

  private final NodeContext context;
  private final GroupCommit commit;
  private final Runnable onMayBeReverted;
  private final Map<String, ClockPair> latest = new HashMap<>();
  private final Map<String, ClockPair> stored = new TreeMap<>();
  private boolean isOn;

  RevertDetector(NodeContext context, GroupCommit commit, Runnable onMayBeReverted) {
    this.context = context;
    this.commit = commit;
    this.onMayBeReverted = onMayBeReverted;
  }

  /// @param isOn false if the operator has said that no snapshot is ever restored
  public void restore(NodeMetadata metadata, boolean isOn) {
    this.isOn = isOn;
    stored.putAll(metadata.peerClocks());
    latest.putAll(stored);
    if (!isOn || metadata.copiedFolder() || metadata.unverifiedFolder()) {
      // They may be from another boot, or another machine.
      forget();
    }
  }

  /// Call it before anything else that `peer` says on a new connection.
  public void check(String peer, ClockReading theirs) {
    ClockPair before = latest.get(peer);
    if (before == null || before.theirs().boot() != theirs.boot()) {
      return;
    }
    var now = new ClockPair(context.clock().machineMillis(), theirs);
    long missedMillis = missedMillis(before, now);
    if (missedMillis > MISSED_MILLIS + Math.abs(now.ownMillis() - before.ownMillis()) / DRIFT) {
      LOG.log(
          Level.WARNING,
          "By the clocks of {0}, this machine has missed {1} ms. It may be a snapshot, so it must"
              + " catch up with both other homes of each shard",
          peer,
          missedMillis);
      forget();
      onMayBeReverted.run();
    }
  }

  /// `peer` read its clocks after a ping that was sent at `pingedMillis`. Going by when the ping
  /// left, and in [#check] by when the answer came, means that no delay can pass for missed time.
  void note(String peer, ClockReading theirs, long pingedMillis) {
    if (!isOn) {
      return;
    }
    // In this order, a pause between the two readings can only make the ping seem earlier.
    long machineMillis = context.clock().machineMillis();
    var pair = new ClockPair(machineMillis - (context.clock().nowMillis() - pingedMillis), theirs);
    latest.put(peer, pair);
    ClockPair onDisk = stored.get(peer);
    if (onDisk == null
        || onDisk.theirs().boot() != theirs.boot()
        || pair.ownMillis() - onDisk.ownMillis() > STORE_EVERY_MILLIS
        || Math.abs(missedMillis(onDisk, pair)) > MISSED_MILLIS / 2) {
      stored.put(peer, pair);
      commit.add(DiskLayout.peerClocks(peer, pair));
    }
  }

  private static long missedMillis(ClockPair before, ClockPair now) {
    return now.theirs().leastMillisSince(before.theirs()) - (now.ownMillis() - before.ownMillis());
  }

  private void forget() {
    for (String peer : stored.keySet()) {
      commit.add(new Disk.Delete(DiskLayout.fact(Fact.PEER_CLOCKS, peer)));
    }
    stored.clear();
    latest.clear();
  }
}
