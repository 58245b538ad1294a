package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.FormerHomes;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.cluster.WitnessList;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.protocol.NewcomerStage;
import org.quillhouse.trials.simulator.actors.SimCluster;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.FaultKind;
import org.quillhouse.trials.simulator.world.Violation;

/// Does what the runbook says for a shard that has stopped, once every fault is healed. It comes
/// only for a [Cause], and after [OverlappingFailures], so a shard that has stopped for any other
/// reason fails the run.
final class Operator {
  /// A shard that is merely moving or refilling has changed by then.
  private static final long WATCH_MICROS = 3 * EventQueue.SECOND;

  private static final long REINSTALL_MICROS = EventQueue.SECOND;

  /// Ends a run that has kept every promise, and of which nothing more is promised.
  static final class BeyondRepair extends RuntimeException {
    private static final long serialVersionUID = 1;

    /// The shards that needed the operator. The others must still have passed their checks.
    final BitSet shards;

    BeyondRepair(BitSet shards) {
      this.shards = shards;
    }
  }

  /// The cases under "Outside the promises" in design.md, and then the open bugs. Remove a bug's
  /// cause together with the `@KnownBug` mark of its test.
  private enum Cause {
    TWO_LOST_DISKS("operator: two lost disks"),
    REBOOT_AND_LOST_DISK("operator: a reboot without witnesses, and a lost disk"),
    GIVEN_UP_NEWCOMER("operator: a lost disk after a newcomer was given up"),
    RIVALS("operator: a lost disk and rival placements"),
    /// The newcomer had registered, as when it was just about to become complete.
    REBOOT_DURING_MOVE("open bug: a reboot during a move"),
    /// The same bug: such a newcomer cannot count the former home as a source.
    REBOOTED_NEWCOMER("open bug: a rebooted newcomer and a lost disk"),
    /// The newcomer's disk and another are lost, and the old homes cannot show that it never voted.
    SLOT_TO_LOST_DISK("operator: a slot went to a lost disk, and another was lost");

    final String coverageKey;

    Cause(String coverageKey) {
      this.coverageKey = coverageKey;
    }
  }

  private final World world;
  private final SimCluster cluster;
  private final DiskLosses losses;

  /// What each running node says of every shard, as of the last look.
  private final Map<SimServer, List<ShardStatus>> views = new HashMap<>();

  Operator(World world, DiskLosses losses) {
    this.world = world;
    this.cluster = world.cluster;
    this.losses = losses;
  }

  /// Watches the shards that are stopped now, and returns those for which it then had to act.
  BitSet attend() {
    look();
    BitSet unwitnessed = startDeadWitnesses();
    if (!unwitnessed.isEmpty()) {
      return unwitnessed;
    }
    List<Placement> stopped =
        IntStream.range(0, cluster.shards.count())
            .mapToObj(this::placementOf)
            .filter(this::isStopped)
            .toList();
    var helped = new BitSet();
    if (stopped.isEmpty()) {
      return helped;
    }
    world.time.runFor(WATCH_MICROS);
    look();
    var toTrust = new LinkedHashSet<SimServer>();
    var toRecover = new ArrayList<Placement>();
    for (Placement placement : stopped) {
      if (placement.equals(placementOf(placement.shard())) && isStopped(placement)) {
        List<SimServer> current =
            withFormerHome(placement).filter(it -> isCurrent(it, placement)).toList();
        Optional<Cause> cause =
            current.isEmpty() ? causeToRecover(placement) : causeToTrust(placement);
        world.time.note(() -> "THE OPERATOR SEES " + describe(placement.shard()) + ": " + cause);
        if (cause.isPresent()) {
          world.coverage.count(cause.get().coverageKey);
          requireTwoFailures(placement.shard());
          helped.set(placement.shard());
          toTrust.addAll(current);
          if (current.isEmpty()) {
            toRecover.add(placement);
          }
        }
      }
    }
    // `cluster recover` is the last resort, and a trusted folder may yet make it needless.
    if (toTrust.isEmpty()) {
      recover(toRecover, helped);
    }
    toTrust.forEach(server -> server.node().ifPresent(Node::trustCopy));
    return helped;
  }

