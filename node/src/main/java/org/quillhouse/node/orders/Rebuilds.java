package org.quillhouse.node.orders;

import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.peer.GossipMap;

/// The times at which `cluster recover` has rebuilt shards. Nothing else takes saved edits away, so
/// whatever a node remembers of other nodes' stories holds only until the next of these.
///
/// A home records a rebuild in the [GossipMap] before it begins. So every node, even one that was
/// cut off throughout, hears of it before that home's first report.
///
/// A disk that was away at a rebuild may bring back sign-offs that were given up, to places in the
/// feed that cursors have passed. Its node notices that as it hears of the rebuild, and records its
/// *absence*. It begins one rebuild of its own then, and another when the cluster has what the disk
/// brought. Those two give nothing up, so holds and kills go on meanwhile. Any thread may call
/// this.
public record Rebuilds(AdminWriteQuorum quorum, String self, InstantSource clock) {
  /// Comes before every rebuild.
  public static final long NONE = 0;

  /// A rebuild that may have given up saved edits, and when it began. The restore that made this
  /// cluster is one too, with the number [#NONE].
  public record Loss(long rebuild, Instant at) {
    public static final Loss NEVER = new Loss(NONE, Instant.MIN);
  }

  private static final String LATEST = "rebuilt";
  private static final String FEED_REPAIRED = "feed-repaired";
  private static final String FEED_CHANGED = "feed-changed/";

  /// The latest rebuild that may have given something up.
  private static final String LATEST_LOSS = "given-up";

  /// With the time at which a node began a rebuild, and its name. The value is the shards that it
  /// rebuilt, as a [BitSet] in base64.
  private static final String SHARDS = "rebuilt-shards/";

  /// With a node's name, and a number no later than the first rebuild that its disk missed.
  private static final String ABSENCE = "absence/";

  /// With the id of a story that a repair could not load. The value is [#SETTLED], or [#OPEN] and
  /// the name of the node that is to try again.
  private static final String LEFT_OUT = "left-out/";

  /// With a node's name. The value is when an operator vouched for its disk, which was old.
  private static final String TRUSTED = "trusted/";

  /// The value is when this cluster was restored from a backup.
  private static final String RESTORED = "restored";

  private static final String OPEN = "open";
  private static final String SETTLED = "settled";

  /// The order with which a restored cluster starts.
  public static Map<String, GossipMap.Entry> restoredAt(Instant time) {
    return Map.of(RESTORED, new GossipMap.Entry(time.getEpochSecond(), time.toString()));
  }

  /// The order with which a restored cluster has `node` repair the wire before anybody uses it.
  public static Map<String, GossipMap.Entry> repairFirst(Instant time, String node) {
    return Map.of(LATEST, new GossipMap.Entry(time.getEpochSecond(), node));
  }

  /// Returns once nodes in two racks know that this one is about to rebuild shards.
  ///
  /// @param givenUp former homes that it goes on without, though they may hear of it
  public void begin(Set<Integer> shards, List<String> givenUp)
      throws InterruptedException, CoreBusyException {
    long number = nextNumber();
    var bits = new BitSet();
    shards.forEach(bits::set);
    var rebuilt =
        new GossipMap.Entry(number, Base64.getEncoder().encodeToString(bits.toByteArray()));
    // Apart and first, so that only a disk which is away hears of the loss before the rebuild.
    quorum.spread(
        Map.of(
            LATEST,
            new GossipMap.Entry(number, self),
            SHARDS + clock.instant() + "/" + self,
            rebuilt));
    var loss = new HashMap<>(Map.of(LATEST_LOSS, new GossipMap.Entry(number, "")));
    givenUp.forEach(
        node -> loss.put(ABSENCE + node + "/" + number, new GossipMap.Entry(number, OPEN)));
    quorum.save(loss);
  }

  /// Has the wire repaired, since this node has served from an old disk since `trustedAt`.
  public void beginAfterWrongTrust(Instant trustedAt)
      throws InterruptedException, CoreBusyException {
    quorum.spread(rebuildFor(List.of(TRUSTED + self), trustedAt.toString(), nextNumber()));
  }

  /// Since when the feed may have run on disks that were old, or [Instant#MAX]. Only rebuilds that
  /// are still to be repaired count.
  public Instant firstTrustInDoubt() {
    return quorum.orders().under(TRUSTED).values().stream()
        .filter(it -> !isFeedRepairedAfter(it.epochSeconds()))
        .map(it -> Instant.parse(it.value()))
        .min(Instant::compareTo)
        .orElse(Instant.MAX);
  }

