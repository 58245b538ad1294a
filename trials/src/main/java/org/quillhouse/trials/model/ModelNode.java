package org.quillhouse.trials.model;

/// One node's part of a [ModelState]. A new one has an empty disk and has just started.
final class ModelNode {
  /// The contents that the one id can have. They are bits, so that an `int` can be a set of them.
  static final int NOTHING = 0;

  static final int X = 1;
  static final int Y = 2;

  // On disk.
  int content;
  boolean pledged;
  boolean quarantined;

  /// How many moves it has heard of.
  int placement;

  boolean complete;

  /// Whether its completion record came in a folder that may be old, and has yet to catch up (R16).
  boolean copied;

  /// With `copied`: whether that is only for a reboot, so that it is `UNVERIFIED`. It is then in
  /// truth current, unless [WitnessRules] has restored a snapshot.
  boolean rebooted;

  /// Whether this is the disk with which it asked to join (R11).
  boolean askedToJoin;

  /// Whether it is copying, and both other homes have all that its slot helped to save (R19).
  boolean covered;

  /// Whether it had the order to archive the story at a time when it had all its votes (R23).
  boolean notedArchiving;

  // In memory.
  boolean votedTentatively;
  boolean knowsSaved;
  boolean inSync;

  /// For A and B: whether both other old homes have said that the newcomer has never voted.
  boolean hasHeardOfNoVote;

  /// A set of nodes, as bits.
  int caughtUpWith;

  ModelNode() {}

  /// One that is not running has only a disk.
  ModelNode(BitPacker in, boolean isRunning) {
    content = in.take(2);
    pledged = in.takeFlag();
    quarantined = in.takeFlag();
    placement = in.take(2);
    int trust = in.take(2);
    complete = trust > 0;
    copied = trust > 1;
    rebooted = trust > 2;
    askedToJoin = in.takeFlag();
    if (isRunning) {
      knowsSaved = in.takeFlag();
      inSync = in.takeFlag();
      caughtUpWith = in.take(4);
    }
  }

  void packInto(BitPacker out, boolean isRunning) {
    int trust = !complete ? 0 : !copied ? 1 : !rebooted ? 2 : 3;
    out.put(content, 2).put(pledged).put(quarantined).put(placement, 2).put(trust, 2);
    out.put(askedToJoin);
    if (isRunning) {
      out.put(knowsSaved).put(inSync).put(caughtUpWith, 4);
    }
  }

  /// Whether it may be replacing a lost disk, and so must not choose between two contents.
  boolean isCopying() {
    return !isSource() && !inSync;
  }

  /// Whether it has all that its slot has voted for.
  boolean isSource() {
    return complete && !copied;
  }

  boolean isUnverified() {
    return copied && rebooted;
  }

  /// A newcomer may be in sync for one story before it has copied the rest of the shard.
  boolean votesProvisionally() {
    return !complete && askedToJoin;
  }

  /// Whether its vote for a script's write cannot yet lead to a pledge (R22).
  boolean isTentative() {
    return votedTentatively && content == X && !pledged && !knowsSaved;
  }

  /// A note counts for nothing on a disk that is known to lack votes.
  boolean refusesNewSteps() {
    return notedArchiving && (complete || inSync);
  }

  void restart() {
    votedTentatively = false;
    knowsSaved = false;
    inSync = false;
    hasHeardOfNoVote = false;
    caughtUpWith = 0;
  }

  void setAside() {
    content = NOTHING;
    quarantined = true;
  }

  void pledge(int pledgedContent) {
    replaceContent(pledgedContent);
    pledged = true;
  }

  /// A node that is not yet in sync may be replacing a lost pledge, so it pledges what is saved.
  void learnSaved(int savedContent) {
    pledged = (pledged && content == savedContent) || !inSync;
    replaceContent(savedContent);
    knowsSaved = true;
  }

  private void replaceContent(int other) {
    quarantined |= content != NOTHING && content != other;
    content = other;
  }
}
