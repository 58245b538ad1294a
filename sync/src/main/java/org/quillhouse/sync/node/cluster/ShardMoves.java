package org.quillhouse.sync.node.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.PlacementStore;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.NewcomerStage;

/// This node's side of moving one shard: joining as a new home (R13), and handing over as a former
/// home (R14). It also resolves *rivals*, which are different placements with the same number. All
/// its state is reset when the placement changes.
final class ShardMoves {
  /// How long a home's report that it is complete stays valid.
  private static final int COMPLETE_FOR_MILLIS = 1_000;

  private static final int REPEAT_MILLIS = 1_000;

  /// How long a newcomer leaves rival placements to the old homes, who can usually settle them.
  private static final int GIVE_WAY_MILLIS = 1_000;

  /// How long a former home puts off rejoining for its handover, which a damaged story can block.
  private static final int HANDOVER_MILLIS = 10_000;

  private final Shard shard;
  private final NodeContext context;
  private final GroupCommit commit;
  private final PlacementStore placementStore;
  private final Cluster cluster;

  /// When each home last said that it is complete under this placement.
  private final Map<String, Long> completeAtMillis = new HashMap<>();

  /// The connection on which each home said that it holds all that this node has.
  private final Map<String, Integer> heldOnConnection = new HashMap<>();

  private final Set<String> handingOver = new HashSet<>();

  /// Other placements with this one's number, by fingerprint: one for each node that asked to join.
  private final Map<Long, Placement> rivals = new HashMap<>();

  /// The rival under which each node has said that it is complete. It takes no other with this
  /// number.
  private final Map<String, Placement> rivalTakenBy = new HashMap<>();

  private List<String> fellowsToBe = List.of();
  private long rivalSeenAtMillis;
  private long proposeAtMillis;
  private long handOverAtMillis;
  private long rejoinByMillis = Long.MAX_VALUE;

  ShardMoves(
      Shard shard,
      NodeContext context,
      GroupCommit commit,
      PlacementStore placementStore,
      Cluster cluster) {
    this.shard = shard;
    this.context = context;
    this.commit = commit;
    this.placementStore = placementStore;
    this.cluster = cluster;
  }

  void reset() {
    completeAtMillis.clear();
    heldOnConnection.clear();
    handingOver.clear();
    rivals.clear();
    rivalTakenBy.clear();
    fellowsToBe = List.of();
    proposeAtMillis = 0;
    handOverAtMillis = 0;
    rejoinByMillis = Long.MAX_VALUE;
  }

  void onSummary(String peer, ClusterReply.Summary summary) {
    completeAtMillis.remove(peer);
    if (summary.completeness() != Completeness.COMPLETE) {
      return;
    }
    if (summary.placement() == shard.fingerprint()) {
      completeAtMillis.put(peer, context.clock().nowMillis());
    } else if (rivals.containsKey(summary.placement())) {
      rivalTakenBy.put(peer, rivals.get(summary.placement()));
    }
  }

  /// Takes one step towards replacing the home `leaving`. The caller repeats it until that is done.
  void proposeJoin(String leaving, long lostAfterMillis) {
    Placement present = shard.placement();
    if (shard.isHome() || !present.hasHome(leaving)) {
      return;
    }
    var needed = new ArrayList<>(present.names());
    if (!mayStillBeCopying(leaving, lostAfterMillis)) {
      needed.remove(leaving);
    }
    if (!needed.stream().allMatch(this::isComplete) && !isUnusedMove(leaving, needed)) {
      needed.forEach(home -> cluster.peer(home).antiEntropy.inquire(shard));
    } else if (context.clock().nowMillis() >= proposeAtMillis && !awaitsHandover()) {
      proposeAtMillis = context.clock().nowMillis() + REPEAT_MILLIS;
      Placement next = present.replace(leaving, context.name());
      shard.joining.ask(next.number(), !shard.isStored());
      // The power may fail after the grant, and before this node has heard of it.
      fellowsToBe = next.names().stream().filter(it -> !it.equals(context.name())).toList();
      cluster.witnesses().onNewFellows(fellowsToBe);
      commit.after(() -> placementStore.compareAndSet(present, next, cluster::learn));
    }
  }

  /// The other two homes of the placement that this node has asked for, or else nobody.
  List<String> fellowsToBe() {
    return fellowsToBe;
  }

  /// Another placement has this one's number, which only a ZooKeeper that lost its data can cause.
  void onRival(Placement rival) {
    if (rivals.isEmpty()) {
      rivalSeenAtMillis = context.clock().nowMillis();
    }
    rivals.put(rival.fingerprint(), rival);
  }

  void overruleRival() {
    if (!rivals.isEmpty()) {
      cluster.learn(shard.placement().renumber());
    }
  }

  void onHandoverFrom(String formerHome) {
    handingOver.add(formerHome);
  }

  boolean isHandingOver(String name) {
    return handingOver.contains(name);
  }

  void onHolds(Peer home, long placement) {
    if (placement != shard.fingerprint() || !isFormerHome()) {
      return;
    }
    heldOnConnection.put(home.name(), home.connectionNumber());
  }

