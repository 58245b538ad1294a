package org.quillhouse.node.signoff;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.CoreStatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.customer.WireLoss;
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
import org.quillhouse.text.Checksum;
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
    HomesWatch watch,
    List<String> probes)
    implements SignOffStore {
  /// For a story's place in inventories and backups, and for a ledger's own statements.
  private static final long STORY_BYTES = 4 << 10;

  private static final Duration OPENING_TIME = Duration.ofSeconds(2);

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
        new HomesWatch(core, node.sharding(), story -> hasTwoHomesInReach(node, story)),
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
    List<String> names = core.ask(() -> node.placementOf(FeedLanes.anchorOf(number)).names());
    Predicate<Set<String>> areEnough =
        holders -> names.stream().filter(holders::contains).count() >= 2;
    if (!areEnough.test(
        rebuilds.quorum().orders().putShared(orderToOpen(number), areEnough, OPENING_TIME))) {
      throw HttpProblem.notNow("Two homes of a spare lane are out of reach.");
    }
  }

  @Override
  public List<String> emptyStoryOnEachSetOfHomes() throws InterruptedException, CoreBusyException {
    return core.ask(this::probeOfEachSet);
  }

  /// Begins to look for homes that are stalled, for as long as the core runs.
  void surveyStalls() {
    var survey =
        new StallSurvey(
            core,
            () -> node.isReady() ? probeOfEachSet() : List.of(),
            story -> hasTwoHomesInReach(node, story),
            (story, answer) ->
                log.read(story, it -> answer.accept(!(it instanceof ReadResult.NotNow))),
            story -> noteStall(story, node.placementOf(story)));
    core.execute(survey::repeat);
  }

  private List<String> probeOfEachSet() {
    var byHomes = new LinkedHashMap<List<String>, String>();
    for (Placement placement : probes.stream().map(node::placementOf).toList()) {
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
      return node.isReady() && !stalled.contains(homes) && watch.isInReach(story);
    });
  }

  @Override
  public boolean hasAllHomesInReach(String story) throws InterruptedException, CoreBusyException {
    return core.ask(() ->
        node.isReady() && node.placementOf(story).names().stream().allMatch(node::isReachable));
  }

  @Override
  public List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException {
    try {
      ReadResult<List<Edit.SignOff>> result =
          core.await(answer ->
              log.read(story, watch.unlessLost(story, answer, new ReadResult.NotNow<>())));
      List<Edit.SignOff> statements = TextRenderer.contentOf(result).orElse(List.of());
      // A story in memory may be from before a purge. These copies are never compared or stored.
      var erasure = new Erasure(new Purges(rebuilds.quorum().orders()::get), new Checksum(0));
      return erasure.mayChange(story) ? statements.stream().map(erasure::of).toList() : statements;
    } catch (HttpProblem problem) {
      noteStall(story, core.ask(() -> node.placementOf(story)));
      throw problem;
    }
  }

  private static boolean hasTwoHomesInReach(ClusterView node, String story) {
    return node.isReady()
        && node.placementOf(story).names().stream().filter(node::isReachable).count() >= 2;
  }

  /// It probes an empty story in the same shard, so one that is only too large to load delays no
  /// other.
  private void noteStall(String story, Placement placement) {
    String empty = probes.get(node.sharding().of(story));
    Set<String> homes = Set.copyOf(placement.names());
    stalled.add(
        homes,
        () ->
            homes.equals(homesOf(Set.of(empty)).get(empty))
                ? new CoreStatementStore(core, log).read(empty)
                : List.of());
  }

  @Override
  public void enterAll(String story, List<String> statements)
      throws InterruptedException, CoreBusyException {
    if (!statements.isEmpty()
        && !core.<Boolean>await(
            answer -> log.appendAll(story, statements, watch.unlessLost(story, answer, false)))) {
      throw CoreStatementStore.mayBeSaved();
    }
  }

  @Override
  public boolean isArchived(String story) {
    return new ArchivedStories(rebuilds.quorum().orders()).find(story).isPresent();
  }

  @Override
  public Rebuilds.Loss lastLossOf(String story) {
    return rebuilds.lastLossIn(node.sharding().of(story));
  }

  @Override
  public Optional<Rebuilds.Loss> unconfirmedLoss() {
    return Optional.of(new WireLoss(rebuilds)).filter(WireLoss::awaitsAdmin).map(WireLoss::last);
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
