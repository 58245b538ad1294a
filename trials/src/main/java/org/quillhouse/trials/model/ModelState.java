package org.quillhouse.trials.model;

/// Everything in the model at one moment. It packs into three `long`s and an `int`, so that
/// millions fit in memory.
///
/// A, B and C found the shard, D may replace C, and C may take the slot back. Sets of nodes and of
/// contents are bits.
final class ModelState {
  static final int A = 0;
  static final int B = 1;
  static final int C = 2;
  static final int D = 3;

  /// The stages of D that an old home can have on record (R13). One with no record says the first.
  static final int MAY_BE_COMPLETE = 0;

  static final int MAY_VOTE = 1;
  static final int JOINED = 2;

  /// What D knows of the disk with which it asked to join.
  enum Joining {
    SURE,
    IN_DOUBT,
    NEVER_COMPLETE,
    /// This is another disk, but the old homes have said that D never voted.
    UNCLEAN
  }

  private static final Joining[] JOININGS = Joining.values();

  /// For `RECORDS`: what A, B and C have on disk of D.
  final int[] records = new int[3];

  /// Whether D's sources record that it may be complete, and not just that it may vote.
  boolean isFinishing;

  Joining joining;

  final ModelNode[] nodes = new ModelNode[4];

  /// The contents that anybody has been shown as saved.
  int shown;

  /// The newest placement that ZooKeeper has granted: 0, 1 with D in the place of C, or 2 with C
  /// again.
  int placement;

  /// Whether C had nothing of the shard when it asked for its slot back.
  boolean rejoinedEmpty;

  /// Whether C has taken its slot back with its mark, and has neither restarted nor finished
  /// copying.
  boolean isReturning;

  /// Whether the laptop has made its edits again under other ids.
  boolean rebased;

  /// The requests to pledge that have been sent, by placement and content. Each may arrive at any
  /// later time.
  int pledgeRequests;

  int guestPlacement;
  int guestVotes;
  int guestPledges;

  /// Those of the guest's votes that count only among three (R22).
  int guestTentatives;

  /// Whether a read has begun, at which placement, and which homes have told it of nothing.
  boolean reading;

  int readPlacement;
  int reportedNothing;

  int losses;

  /// The node that last lost its disk, and those that have heard that it has started again.
  int victim;

  int knowOfRestart;

  /// Whether the guest's vote, or D's having caught up, is still from the disk that was lost.
  boolean staleAtGuest;

  boolean staleAtD;

  /// For `PUT_BACK`: the victim's first disk, and the nodes that have heard of its second.
  ModelNode original;

  int knowOfSecondDisk;

  /// Whether the first disk is back and nobody has told it so, and whom it has met since it
  /// started.
  boolean isOriginalBack;

  int metByOriginal;

  final RebootState reboots;

  NotedDigest noted;

  ModelState(long packedNodes, long packedRest, long packedReboots, int packedLateSteps) {
    var in = new BitPacker(packedNodes);
    for (int node = A; node <= D; node++) {
      nodes[node] = new ModelNode(in, true);
    }
    joining = JOININGS[in.take(2)];
    isFinishing = in.takeFlag();
    nodes[A].hasHeardOfNoVote = in.takeFlag();
    in = new BitPacker(packedRest);
    shown = in.take(2);
    placement = in.take(2);
    rejoinedEmpty = in.takeFlag();
    isReturning = in.takeFlag();
    rebased = in.takeFlag();
    pledgeRequests = in.take(6);
    guestPlacement = in.take(2);
    guestVotes = in.take(4);
    guestPledges = in.take(4);
    reading = in.takeFlag();
    readPlacement = in.take(2);
    reportedNothing = in.take(4);
    losses = in.take(2);
    for (int home = A; home <= C; home++) {
      records[home] = in.take(2);
    }
    original = new ModelNode(in, false);
    knowOfSecondDisk = in.take(4);
    isOriginalBack = in.takeFlag();
    metByOriginal = in.take(4);
    staleAtGuest = in.takeFlag();
    staleAtD = in.takeFlag();
    victim = in.take(2);
    knowOfRestart = in.take(4);
    in = new BitPacker(packedReboots);
    for (ModelNode node : nodes) {
      node.covered = in.takeFlag();
    }
    reboots = new RebootState(in);
    noted = NotedDigest.unpack(in);
    nodes[B].hasHeardOfNoVote = in.takeFlag();
    in = new BitPacker(packedLateSteps);
    for (ModelNode node : nodes) {
      node.votedTentatively = in.takeFlag();
      node.notedArchiving = in.takeFlag();
    }
    reboots.disk.notedArchiving = in.takeFlag();
    original.notedArchiving = in.takeFlag();
    guestTentatives = in.take(4);
  }

