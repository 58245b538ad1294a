package org.quillhouse.sync.node.pacing;

import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.protocol.ClusterReply.Load;

/// How much of its usual laptops a node wants, in sixteenths. It is a weight, as in a load
/// balancer, which the node sets for itself and tells its peers as part of its [Load].
///
/// **A slow node loses a sixteenth each second.** It is slow while its [ThreadLag] is over three
/// times that of the median other node, and from six times it loses two. When half of the nodes
/// have no room, none is slow.
///
/// **It regains one for each three seconds in which it is not slow.** That may be only because its
/// laptops have left. So if it has to fall again, the next rise takes 15 s more for each such
/// relapse, up to a minute, and each later one half as long as the last.
///
/// A node *has room* with at most twice that lag, no overload, and some of its thread's time to
/// spare. For the node's thread.
public final class ServingShare {
  private static final int SLOW_FROM_TIMES = 3;
  private static final int ROOM_UNTIL_TIMES = 2;
  private static final int ROOM_UNTIL_MILLIS = 100;
  private static final int ROOM_UNTIL_BUSY_PERCENT = 85;
  private static final int LEAST_RISE_SECONDS = 3;
  private static final int RELAPSE_SECONDS = 15;
  private static final int MOST_RISE_SECONDS = 60;

  /// By then the other nodes have said so, if they became slow at the same time.
  private static final int NEWS_SECONDS = 3;

  private final Clock clock;
  private final LoadShedder loadShedder;
  private final ThreadLag lag;
  private final RecentRate workMillis = new RecentRate(2_000);
  private Load load = Load.WELL;
  private int slowSeconds;
  private int wellSeconds;
  private int riseSeconds = LEAST_RISE_SECONDS;
  private long steadySeconds;
  private long relapses;
  private boolean hasRisen;

  ServingShare(Clock clock, LoadShedder loadShedder) {
    this.loadShedder = loadShedder;
    this.clock = clock;
    lag = new ThreadLag(clock);
  }

  /// Whether a node with this load wants the laptops of a story that has few. Every such story
  /// needs some number of sixteenths, so all nodes agree on whose laptops go, and those stay
  /// together.
  public static boolean includes(Load load, String story) {
    // The hash's other bits choose the shard and the order of its homes.
    return load.isWhole() || (Shards.hash(story) >>> 24) % Load.WHOLE < load.sixteenths();
  }

  public Load load() {
    return load;
  }

  void tick(long editsTotal, long busyMillisTotal) {
    lag.tick(editsTotal, Math.max(loadShedder.delayMillis(), loadShedder.longestGapMillis()));
    workMillis.sample(clock.nowMillis(), busyMillisTotal);
  }

  /// Called each second.
  ///
  /// @param othersLagMillis that of the median other node
  public void sweep(long othersLagMillis) {
    lag.endSecond();
    int lagMillis = Math.clamp(lag.usualMillis(), Load.LEAST_LAG_MILLIS, Integer.MAX_VALUE);
    long slowFromMillis = SLOW_FROM_TIMES * othersLagMillis;
    slowSeconds = lagMillis > slowFromMillis ? Math.min(slowSeconds + 1, NEWS_SECONDS) : 0;
    boolean isSlow = slowSeconds == NEWS_SECONDS && lag.lastSecondMillis() > slowFromMillis;
    boolean hasRoom =
        lagMillis <= Math.min(ROOM_UNTIL_TIMES * othersLagMillis, ROOM_UNTIL_MILLIS)
            && !loadShedder.isOverloaded()
            && workMillis.perSecond() / 10 < ROOM_UNTIL_BUSY_PERCENT;
    int sixteenths = load.sixteenths();
    wellSeconds += slowSeconds == 0 && lagMillis <= ROOM_UNTIL_MILLIS && !load.isWhole() ? 1 : 0;
    relapses = ++steadySeconds > 2 * MOST_RISE_SECONDS && load.isWhole() ? 0 : relapses;
    if (isSlow) {
      relapses += hasRisen && steadySeconds <= MOST_RISE_SECONDS ? 1 : 0;
      riseSeconds = Math.clamp(relapses * RELAPSE_SECONDS, LEAST_RISE_SECONDS, MOST_RISE_SECONDS);
      hasRisen = false;
      wellSeconds = 0;
      steadySeconds = 0;
      sixteenths = Math.max(0, sixteenths - (lagMillis > 2 * slowFromMillis ? 2 : 1));
    } else if (wellSeconds >= riseSeconds) {
      riseSeconds = Math.max(LEAST_RISE_SECONDS, riseSeconds / 2);
      hasRisen = true;
      wellSeconds = 0;
      steadySeconds = 0;
      sixteenths++;
    }
    load = new Load(lagMillis, sixteenths, hasRoom);
  }
}