  private void requireTwoFailures(int shard) {
    Violation.unless(
        losses.failures.sinceWhole(shard) > 1,
        () -> "one failure needs an operator: " + describe(shard));
  }

  /// The states of the shard's homes and of its former home, for a report.
  String describe(int shard) {
    look();
    Placement placement = placementOf(shard);
    return "shard "
        + shard
        + ", placement "
        + placement.number()
        + ": "
        + withFormerHome(placement).map(server -> describe(server, placement)).toList();
  }

  /// A node whose two witnesses have died together waits for every other home, and after a move for
  /// the former one too (R18). If one of those is also dead, this starts a witness on an empty
  /// disk.
  private BitSet startDeadWitnesses() {
    var helped = new BitSet();
    var toStart = new LinkedHashSet<SimServer>();
    for (SimServer server : cluster.servers()) {
      for (WitnessList list : server.witnessLists()) {
        if (!list.isLostWithout(this::isGone)) {
          continue;
        }
        for (int shard = 0; shard < cluster.shards.count(); shard++) {
          List<SimServer> involved = withFormerHome(placementOf(shard)).toList();
          if (involved.contains(server) && involved.stream().anyMatch(SimServer::isGone)) {
            requireTwoFailures(shard);
            helped.set(shard);
            list.pairs().stream()
                .filter(pair -> pair.stream().allMatch(this::isGone))
                .forEach(pair -> toStart.add(cluster.server(pair.getFirst())));
          }
        }
      }
    }
    if (!toStart.isEmpty()) {
      world.coverage.count("operator: both witnesses of a node died together");
      toStart.forEach(SimServer::reinstallIfGone);
      // Any other shard that has stopped is seen to at the next call.
      IntStream.range(0, cluster.shards.count())
          .filter(shard -> isStopped(placementOf(shard)))
          .forEach(helped::set);
      world.time.runFor(REINSTALL_MICROS);
    }
    return helped;
  }

  private boolean isGone(String node) {
    return cluster.server(node).isGone();
  }

  private String describe(SimServer server, Placement placement) {
    int shard = placement.shard();
    return server
        + (placement.hasHome(server.name())
            ? " since " + placement.since(server.name())
            : " replaced")
        + statusOf(server, shard)
            .map(it ->
                (it.placement().equals(placement) ? "" : " elsewhere")
                    + (it.vouches()
                        ? " in sync"
                        : it.copied() ? " doubted" : it.fit() ? " complete" : ""))
            .orElse(" down")
        + server
            .node()
            .map(it -> it.lostWitnesses())
            .filter(it -> !it.isEmpty())
            .map(it -> " without its witnesses " + it)
            .orElse("")
        + (statusOf(server, shard).filter(ShardStatus::copied).isPresent() && !hasWitnesses(server)
            ? " uncleared"
            : "")
        + (server.facts().proposed(shard) == placement.since(server.name())
                && server.facts().proposed(shard) > 0
                && !server.facts().proposedEmpty(shard)
            ? " rejoined"
            : "")
        + (server.neverComplete.contains(shard) ? " never complete" : "")
        + (losses.lostBy(shard).contains(server) ? " lost" : "");
  }

  /// For `cluster recover --trust-copy`.
  private Optional<Cause> causeToTrust(Placement placement) {
    if (hasTwoHomesThatNeedNobody(placement) || isUnusedMove(placement)) {
      return Optional.empty();
    } else if (!lostBy(placement).isEmpty()) {
      return Optional.of(Cause.REBOOT_AND_LOST_DISK);
    }
    return isMoving(placement) && !isPlainMove(placement)
        ? Optional.of(Cause.REBOOT_DURING_MOVE)
        : Optional.empty();
  }

