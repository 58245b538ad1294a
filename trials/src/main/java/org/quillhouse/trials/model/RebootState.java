package org.quillhouse.trials.model;

/// The part of a [ModelState] that only [WitnessRules] and [CoverRules] use. One node in a
/// scenario, its *subject*, may go back to a snapshot.
final class RebootState {
  enum Snapshot {
    NOT_YET,
    TAKEN,
    RESTORED,
    /// The subject has been found out, or has caught up with both other homes.
    OVER
  }

  private static final Snapshot[] SNAPSHOTS = Snapshot.values();

  Snapshot snapshot;

  // What the snapshot holds.
  ModelNode disk;
  int recordOnDisk;
  int listOnDisk;
  boolean diskKnowsOfB;

  /// The nodes, and the witnesses, that remember more of the subject than its snapshot has.
  int nodesAhead;

  int witnessesAhead;

  /// The subject's present list of witnesses, and the one that has yet to witness the change, or
  /// else the same. Both are indexes of [WitnessRules#LISTS].
  int list;

  int oldList;

  /// The witnesses that have no whole record of the subject.
  int blankWitnesses;

  /// Whether the guest's vote of B is from before B last started, and who has heard of that start.
  boolean isVoteOfBStale;

  int knowOfB;

  /// For `REBASE`: the requests to pledge that do not rest on a vote of the subject's lost disk. No
  /// other can reach the subject, since an asker forgets that vote when it reconnects (R15).
  int requestsForSubject;

  /// Whether C has died for good.
  boolean isCDead;

  /// For `PUT_BACK`: whether the original disk had the move, and D was complete, when it was taken
  /// out. The third home need not have heard of either.
  boolean originalSawD;

  /// The home that has asked to be covered, as a set, and those that have answered it.
  int askedForCover;

  int answeredCover;

  RebootState(BitPacker in) {
    snapshot = SNAPSHOTS[in.take(2)];
    disk = new ModelNode(in, false);
    disk.covered = in.takeFlag();
    recordOnDisk = in.take(2);
    listOnDisk = in.take(2);
    diskKnowsOfB = in.takeFlag();
    nodesAhead = in.take(4);
    witnessesAhead = in.take(3);
    list = in.take(2);
    oldList = in.take(2);
    blankWitnesses = in.take(3);
    isVoteOfBStale = in.takeFlag();
    knowOfB = in.take(4);
    isCDead = in.takeFlag();
    originalSawD = in.takeFlag();
    askedForCover = in.take(4);
    answeredCover = in.take(4);
    requestsForSubject = in.take(6);
  }

  void packInto(BitPacker out) {
    out.put(snapshot.ordinal(), 2);
    disk.packInto(out, false);
    out.put(disk.covered).put(recordOnDisk, 2).put(listOnDisk, 2);
    out.put(diskKnowsOfB && isVoteOfBStale);
    out.put(nodesAhead, 4).put(witnessesAhead, 3).put(list, 2).put(oldList, 2);
    out.put(blankWitnesses, 3).put(isVoteOfBStale).put(isVoteOfBStale ? knowOfB : 0, 4);
    out.put(isCDead).put(originalSawD).put(askedForCover, 4).put(answeredCover, 4);
    out.put(requestsForSubject, 6);
  }

  void abandonCover() {
    askedForCover = 0;
    answeredCover = 0;
  }
}
