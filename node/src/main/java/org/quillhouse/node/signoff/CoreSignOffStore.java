package org.quillhouse.node.signoff;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.CoreStatementStore;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.feed.FeedLanes;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.feature.ClusterView;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.SignOffNews;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.feature.WriteQuota;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.edit.Edit;

/// The stories as this node's core has them. For any thread but the core's.
///
/// @param probes for each shard, the id of a story in it that is never written
record CoreSignOffStore(
    CoreLoop core,
    ClusterView node,
    StatementLog log,
    SignOffNews news,
    WriteQuota quota,
    HeapBudget heapBudget,
    Rebuilds rebuilds,
    StalledHomes stalled,
    List<String> probes)
    implements SignOffStore {
  /// For a story's place in inventories and backups, and for a ledger's own statements.
  private static final long STORY_BYTES = 4 << 10;

  private static final int REACH_CHECK_MILLIS = 100;

  /// Starts the key of an order, which the lane's number ends.
  private static final String OPEN_LANE = "wire-lane/";

  CoreSignOffStore(
      CoreLoop core,
      ClusterView node,
      StatementLog log,
      SignOffNews news,
      WriteQuota quota,
      HeapBudget heapBudget,
      Rebuilds rebuilds) {
    this(
        core,
        node,
        log,
        news,
        quota,
        heapBudget,
        rebuilds,
        new StalledHomes(),
        probesFor(node.sharding()));
  }

  private static List<String> probesFor(Shards shards) {
    var byShard = new TreeMap<Integer, String>();
    for (int i = 0; byShard.size() < shards.count(); i++) {
      String probe = Names.INTERNAL + "probe." + i;
      byShard.putIfAbsent(shards.of(probe), probe);
    }
    return List.copyOf(byShard.values());
  }

  static Map<String, GossipMap.Entry> orderToOpen(int lane) {
    return Map.of(OPEN_LANE + lane, new GossipMap.Entry(1, ""));
  }

  @Override
  public void openLane(int number) throws InterruptedException, CoreBusyException {
    List<String> unaware = rebuilds.quorum().spreadInReach(orderToOpen(number));
    List<String> homes = core.ask(() -> node.placementOf(FeedLanes.anchorOf(number)).names());
    if (homes.stream().filter(unaware::contains).count() > 1) {
      throw HttpProblem.notNow("Two homes of a spare lane are out of reach.");
    }
  }

  @Override
  public List<String> emptyStoryOnEachSetOfHomes() throws InterruptedException, CoreBusyException {
    var byHomes = new LinkedHashMap<List<String>, String>();
    for (Placement placement : core.ask(() -> probes.stream().map(node::placementOf).toList())) {
      byHomes.putIfAbsent(placement.names(), probes.get(placement.shard()));
    }
    return List.copyOf(byHomes.values());
  }

  @Override
  public Set<Integer> openLanes() {
    return rebuilds.quorum().orders().under(OPEN_LANE).keySet().stream()
        .map(Integer::valueOf)
        .collect(Collectors.toSet());
  }

  @Override
  public boolean isInReach(String story) throws InterruptedException, CoreBusyException {
    return core.ask(() -> {
      Set<String> homes = Set.copyOf(node.placementOf(story).names());
      return node.isReady() && !stalled.contains(homes) && hasTwoHomesInReach(story);
    });
  }

  @Override
  public List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException {
    try {
      ReadResult<List<Edit.SignOff>> result =
          core.await(answer -> {
            var isAnswered = new AtomicBoolean();
            log.read(
                story,
                read -> {
                  isAnswered.set(true);
                  answer.accept(read);
                });
            if (hasTwoHomesInReach(story)) {
              whenHomesAreLost(story, isAnswered, () -> answer.accept(new ReadResult.NotNow<>()));
            }
          });
      return TextRenderer.contentOf(result).orElse(List.of());
    } catch (HttpProblem problem) {
      noteStall(story);
      throw problem;
    }
  }

  /// A read that was under way as its homes died must not keep a kill elsewhere from its poll.
  private void whenHomesAreLost(String story, AtomicBoolean isAnswered, Runnable giveUp) {
    core.schedule(
        REACH_CHECK_MILLIS,
        () -> {
          if (isAnswered.get()) {
            return;
          }
          if (hasTwoHomesInReach(story)) {
            whenHomesAreLost(story, isAnswered, giveUp);
          } else {
            giveUp.run();
          }
        });
  }

  private boolean hasTwoHomesInReach(String story) {
    return node.isReady()
        && node.placementOf(story).names().stream().filter(node::isReachable).count() >= 2;
  }

  /// It probes an empty story in the same shard, so one that is only too large to load delays no
  /// other.
  private void noteStall(String story) throws InterruptedException, CoreBusyException {
    String empty = probes.get(node.sharding().of(story));
    stalled.add(
        Set.copyOf(core.ask(() -> node.placementOf(story).names())),
        () -> statements().read(empty));
  }

  private StatementStore statements() {
    return new CoreStatementStore(core, log);
  }

  @Override
  public void enterAll(String story, List<String> statements)
      throws InterruptedException, CoreBusyException {
    statements().enterAll(story, statements);
  }

  @Override
  public Rebuilds.Loss lastLossOf(String story) {
    return rebuilds.lastLossIn(node.sharding().of(story));
  }

  @Override
  public void chargeStory(String user, int characters)
      throws InterruptedException, CoreBusyException {
    Optional<String> refusal = core.ask(() -> quota.charge(user, STORY_BYTES + characters));
    if (refusal.isPresent()) {
      throw HttpProblem.notNow("Not now, because " + refusal.get() + ".");
    }
  }

  @Override
  public Map<String, Set<String>> homesOf(Set<String> stories)
      throws InterruptedException, CoreBusyException {
    return core.ask(() -> {
      var homes = new HashMap<String, Set<String>>();
      stories.forEach(story -> homes.put(story, Set.copyOf(node.placementOf(story).names())));
      return homes;
    });
  }

  @Override
  public void announce(String story) {
    core.execute(() -> news.announceSignOff(story));
  }
}