  /// Whether a rebuild that is still to be repaired has gone on without `node`.
  public boolean hasGivenUp(String node) {
    return quorum.orders().under(ABSENCE + node + "/").values().stream()
        .anyMatch(it -> !isFeedRepairedAfter(it.epochSeconds()));
  }

  /// Adds to another node's map, if that shows that this disk has missed a rebuild.
  ///
  /// @param hasStories whether this disk has anything that it could bring back
  public Map<String, GossipMap.Entry> noticeAbsence(
      Map<String, GossipMap.Entry> news, BooleanSupplier hasStories) {
    var absences = new ArrayList<String>();
    news.forEach((key, entry) -> {
      if (key.startsWith(ownAbsences())
          && entry.value().equals(OPEN)
          && entry.epochSeconds() > numberAt(key)) {
        absences.add(key);
      }
    });
    if (numberIn(news.get(LATEST_LOSS)) > latest() && hasStories.getAsBoolean()) {
      absences.add(ownAbsences() + (latest() + 1));
    }
    if (absences.isEmpty()) {
      return news;
    }
    var amended = new HashMap<>(news);
    long number = numberAfter(Math.max(latest(), numberIn(news.get(LATEST))));
    amended.putAll(rebuildFor(absences, OPEN, number));
    return amended;
  }

  /// At a start, records an absence if the store has missed a rebuild that the orders know of.
  ///
  /// @param lastOfStore the latest rebuild that the store was in use for
  public void noticeOldStore(long lastOfStore, BooleanSupplier hasStories) {
    if (numberAt(LATEST_LOSS) > lastOfStore && hasStories.getAsBoolean()) {
      List<String> absence = List.of(ownAbsences() + (lastOfStore + 1));
      quorum.orders().add(rebuildFor(absence, OPEN, numberAfter(latest())));
    }
  }

  /// This node's absences that are still to be settled.
  public List<String> openAbsences() {
    return quorum.orders().under(ownAbsences()).entrySet().stream()
        .filter(it -> it.getValue().value().equals(OPEN))
        .map(it -> ownAbsences() + it.getKey())
        .toList();
  }

  /// Has the wire repaired again. Call it once every read finds what this disk has brought.
  public void settle(List<String> absences) throws InterruptedException, CoreBusyException {
    quorum.spread(rebuildFor(absences, SETTLED, nextNumber()));
  }

  private Map<String, GossipMap.Entry> rebuildFor(List<String> keys, String value, long number) {
    var entries = new HashMap<>(Map.of(LATEST, new GossipMap.Entry(number, self)));
    keys.forEach(key -> entries.put(key, new GossipMap.Entry(number, value)));
    return entries;
  }

  private String ownAbsences() {
    return ABSENCE + self + "/";
  }

  private long nextNumber() throws InterruptedException, CoreBusyException {
    // An empty disk may not have heard of the last rebuild, whose number this one's must exceed.
    quorum.spread(Map.of());
    return numberAfter(latest());
  }

  private long numberAfter(long rebuild) {
    return Math.max(clock.instant().getEpochSecond(), rebuild + 1);
  }

  /// The number of the latest rebuild. Numbers rise, and are about the time in seconds.
  public long latest() {
    return numberAt(LATEST);
  }

  /// The latest rebuild that may have given up some of this shard's saved edits.
  public Loss lastLossIn(int shard) {
    return lastLossWhere(shards -> shards.get(shard));
  }

  /// The same for any shard.
  public Loss lastLoss() {
    return lastLossWhere(_ -> true);
  }

  /// The number of the latest such rebuild, for each shard that has had one.
  public Map<Integer, Long> lastByShard() {
    var numbers = new HashMap<Integer, Long>();
    for (GossipMap.Entry rebuilt : quorum.orders().under(SHARDS).values()) {
      BitSet.valueOf(Base64.getDecoder().decode(rebuilt.value())).stream()
          .forEach(shard -> numbers.merge(shard, rebuilt.epochSeconds(), Math::max));
    }
    return numbers;
  }

  private Loss lastLossWhere(Predicate<BitSet> isWanted) {
    return quorum.orders().under(SHARDS).entrySet().stream()
        .filter(
            it -> isWanted.test(BitSet.valueOf(Base64.getDecoder().decode(it.getValue().value()))))
        .map(it ->
            new Loss(it.getValue().epochSeconds(), Instant.parse(it.getKey().split("/", -1)[0])))
        .max(Comparator.comparingLong(Loss::rebuild))
        .or(() ->
            Optional.ofNullable(quorum.orders().get(RESTORED))
                .map(it -> new Loss(NONE, Instant.parse(it.value()))))
        .orElse(Loss.NEVER);
  }

