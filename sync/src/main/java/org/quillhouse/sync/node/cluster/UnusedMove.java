package org.quillhouse.sync.node.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.NewcomerStage;

/// Finds out, for an old home that has rebooted while its shard moves, that the newest home has
/// never voted (R16). The home that it replaces then still has all that its slot has helped to
/// save, and is a source in its place. For the node's thread.
///
/// A newcomer registers with two old homes before its first vote, and one of the three may be a
/// snapshot. So all three must lack the registration.
final class UnusedMove {
  private static final int REPEAT_MILLIS = 200;

  private final Shard shard;
  private final Clock clock;
  private final Cluster cluster;

  /// The other old homes that have said so, on their present connections.
  private final Set<String> saidSo = new HashSet<>(0);

  private boolean isRuledOut;
  private long askAtMillis = Long.MIN_VALUE;

  UnusedMove(Shard shard, Clock clock, Cluster cluster) {
    this.shard = shard;
    this.clock = clock;
    this.cluster = cluster;
  }

  boolean isShown() {
    return !saidSo.isEmpty() && mayBe() && saidSo.containsAll(otherOldHomes());
  }

  void tick() {
    if (!mayBe() || isRuledOut || clock.nowMillis() < askAtMillis || !shard.isSettled()) {
      return;
    }
    askAtMillis = clock.nowMillis() + REPEAT_MILLIS;
    var question =
        new ClusterRequest.Register(shard.index(), shard.fingerprint(), NewcomerStage.JOINED);
    otherOldHomes().stream()
        .filter(home -> !saidSo.contains(home) && cluster.peers().isOther(home))
        .forEach(home -> cluster.peer(home).send(question));
  }

  /// The answer counts only once its sender has passed on that this node has started again. The
  /// newcomer could otherwise register next, and add its vote to one of this node's lost ones
  /// (R15).
  void onAnswer(String home, ClusterReply.Registered answer) {
    if (!mayBe() || !otherOldHomes().contains(home)) {
      return;
    }
    boolean isSource =
        answer.completeness() == Completeness.COMPLETE
            || answer.completeness() == Completeness.UNVERIFIED;
    if (answer.stage() != NewcomerStage.JOINED) {
      isRuledOut = true;
    } else if (isSource && shard.believes(home) && saidSo.add(home) && isShown()) {
      // It took less from the former home while that was no source.
      shard.forgetProofs();
    }
  }

  void onLost(String home) {
    saidSo.remove(home);
  }

  void reset() {
    saidSo.clear();
    isRuledOut = false;
  }

  private boolean mayBe() {
    return shard.state() == ReplicaState.UNVERIFIED
        && shard.newcomerRecord.stage() == NewcomerStage.JOINED
        && shard.isHome()
        && !shard.homes().isNewest()
        && shard.placement().replaced() != null;
  }

  private List<String> otherOldHomes() {
    return shard.placement().namesBefore().stream()
        .filter(home -> !home.equals(shard.homes().self()))
        .toList();
  }
}
