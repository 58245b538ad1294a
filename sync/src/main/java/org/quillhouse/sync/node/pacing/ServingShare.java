package org.quillhouse.sync.node.pacing;

import org.quillhouse.sync.Shards;
import org.quillhouse.sync.protocol.ClusterReply.Load;

/// How much of its usual laptops a node wants, in sixteenths. It is a weight, as in a load
/// balancer, which the node sets for itself and tells its peers as part of its [Load].
///
/// **A node that alone is slow loses a sixteenth each second**, once it has shed load for three
/// seconds while other nodes had room. So neither a pause nor a cluster that is full moves anybody.
///
/// **It regains one after each five seconds in which it had room.** The share therefore stops
/// growing before the node has to shed again. If it must all the same, the five seconds double.
///
/// Every story needs some number of sixteenths, by its hash, so all nodes agree on whose laptops
/// go, and those stay together. A large audience needs all sixteen. For the node's thread.
public final class ServingShare {
  private static final int SHED_MILLIS = 3_000;

  private static final int FALL_MILLIS = 1_000;
  private static final int LEAST_RISE_MILLIS = 5_000;
  private static final int MOST_RISE_MILLIS = 80_000;

  private int sixteenths = Load.WHOLE;
  private boolean hasRisen;
  private long shedMillis;
  private long roomMillis;
  private long riseMillis = LEAST_RISE_MILLIS;

  /// Whether a node with this load wants the laptops of a story that has few.
  public static boolean includes(Load load, String story) {
    // The hash's other bits choose the shard and the order of its homes.
    return isWhole(load) || (Shards.hash(story) >>> 24) % Load.WHOLE < load.sixteenths();
  }

  /// Whether it wants those of every story, however many.
  public static boolean isWhole(Load load) {
    return load.sixteenths() >= Load.WHOLE;
  }

  int sixteenths() {
    return sixteenths;
  }

  /// @param elapsedMillis leaves out any pause of the process
  void tick(long elapsedMillis, boolean shedsAlone, boolean hasRoom) {
    roomMillis = hasRoom ? roomMillis + elapsedMillis : 0;
    if (shedsAlone) {
      shedMillis += elapsedMillis;
    } else if (hasRoom) {
      // Only then, because near the limit a gap comes and goes.
      shedMillis = Math.max(0, shedMillis - elapsedMillis);
    }
    if (shedMillis >= SHED_MILLIS) {
      shedMillis -= FALL_MILLIS;
      fall();
    } else if (roomMillis >= riseMillis && sixteenths < Load.WHOLE) {
      roomMillis = 0;
      sixteenths++;
      hasRisen = true;
    } else if (roomMillis >= Load.WHOLE * riseMillis) {
      riseMillis = LEAST_RISE_MILLIS;
      hasRisen = false;
    }
  }

  private void fall() {
    sixteenths = Math.max(0, sixteenths - 1);
    riseMillis = hasRisen ? Math.min(2 * riseMillis, MOST_RISE_MILLIS) : riseMillis;
    hasRisen = false;
  }
}