  void tick() {
    if (!rivals.isEmpty() && shard.completeness() == Completeness.COMPLETE) {
      lookForSupport();
    } else if (!rivals.isEmpty() && shard.joining.mayWithdraw()) {
      considerGivingWay();
    }
    if (isFormerHome() && shard.otherHomes().stream().allMatch(this::holds)) {
      // This disk has not changed since it stopped being a home's, so old confirmations still hold.
      shard.delete();
    } else if (isFormerHome() && context.clock().nowMillis() >= handOverAtMillis) {
      handOverAtMillis = context.clock().nowMillis() + REPEAT_MILLIS;
      shard.otherHomes().stream()
          .filter(home -> !holds(home))
          .forEach(home ->
              cluster
                  .peer(home)
                  .send(new ClusterRequest.Handover(shard.index(), shard.fingerprint())));
    }
  }

  /// If a second node is complete under this placement, two homes of the last one took it and not
  /// the rival. The home that is replaced counts: the newcomer may itself have taken the rival.
  private void lookForSupport() {
    var others = new ArrayList<>(shard.otherHomes());
    String replaced = shard.placement().replaced();
    if (replaced != null && !replaced.equals(context.name())) {
      others.add(replaced);
    }
    if (others.stream().anyMatch(this::isComplete)) {
      overruleRival();
    } else {
      others.forEach(other -> cluster.peer(other).antiEntropy.inquire(shard));
      breakTie();
    }
  }

  /// If the three homes of the last placement each took a different rival, nothing was saved under
  /// any of them, and any will do. Every node picks the one with the lowest fingerprint.
  private void breakTie() {
    Placement own = shard.placement();
    List<Placement> taken =
        own.namesBefore().stream()
            .map(home -> home.equals(context.name()) ? own : rivalTakenBy.get(home))
            .filter(each -> each != null && each.hasSameOrigin(own))
            .distinct()
            .sorted(Comparator.comparingLong(Placement::fingerprint))
            .toList();
    if (taken.size() == Placement.HOMES) {
      cluster.learn(taken.getFirst().renumber());
    }
  }

  /// This newcomer has cast no vote, so whatever was saved under its placement is on two of the old
  /// homes, as if the shard had not moved. One old home took this placement and another the rival,
  /// so no third placement has two. The rival may therefore take the next number, whatever the last
  /// old home took.
  private void considerGivingWay() {
    Placement own = shard.placement();
    if (own.newest().since() != own.number()
        || own.namesBefore().stream().noneMatch(this::isComplete)) {
      return;
    }
    own.namesBefore().stream()
        .flatMap(home -> Stream.ofNullable(rivalTakenBy.get(home)))
        .filter(rival -> rival.hasSameOrigin(own) && hasWaitedFor(rival))
        .findFirst()
        .ifPresent(rival -> shard.withdraw(rival.renumber()));
  }

  /// One of two newcomers waits twice as long, or they might both give way and be rivals again.
  private boolean hasWaitedFor(Placement rival) {
    int turn = rival.fingerprint() < shard.fingerprint() ? 1 : 2;
    return context.clock().nowMillis() - rivalSeenAtMillis >= (long) turn * GIVE_WAY_MILLIS;
  }

  /// A home that is replaced before it is complete leaves its successor nothing to copy, so that
  /// one more lost disk would stop the shard. Only the newest home can be in that state, since the
  /// others were complete when it joined.
  private boolean mayStillBeCopying(String home, long lostAfterMillis) {
    Placement present = shard.placement();
    Peer peer = cluster.peer(home);
    boolean lost = peer.isSilent() && peer.silentMillis() >= lostAfterMillis;
    return present.replaced() != null && present.newest().name().equals(home) && !lost;
  }

  /// Whether this node's successor has been given up, and has registered neither here nor with one
  /// of the homes that stay. This node and that home are then two complete copies, so the slot can
  /// come back without the third.
  private boolean isUnusedMove(String leaving, List<String> needed) {
    Placement present = shard.placement();
    if (needed.contains(leaving)
        || !present.replace(leaving, context.name()).undoes(present)
        || shard.newcomerRecord.stage() != NewcomerStage.JOINED
        || shard.completeness() != Completeness.COMPLETE) {
      return false;
    }
    shard.registration.ask();
    return shard.registration.sayNeverVoted() > 0;
  }

  /// A node that rejoins with an old copy can rely on no home that has rebooted, so a power cut
  /// could stop the shard (R18). It therefore deletes that copy first, if all three homes answer.
  private boolean awaitsHandover() {
    if (!shard.isStored()
        || !shard.otherHomes().stream().allMatch(home -> cluster.peer(home).isAnswering())) {
      return false;
    }
    long now = context.clock().nowMillis();
    rejoinByMillis = Math.min(rejoinByMillis, now + HANDOVER_MILLIS);
    return now < rejoinByMillis;
  }

  private boolean isFormerHome() {
    return shard.isSettled() && !shard.isHome() && shard.isStored();
  }

  private boolean isComplete(String home) {
    Long reportedAtMillis = completeAtMillis.get(home);
    return reportedAtMillis != null
        && reportedAtMillis >= context.freshness().since(COMPLETE_FOR_MILLIS);
  }

  private boolean holds(String home) {
    Peer peer = cluster.peer(home);
    return peer.isAnswering() && heldOnConnection.getOrDefault(home, -1) == peer.connectionNumber();
  }
}
