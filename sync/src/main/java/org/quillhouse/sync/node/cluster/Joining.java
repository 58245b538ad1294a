package org.quillhouse.sync.node.cluster;

import java.util.HashMap;
import java.util.Map;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.cluster.JoinRequest.Certainty;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.NewcomerStage;

/// How far this node has got as the newest home of one shard (R13): its [JoinRequest], whether it
/// may have voted, and what it must register with the old homes first. For the node's thread.
final class Joining {
  /// Whether this disk may have voted since the node joined the shard.
  private enum Votes {
    /// It is a newcomer's, has never been in sync for any story, and says so.
    NONE,
    /// None yet, but the disk is being told that there will be.
    RECORDING,
    POSSIBLE
  }

  private final Shard shard;
  private final int index;
  private final Registration registration;
  private final GroupCommit commit;
  private JoinRequest request = JoinRequest.NONE;
  private Votes votes;

  /// Whether the request is in doubt, and the node has kept its witnesses ever since (R18).
  private boolean mayBeCleared;

  /// How many ends of a request have yet to be witnessed.
  private int unwitnessedEnds;

  Joining(Shard shard, Registration registration, NodeMetadata metadata, GroupCommit commit) {
    this.shard = shard;
    this.index = shard.index();
    this.registration = registration;
    this.commit = commit;
    mayBeCleared = metadata.mayJoiningBeCleared(index);
    if (metadata.proposed(index) != 0) {
      request =
          new JoinRequest(
              metadata.proposed(index),
              metadata.proposedIn(index),
              metadata.proposedEmpty(index),
              metadata.isJoiningInDoubt(index) ? Certainty.IN_DOUBT : Certainty.SURE);
    }
    votes =
        !metadata.isComplete(index) && metadata.hasNeverVoted(index) ? Votes.NONE : Votes.POSSIBLE;
  }

  JoinRequest request() {
    return request;
  }

  boolean mayBeCleared() {
    return mayBeCleared;
  }

  boolean mayHaveVoted() {
    return votes == Votes.POSSIBLE;
  }

  /// Whether this node is a newcomer that cannot have helped to save anything.
  boolean mayWithdraw() {
    return !shard.isWriting()
        && votes == Votes.NONE
        && request.isSure()
        && shard.votesProvisionally();
  }

  /// Records that this disk asks to join by the placement `number`.
  void ask(int number, boolean isEmpty) {
    request = new JoinRequest(number, commit.incarnation(), isEmpty, Certainty.SURE);
    commit.add(DiskLayout.joining(index, number, request.incarnation(), isEmpty));
    setCertainty(Certainty.SURE);
  }

  void forgetRequest() {
    if (request.exists()) {
      request = JoinRequest.NONE;
      setCertainty(Certainty.SURE);
      commit.add(new Disk.Delete(DiskLayout.fact(Fact.JOINING, index)));
      unwitnessedEnds++;
      afterLeavingNewcomerState(() -> {
        unwitnessedEnds--;
        shard.checkStories();
      });
    }
  }

  /// Runs `task` once what has been added is durable. For the newest home it must also be
  /// witnessed, so that a cleared disk which is a newcomer's has never been more than that (R18).
  void afterLeavingNewcomerState(Runnable task) {
    if (mustRegister()) {
      commit.countNext();
      commit.after(() -> shard.whenWitnessed(task));
    } else {
      commit.after(task);
    }
  }

  /// The disk may be a snapshot.
  void doubt() {
    if (request.isSure()) {
      mayBeCleared = true;
      writeFlag(Fact.JOINING_MAY_BE_CLEARED, true);
    }
    setCertainty(Certainty.IN_DOUBT);
  }

  void setCertainty(Certainty next) {
    writeFlag(Fact.JOINING_IN_DOUBT, next != Certainty.SURE);
    request = request.with(next);
  }

  /// The node has just joined the shard, or left it.
  void resetVotes() {
    votes = shard.votesProvisionally() ? Votes.NONE : Votes.POSSIBLE;
    writeFlag(Fact.NEVER_VOTED, votes == Votes.NONE);
  }