  /// Whether all four nodes run, and the three old homes have lost nothing and show that the newest
  /// has never voted (R16).
  private boolean isUnusedMove(Placement placement) {
    int shard = placement.shard();
    return placement.replaced() != null
        && withFormerHome(placement)
            .allMatch(it ->
                statusOf(it, shard).filter(view -> view.placement().equals(placement)).isPresent())
        && placement.namesBefore().stream()
            .map(cluster::server)
            .allMatch(home ->
                !lostBy(placement).contains(home)
                    && home.facts().isComplete(shard)
                    && home.facts().newcomerStage(shard) == NewcomerStage.JOINED);
  }

  /// Whether two complete homes have lost nothing, and each has witnesses if it has rebooted (R18).
  private boolean hasTwoHomesThatNeedNobody(Placement placement) {
    int shard = placement.shard();
    List<SimServer> sound =
        homesOf(placement)
            .filter(home -> !lostBy(placement).contains(home))
            .filter(home ->
                statusOf(home, shard)
                    .filter(it -> it.fit() && it.placement().equals(placement))
                    .isPresent())
            .toList();
    int newest = sound.stream().mapToInt(home -> placement.since(home.name())).max().orElse(0);
    return sound.size() >= 2
        && sound.stream()
            .filter(home -> statusOf(home, shard).orElseThrow().copied())
            .allMatch(home ->
                hasWitnesses(home)
                    && (home.facts().seenWhole(shard) >= newest
                        || placement.since(home.name()) == newest));
  }

  private boolean hasWitnesses(SimServer server) {
    return WitnessList.of(server.witnesses())
        .isClearedBy(name ->
            views.containsKey(cluster.server(name))
                && cluster.server(name).facts().isWitnessOf(server.name()));
  }

  /// For `cluster recover`.
  private Optional<Cause> causeToRecover(Placement placement) {
    int shard = placement.shard();
    List<SimServer> lost = lostBy(placement);
    SimServer newcomer = cluster.server(placement.newest().name());
    if (lost.stream().map(it -> it.member.rack()).distinct().count() > 1) {
      return Optional.of(Cause.TWO_LOST_DISKS);
    } else if (!lost.isEmpty() && hasRival(placement)) {
      return Optional.of(Cause.RIVALS);
    } else if (!isMoving(placement)
        || homesOf(placement).noneMatch(home -> home != newcomer && lost.contains(home))) {
      return Optional.empty();
    } else if (formerHome(placement)
        .anyMatch(it -> it.givenUp.contains(shard) && it.neverComplete.contains(shard))) {
      return Optional.of(Cause.GIVEN_UP_NEWCOMER);
    } else if (cluster.wasGrantedToALostDisk(placement)) {
      return Optional.of(Cause.SLOT_TO_LOST_DISK);
    } else if (newcomer.rebootedWhileCopying.contains(shard) && !isPlainMove(placement)) {
      return Optional.of(Cause.REBOOTED_NEWCOMER);
    }
    return Optional.empty();
  }

  /// Whether the newcomer is new to the shard, and the old homes that remain are complete and have
  /// a record that it was never complete. Such a move must survive any reboots (R16).
  private boolean isPlainMove(Placement placement) {
    int shard = placement.shard();
    return !cluster.hasRejoined(placement)
        && placement.namesBefore().stream()
            .map(cluster::server)
            .filter(home -> !losses.lostBy(shard).contains(home) || !placement.hasHome(home.name()))
            .map(home -> home.durableState().read(DiskLayout.factsPrefix()).iterator())
            .map(NodeMetadata::read)
            .allMatch(facts ->
                facts.isComplete(shard)
                    && facts.newcomerStage(shard).isBefore(NewcomerStage.COMPLETE));
  }

  /// A founder that lacks the completion records of `init` has lost its first disk, until it has
  /// earned others.
  private List<SimServer> lostBy(Placement placement) {
    int shard = placement.shard();
    Stream<SimServer> unmarked =
        withFormerHome(placement).filter(it -> it.foundedIncomplete.contains(shard));
    return Stream.concat(losses.lostBy(shard).stream(), unmarked).toList();
  }

