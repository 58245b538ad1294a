package org.quillhouse.node.http;

import java.time.InstantSource;
import java.util.Map;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.peer.GossipMap;

/// The times at which `cluster recover` has rebuilt shards. Nothing else takes saved edits away, so
/// whatever a node remembers of other nodes' stories holds only until the next of these.
///
/// A home records a rebuild in the [GossipMap] before it begins. So every node, even one that was
/// cut off throughout, hears of it before that home's first report. Any thread may call this.
public record Rebuilds(AdminWriteQuorum quorum, String self, InstantSource clock) {
  /// Comes before every rebuild.
  public static final long NONE = 0;

  private static final String LATEST = "rebuilt";
  private static final String FEED_REPAIRED = "feed-repaired";
  private static final String FEED_CHANGED = "feed-changed/";

  /// Returns once nodes in two racks know that this one is about to rebuild shards.
  public void begin() throws InterruptedException, CoreBusyException {
    // An empty disk may not have heard of the last rebuild, whose number this one's must exceed.
    quorum.save(Map.of());
    long number = Math.max(clock.instant().getEpochSecond(), latest() + 1);
    quorum.save(Map.of(LATEST, new GossipMap.Entry(number, self)));
  }

  /// The number of the latest rebuild. Numbers rise, and are about the time in seconds.
  public long latest() {
    return numberAt(LATEST);
  }

  /// The node that began the latest rebuild, or this one if there has been none.
  public String begunBy() {
    GossipMap.Entry latest = quorum.orders().get(LATEST);
    return latest == null ? self : latest.value();
  }

  public boolean isFeedRepairedAfter(long rebuild) {
    return numberAt(FEED_REPAIRED) >= rebuild;
  }

  /// Throws a 503 unless `rebuild` is still the latest, and the feed has been repaired since.
  public void checkRepairedAfter(long rebuild) {
    if (rebuild != latest() || !isFeedRepairedAfter(rebuild)) {
      throw HttpProblem.notNow(
          "Shards have been rebuilt, and the sign-offs are being checked against each other."
              + " That needs two homes of every shard.");
    }
  }

  public void noteFeedRepairedAfter(long rebuild) throws InterruptedException, CoreBusyException {
    quorum.save(Map.of(FEED_REPAIRED, new GossipMap.Entry(rebuild, "")));
  }

  /// Records that `rebuild` may have changed the feed from `volume` on. Each attempt at a repair
  /// does so before it writes, and has a key of its own, since later attempts find less damage.
  public void noteFeedChanged(long rebuild, int volume)
      throws InterruptedException, CoreBusyException {
    var entry = new GossipMap.Entry(rebuild, Integer.toString(volume));
    quorum.save(Map.of(FEED_CHANGED + rebuild + "/" + volume, entry));
  }

  /// The first volume of the feed that any rebuild after this one may have changed.
  public int firstVolumeChangedAfter(long rebuild) {
    return quorum.orders().under(FEED_CHANGED).values().stream()
        .filter(it -> it.epochSeconds() > rebuild)
        .mapToInt(it -> Integer.parseInt(it.value()))
        .min()
        .orElse(0);
  }

  private long numberAt(String key) {
    GossipMap.Entry entry = quorum.orders().get(key);
    return entry == null ? NONE : entry.epochSeconds();
  }
}
