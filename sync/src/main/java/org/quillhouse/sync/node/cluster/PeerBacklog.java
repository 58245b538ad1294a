package org.quillhouse.sync.node.cluster;

import org.quillhouse.sync.protocol.ClusterReply.Heartbeat;

/// Which of two nodes is behind: this one, or one peer.
///
/// A node with more work than it can do leaves its peers' replies in their sockets. Heartbeats then
/// still come in step, and only their age shows that every vote is seconds old. A late answer alone
/// does not say which end is slow, so each heartbeat has the time at which it was sent, and how far
/// behind its sender is. This affects only patience, never an answer. For the node's thread.
final class PeerBacklog {
  /// A healthy node's replies never wait so long, even under a full load.
  private static final int BEHIND_FROM_MILLIS = 1_000;

  /// What a pause has left is read sooner than this.
  private static final int STANDING_MILLIS = 500;

  /// A wait is remembered for this long, unless a longer one comes.
  private static final int MEMORY_MILLIS = 3_000;

  /// When all nodes fall behind together, each hears late of the others. This covers that.
  private static final int TIMES_THEIRS = 2;

  private static final int MOST_PATIENCE_MILLIS = 2_000;
  private static final long NEVER = Long.MAX_VALUE;

  /// This node's clock less the peer's, when a heartbeat does not wait.
  private long offsetMillis = NEVER;

  private long worstMillis;
  private long worstAtMillis;
  private long behindSinceMillis = NEVER;
  private boolean isBehind;
  private int theirsMillis;
  private int patienceMillis;

  /// @param roundTripMillis since the ping that it answers. No wait is longer, so prompt answers
  ///   keep the clocks' offset right.
  void onHeartbeat(Heartbeat heartbeat, long nowMillis, long roundTripMillis) {
    long aheadMillis = nowMillis - heartbeat.sentAtMillis();
    long onItsWayMillis =
        offsetMillis == NEVER ? 0 : Math.clamp(aheadMillis - offsetMillis, 0, roundTripMillis);
    offsetMillis = aheadMillis - onItsWayMillis;
    // Or a slow node's long turns would make its peers seem behind too, and so excuse it.
    long waitedMillis = Math.max(0, onItsWayMillis - heartbeat.turnMillis());
    if (waitedMillis >= worstMillis(nowMillis)) {
      worstMillis = waitedMillis;
      worstAtMillis = nowMillis;
    }
    theirsMillis = heartbeat.behindMillis();
    long excuseMillis = (long) TIMES_THEIRS * theirsMillis;
    boolean isLate = waitedMillis > BEHIND_FROM_MILLIS + excuseMillis;
    behindSinceMillis = isLate ? Math.min(behindSinceMillis, nowMillis) : NEVER;
    isBehind = isLate && nowMillis - behindSinceMillis >= STANDING_MILLIS;
    patienceMillis =
        heartbeat.isOverloaded() ? Math.clamp(excuseMillis, 0, MOST_PATIENCE_MILLIS) : 0;
  }

  /// The longest that the peer's replies have lately waited for this node.
  long worstMillis(long nowMillis) {
    return nowMillis - worstAtMillis < MEMORY_MILLIS ? worstMillis : 0;
  }

  /// Whether this node is far behind with the peer's replies, and the peer is not behind itself.
  boolean isThisNodeBehind() {
    return isBehind;
  }

  /// Whether the peer is far behind with its own replies, where this node is `oursMillis` behind.
  boolean isPeerBehind(long oursMillis) {
    return theirsMillis > Math.max(BEHIND_FROM_MILLIS, TIMES_THEIRS * oursMillis);
  }

  /// How much longer the peer may be silent, since it last said that it is overloaded and behind.
  int patienceMillis() {
    return patienceMillis;
  }
}
