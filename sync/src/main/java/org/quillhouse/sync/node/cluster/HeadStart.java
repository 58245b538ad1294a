package org.quillhouse.sync.node.cluster;

import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.JointStart;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.protocol.ClusterReply;

/// The time in which a node that has just started catches up undisturbed (R12). Its peers open no
/// story on it that they can do without, so it fetches what it missed as bytes.
///
/// Catching up is a chain of some thirty steps, each of which waits for a turn of this node. A
/// thousand opens would make those turns half a second long, and could not be answered before the
/// chain had ended. It affects speed, and never an answer. For the node's thread.
public final class HeadStart {
  /// It ends once no further shard has come into sync for this long.
  private static final int STALLED_MILLIS = 1_000;

  /// Or this long after the first did. A long refill then brings the stories in use first.
  private static final int AFTER_THE_FIRST_MILLIS = 3_000;

  private final Clock clock;
  private final JointStart jointStart;
  private final Cluster cluster;
  private boolean isOn = true;
  private boolean isLagging;
  private long latestEndMillis;
  private long stalledAtMillis = Long.MAX_VALUE;
  private int mostInSync;

  HeadStart(NodeContext context, Cluster cluster) {
    clock = context.clock();
    jointStart = context.jointStart();
    this.cluster = cluster;
    latestEndMillis = clock.nowMillis() + JointStart.LONGEST_MILLIS;
  }

  public boolean isOn() {
    return isOn;
  }

  /// Whether it is on, though most other nodes serve already.
  public boolean isLagging() {
    return isLagging;
  }

  /// Call it after the [ShardTable]'s tick.
  public void tick() {
    if (!isOn) {
      return;
    }
    long now = clock.nowMillis();
    int behind = cluster.shards().catchingUp().size();
    int inSync = cluster.shards().own().size() - behind;
    if (inSync > mostInSync) {
      mostInSync = inSync;
      stalledAtMillis = now + STALLED_MILLIS;
      latestEndMillis = Math.min(latestEndMillis, now + AFTER_THE_FIRST_MILLIS);
    }
    if (behind == 0 || now >= Math.min(stalledAtMillis, latestEndMillis)) {
      isOn = false;
      jointStart.onHeadStartOver();
      cluster.owner().tellNodes(_ -> true, new ClusterReply.HeadStart(false));
    }
    isLagging = isOn && cluster.peers().areMostPastTheirHeadStart();
  }
}