  /// Starts any dead home on an empty disk first. The `Oracle` allows nothing to be lost by this.
  private void recover(List<Placement> placements, BitSet helped) {
    if (placements.isEmpty()) {
      return;
    }
    if (placements.stream().anyMatch(this::mayHaveLostEdits)) {
      world.coverage.count("checked: two lost disks give no old answer");
      for (String story : world.oracle.stories()) {
        cluster.servers().forEach(server -> server.read(story, _ -> {}));
      }
      world.time.runFor(WATCH_MICROS);
      throw new BeyondRepair(helped);
    }
    placements.stream().flatMap(this::homesOf).forEach(SimServer::reinstallIfGone);
    world.time.runFor(REINSTALL_MICROS);
    for (Placement placement : placements) {
      // The operator gives up those that do not answer, since every fault is healed.
      List<String> formerHomes =
          FormerHomes.of(
              placement,
              cluster.servers().stream().filter(views::containsKey).map(SimServer::name).toList(),
              name -> statusOf(cluster.server(name), placement.shard()));
      homesOf(placement)
          .forEach(
              home -> home.node().ifPresent(node -> node.recover(placement.shard(), formerHomes)));
    }
  }

  /// With two disks go the edits and sign-offs that only they had, and the proof of which of an
  /// equivocator's contents was saved.
  private boolean mayHaveLostEdits(Placement placement) {
    List<DurableState> disks =
        homesOf(placement).filter(it -> !it.isGone()).map(SimServer::durableState).toList();
    return causeToRecover(placement).equals(Optional.of(Cause.TWO_LOST_DISKS))
        && (world.shape.hasEquivocators()
            || world.shape.allows(FaultKind.SIGN_OFF)
            || !storiesOf(placement.shard()).allMatch(story -> world.oracle.isAllOn(story, disks)));
  }

  /// Whether the server waits for the operator's word on this shard, and that would be true of all
  /// the shards that it waits for.
  private boolean isCurrent(SimServer server, Placement placement) {
    List<ShardStatus> view = views.getOrDefault(server, List.of());
    return !view.isEmpty()
        && view.get(placement.shard()).copied()
        && view.stream()
            .filter(ShardStatus::copied)
            .noneMatch(it -> losses.lostBy(it.placement().shard()).contains(server));
  }

  private boolean isStopped(Placement placement) {
    return homesOf(placement)
            .flatMap(home -> statusOf(home, placement.shard()).stream())
            .filter(it -> it.placement().equals(placement) && it.fit() && !it.copied())
            .count()
        < 2;
  }

  private boolean isMoving(Placement placement) {
    return placement.replaced() != null
        && statusOf(cluster.server(placement.newest().name()), placement.shard())
            .filter(ShardStatus::fit)
            .isEmpty();
  }

  private boolean hasRival(Placement placement) {
    return views.values().stream()
        .map(view -> view.get(placement.shard()).placement())
        .anyMatch(it -> it.number() == placement.number() && !it.equals(placement));
  }

  private void look() {
    views.clear();
    cluster.servers().forEach(it -> it.node().ifPresent(node -> views.put(it, node.shards())));
  }

  private Optional<ShardStatus> statusOf(SimServer server, int shard) {
    return Optional.ofNullable(views.get(server)).map(view -> view.get(shard));
  }

  private Placement placementOf(int shard) {
    return cluster.servers().stream()
        .flatMap(server -> statusOf(server, shard).stream())
        .map(ShardStatus::placement)
        .reduce((one, other) -> other.number() > one.number() ? other : one)
        .orElseThrow();
  }

  private Stream<String> storiesOf(int shard) {
    return world.oracle.stories().stream().filter(story -> cluster.shards.of(story) == shard);
  }

  private Stream<SimServer> homesOf(Placement placement) {
    return placement.names().stream().map(cluster::server);
  }

  private Stream<SimServer> formerHome(Placement placement) {
    return Stream.ofNullable(placement.replaced()).map(cluster::server);
  }

  private Stream<SimServer> withFormerHome(Placement placement) {
    return Stream.concat(homesOf(placement), formerHome(placement));
  }
}
