package org.quillhouse.sync.node.cluster;

import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.Completeness;

/// Gets a home that is copying a shard *covered* (R19): the other two homes have each caught up
/// with the other, so both have whatever this slot has helped to save. From then on either can
/// reboot, and get in sync again without waiting for this copy to finish. For the node's thread.
final class RefillCover {
  private static final System.Logger LOG = System.getLogger(RefillCover.class.getName());

  private static final int REPEAT_MILLIS = 500;

  /// A cover has all three homes load every story that has a log, which takes longer than most
  /// refills do. So only a refill that has lasted for this long asks for one. After a blackout, the
  /// wait for the sources does not count.
  private static final int LONG_REFILL_MILLIS = 3_000;

  /// One try, which lasts while both other homes stay connected and complete.
  ///
  /// @param unsettled the stories in which this disk may have stale pledges (R5)
  /// @param answered the homes that have caught up with each other
  /// @param compared those of them that this home has since caught up with on `unsettled`
  private record Attempt(
      int number, List<String> unsettled, Set<String> answered, Set<String> compared) {}

  private final Shard shard;
  private final Clock clock;
  private final GroupCommit commit;
  private final Cluster cluster;
  private boolean isRecorded;
  private @Nullable Attempt attempt;
  private int attempts;
  private long askAtMillis = Long.MIN_VALUE;

  RefillCover(Shard shard, boolean isOnDisk, Clock clock, GroupCommit commit, Cluster cluster) {
    this.shard = shard;
    this.isRecorded = isOnDisk;
    this.clock = clock;
    this.commit = commit;
    this.cluster = cluster;
  }

  boolean isRecorded() {
    return isRecorded;
  }

  void tick() {
    if (isRecorded || !shard.rule().mayAskForCover()) {
      return;
    }
    if (askAtMillis == Long.MIN_VALUE || (attempts == 0 && isWaitingForASource())) {
      askAtMillis = clock.nowMillis() + LONG_REFILL_MILLIS;
    }
    if (clock.nowMillis() < askAtMillis) {
      return;
    }
    askAtMillis = clock.nowMillis() + REPEAT_MILLIS;
    if (attempt == null) {
      attempt =
          new Attempt(++attempts, shard.digests().unsettled(), new HashSet<>(), new HashSet<>());
    }
    var request = new ClusterRequest.Cover(shard.index(), shard.fingerprint(), attempt.number());
    for (String home : shard.otherHomes()) {
      if (!attempt.answered().contains(home)) {
        cluster.peer(home).send(request);
      }
    }
  }

  void onCovered(String home, int number) {
    Attempt asked = attempt;
    if (asked != null && asked.number() == number && asked.answered().add(home)) {
      cluster
          .owner()
          .loadAndCopy(
              asked.unsettled(),
              home,
              () -> isUnderWay(asked),
              copied -> onCompared(asked, home, copied));
    }
  }

  /// What the other homes have said no longer holds. A cover that is already recorded does.
  void abandonAttempt() {
    attempt = null;
  }

  /// The shard is complete or has moved, or this disk has lost something since it was covered.
  void forget() {
    attempt = null;
    askAtMillis = Long.MIN_VALUE;
    if (isRecorded) {
      isRecorded = false;
      commit.add(new Disk.Delete(DiskLayout.fact(Fact.COVERED, shard.index())));
    }
  }

  private void onCompared(Attempt asked, String home, boolean copied) {
    if (!isUnderWay(asked)) {
      return;
    }
    if (!copied) {
      asked.answered().remove(home);
      return;
    }
    asked.compared().add(home);
    if (asked.compared().containsAll(shard.otherHomes())) {
      LOG.log(Level.DEBUG, "The refill of shard {0} is covered", shard.index());
      isRecorded = true;
      commit.add(DiskLayout.put(DiskLayout.fact(Fact.COVERED, shard.index()), _ -> {}));
      // It took less from an unverified home while that was no source, so such a proof must not
      // count now. This also keeps the node from claiming anything until the record is durable.
      shard.forgetProofs();
    }
  }

  private boolean isWaitingForASource() {
    return shard.otherHomes().stream()
        .map(shard.summaries::claimOf)
        .anyMatch(claim -> claim != null && claim != Completeness.COMPLETE);
  }

  private boolean isUnderWay(Attempt asked) {
    return attempt != null && attempt.number() == asked.number();
  }
}