  void tick(Peers peers) {
    // A request that no peer knows to be granted must not keep the node from changing its
    // witnesses.
    if (mayBeCleared
        && (request.isSure() || (!shard.joinedEmpty() && peers.haveConnectedOrTimedOut()))) {
      writeFlag(Fact.JOINING_MAY_BE_CLEARED, false);
      commit.after(() -> mayBeCleared = false);
    } else if (mayBeCleared && mustRegister() && !shard.isWriting()) {
      reviewRequest();
    }
    if (mustRegister()) {
      registration.ask();
    }
  }

  void onRegistered(String home, ClusterReply.Registered answer) {
    if (answer.placement() != shard.fingerprint()) {
      return;
    }
    registration.onAnswer(home, answer);
    shard.unusedMove.onAnswer(home, answer);
    if (!mustRegister() || shard.isWriting()) {
      return;
    }
    if (!request.isSure() || !shard.rule().isNewcomer()) {
      reviewRequest();
    }
    if (shard.state() == ReplicaState.RETURNING && shard.newcomerRecord.undoesUnusedMove()) {
      reviewReturn();
    }
    shard.checkShardAndStories();
  }

  /// Returns whether a story that has caught up may vote. A newcomer's disk must first stop saying
  /// that it has never voted, and so must its sources'. The stories are told when they have.
  boolean prepareToVote(Map<String, Completeness> caughtUpWith) {
    if (mustRegister() && !shard.rule().isNewcomer()) {
      // Its votes will not be provisional, so no later news may make it a newcomer again.
      forgetRequest();
    }
    boolean isRegistered =
        registerAs(
            shard.votesProvisionally() ? NewcomerStage.VOTING : NewcomerStage.COMPLETE,
            caughtUpWith);
    if (votes == Votes.NONE) {
      votes = Votes.RECORDING;
      writeFlag(Fact.NEVER_VOTED, false);
      commit.after(() -> {
        if (votes == Votes.RECORDING) {
          votes = Votes.POSSIBLE;
          shard.checkStories();
        }
      });
    }
    return isRegistered && votes == Votes.POSSIBLE && unwitnessedEnds == 0;
  }

  /// Returns whether enough old homes have recorded `stage`. Only its sources' records count. Any
  /// other old home may have lost one by which it had helped to give the slot back.
  boolean registerAs(NewcomerStage stage, Map<String, Completeness> caughtUpWith) {
    if (!mustRegister()) {
      return true;
    }
    registration.register(stage);
    var recorded = new HashMap<>(caughtUpWith);
    // A node that left before the last move keeps no record, and counts as neither of the two.
    shard.placement().namesBefore().stream()
        .filter(source -> !registration.isRecordedBy(source, stage))
        .forEach(recorded::remove);
    return shard.isEnoughToBeInSync(recorded);
  }

  /// This disk may not be the one that asked to join, or may be an old state of it. It is a
  /// newcomer's all the same if no other can have done more than it knows of.
  private void reviewRequest() {
    if (registration.sayNeverVoted() >= 2) {
      ask(shard.placement().newest().since(), shard.joinedEmpty());
      shard.forgetProofs();
    } else if (request.certainty() == Certainty.IN_DOUBT
        && shard.joinedEmpty()
        && (registration.showsNeverComplete()
            || shard.rule().isKnownToBeCleared().test(shard.homes().self()))) {
      request = request.with(Certainty.NEVER_COMPLETE);
      shard.forgetProofs();
    }
  }

  /// If the successor has registered with neither this node nor one other, it never voted. This
  /// node is then no worse off than if it had been down, and is complete again.
  private void reviewReturn() {
    if (registration.confirmsUnusedMove(NewcomerStage.JOINED)) {
      registration.register(NewcomerStage.COMPLETE);
    }
    if (registration.confirmsUnusedMove(NewcomerStage.COMPLETE)) {
      votes = Votes.POSSIBLE;
      writeFlag(Fact.NEVER_VOTED, false);
      shard.lifeCycle.become(ReplicaState.CATCHING_UP, "its successor never voted");
      shard.lifeCycle.recordComplete(0);
      shard.forgetProofs();
    }
  }

  /// Whether this is the newest home after a move, and is not complete.
  private boolean mustRegister() {
    Placement placement = shard.placement();
    return !shard.state().isComplete() && placement.replaced() != null && shard.homes().isNewest();
  }

  private void writeFlag(Fact fact, boolean isSet) {
    byte[] key = DiskLayout.fact(fact, index);
    commit.add(isSet ? DiskLayout.put(key, _ -> {}) : new Disk.Delete(key));
  }
}