  /// A new cluster, whose three homes are in sync.
  static ModelState first() {
    var state = new ModelState(0, 0, 0, 0);
    for (int home = A; home <= C; home++) {
      state.nodes[home].complete = true;
      state.nodes[home].inSync = true;
    }
    return state;
  }

  static boolean contains(int set, int node) {
    return (set & setOf(node)) != 0;
  }

  static int setOf(int node) {
    return 1 << node;
  }

  static int homesAt(int placement) {
    return setOf(A) | setOf(B) | setOf(placement == 1 ? D : C);
  }

  static int replacedAt(int placement) {
    return placement == 2 ? D : C;
  }

  /// By the placement that it knows.
  boolean isHome(int node) {
    return contains(homesAt(nodes[node].placement), node);
  }

  long packNodes() {
    var out = new BitPacker(0);
    for (ModelNode node : nodes) {
      node.packInto(out, true);
    }
    out.put(joining.ordinal(), 2)
        .put(isFinishing)
        .put(nodes[A].hasHeardOfNoVote && nodes[A].copied);
    return out.word();
  }

  int packLateSteps() {
    var out = new BitPacker(0);
    for (ModelNode node : nodes) {
      out.put(node.isTentative()).put(node.notedArchiving && !node.quarantined);
    }
    out.put(reboots.disk.notedArchiving).put(original.notedArchiving);
    return (int) out.put(guestTentatives & guestVotes, 4).word();
  }

  long packReboots() {
    var out = new BitPacker(0);
    for (ModelNode node : nodes) {
      out.put(node.covered && !node.complete);
    }
    reboots.isVoteOfBStale &= contains(guestVotes, B);
    reboots.packInto(out);
    (nodes[noted.home()].isCopying() ? noted : NotedDigest.NONE).packInto(out);
    out.put(nodes[B].hasHeardOfNoVote && nodes[B].copied);
    return out.word();
  }

  /// Leaves out what can no longer matter, so that states which differ only in that are one.
  long packRest() {
    var out = new BitPacker(0);
    out.put(shown, 2).put(placement, 2).put(rejoinedEmpty).put(isReturning).put(rebased);
    out.put(pledgeRequests, 6);
    out.put(guestPlacement, 2).put(guestVotes, 4).put(guestPledges, 4);
    out.put(reading).put(readPlacement, 2).put(reportedNothing, 4).put(losses, 2);
    for (int stage : records) {
      out.put(stage, 2);
    }
    original.packInto(out, false);
    out.put(knowOfSecondDisk, 4).put(isOriginalBack).put(metByOriginal, 4);
    boolean atGuest = staleAtGuest && contains(guestVotes, victim);
    boolean atD = staleAtD && contains(nodes[D].caughtUpWith, victim);
    boolean inADigest = noted.isOfALostDisk() && nodes[noted.home()].isCopying();
    if (atGuest || atD || inADigest || original.complete || isOriginalBack) {
      out.put(atGuest).put(atD).put(victim, 2).put(knowOfRestart, 4);
    }
    return out.word();
  }
}