  /// The node that began the latest rebuild, or this one if there has been none.
  public String begunBy() {
    GossipMap.Entry latest = quorum.orders().get(LATEST);
    return latest == null ? self : latest.value();
  }

  public boolean isFeedRepairedAfter(long rebuild) {
    return lastRepaired() >= rebuild;
  }

  /// The latest rebuild after which the feed has been repaired.
  public long lastRepaired() {
    return numberAt(FEED_REPAIRED);
  }

  public boolean isRepairPending() {
    return !isFeedRepairedAfter(latest());
  }

  /// Throws a 503 unless the wire still has all that it had when it was repaired after `repaired`.
  /// Returned disks may have added to it.
  public void checkNothingLostSince(long repaired) {
    boolean isLost =
        latest() > repaired
            && (repaired == NONE
                || Stream.of(SHARDS, TRUSTED)
                    .flatMap(it -> quorum.orders().under(it).values().stream())
                    .anyMatch(it -> it.epochSeconds() > repaired));
    if (isLost) {
      throw underRepair();
    }
  }

  /// Throws a 503 unless `rebuild` is still the latest, and the feed has been repaired since.
  public void checkRepairedAfter(long rebuild) {
    if (rebuild != latest() || !isFeedRepairedAfter(rebuild)) {
      throw underRepair();
    }
  }

  private static HttpProblem underRepair() {
    return HttpProblem.notNow(
        "Shards have been rebuilt, and the sign-offs are being checked against each other."
            + " That needs two homes of every shard.");
  }

  /// @param leftOut the internal stories that stay closed
  public void noteFeedRepairedAfter(long rebuild, Set<String> leftOut)
      throws InterruptedException, CoreBusyException {
    if (!leftOut.isEmpty()) {
      var entries = new HashMap<String, GossipMap.Entry>();
      leftOut.forEach(it -> entries.put(LEFT_OUT + it, new GossipMap.Entry(rebuild, OPEN + self)));
      quorum.spread(entries);
    }
    quorum.save(Map.of(FEED_REPAIRED, new GossipMap.Entry(rebuild, "")));
  }

  /// The stories that a repair has left out, each with the node that did.
  public Map<String, String> leftOut() {
    var nodes = new TreeMap<String, String>();
    quorum
        .orders()
        .under(LEFT_OUT)
        .forEach((story, entry) -> {
          if (entry.value().startsWith(OPEN)) {
            nodes.put(story, entry.value().substring(OPEN.length()));
          }
        });
    return nodes;
  }

  public boolean isLeftOut(String story) {
    GossipMap.Entry entry = quorum.orders().get(LEFT_OUT + story);
    return entry != null && entry.value().startsWith(OPEN);
  }

  public void noteStoryRepairedAfter(long rebuild, String story)
      throws InterruptedException, CoreBusyException {
    quorum.spread(Map.of(LEFT_OUT + story, new GossipMap.Entry(rebuild, SETTLED)));
  }

  /// Records that `rebuild` may have changed the feed from `volume` on. Each attempt at a repair
  /// does so before it writes, and has a key of its own, since later attempts find less damage.
  public void noteFeedChanged(long rebuild, int volume)
      throws InterruptedException, CoreBusyException {
    var entry = new GossipMap.Entry(rebuild, Integer.toString(volume));
    quorum.save(Map.of(FEED_CHANGED + rebuild + "/" + volume, entry));
  }

  /// The first volume of the feed that any rebuild after this one may have changed. A disk that has
  /// come back since may have changed whatever the rebuilds that it missed did.
  public int firstVolumeChangedAfter(long rebuild) {
    long first =
        quorum.orders().under(ABSENCE).entrySet().stream()
            .filter(it -> it.getValue().epochSeconds() > rebuild)
            .mapToLong(it -> Long.parseLong(it.getKey().substring(it.getKey().indexOf('/') + 1)))
            .reduce(rebuild + 1, Math::min);
    return quorum.orders().under(FEED_CHANGED).values().stream()
        .filter(it -> it.epochSeconds() >= first)
        .mapToInt(it -> Integer.parseInt(it.value()))
        .min()
        .orElse(0);
  }

  private long numberAt(String key) {
    return numberIn(quorum.orders().get(key));
  }

  private static long numberIn(GossipMap.@Nullable Entry entry) {
    return entry == null ? NONE : entry.epochSeconds();
  }
}
