package org.quillhouse.trials.model;

import static org.quillhouse.trials.model.ModelState.A;
import static org.quillhouse.trials.model.ModelState.B;
import static org.quillhouse.trials.model.ModelState.C;
import static org.quillhouse.trials.model.ModelState.D;
import static org.quillhouse.trials.model.ModelState.contains;
import static org.quillhouse.trials.model.ModelState.homesAt;
import static org.quillhouse.trials.model.ModelState.replacedAt;
import static org.quillhouse.trials.model.ModelState.setOf;

import org.quillhouse.trials.model.ProtocolModel.Steps;
import org.quillhouse.trials.model.RebootState.Snapshot;
import org.quillhouse.trials.model.Scenario.Feature;

/// Snapshots that pass for a reboot, and the witnesses that tell the two apart (R18).
///
/// A snapshot may be taken in any state, and restored in any later one. A disk's progress comes
/// down to one bit for each node and witness: whether it remembers more than the snapshot has.
/// Nobody is ever obliged to remember, so heartbeats are left out. Only the subject's witnesses are
/// modelled, since any other node's could only say yes.
final class WitnessRules {
  /// The lists that the subject can have. Each pair is a set of three witnesses.
  private static final int[][] LISTS = {{0b011}, {0b110}, {}, {0b011, 0b110}};

  /// With `THREE_PAIRS`, in the place of the last list. Two of these witness a write, and two
  /// clear. Each stands for a pair, since a pair has noted a write if either node has, and clears
  /// only if neither has.
  private static final int[] ANY_TWO_OF_THREE = {0b011, 0b110, 0b101};

  private static final int NOBODY = -1;

  private final Scenario scenario;
  private final ProtocolModel model;
  private final int subject;

  WitnessRules(Scenario scenario, ProtocolModel model) {
    this.scenario = scenario;
    this.model = model;
    subject =
        scenario.has(Feature.SNAPSHOT_A)
            ? A
            : scenario.has(Feature.SNAPSHOT_C) ? C : scenario.has(Feature.SNAPSHOT_D) ? D : NOBODY;
  }

  void steps(ModelState state, Steps steps) {
    RebootState now = state.reboots;
    if (scenario.has(Feature.DEAD_HOME) && !now.isCDead) {
      steps.external(
          "%s DIES for good",
          C,
          next -> {
            next.reboots.isCDead = true;
            next.nodes[C].restart();
          });
    }
    if (subject == NOBODY) {
      return;
    }
    if (scenario.has(Feature.NEW_WITNESSES)) {
      changeWitnesses(state, steps);
    }
    switch (now.snapshot) {
      case NOT_YET -> {
        if (state.losses == 0 || scenario.has(Feature.AT_ONCE)) {
          steps.external("a snapshot of %s is taken", subject, this::takeSnapshot);
        }
      }
      case TAKEN -> {
        if (scenario.has(Feature.WITNESSES)) {
          note(state, steps);
        }
        steps.external("%s reboots from its SNAPSHOT", subject, this::restoreSnapshot);
        if (scenario.has(Feature.COUNTED_WRITES)) {
          steps.external(
              "%s is REVERTED, writes on and reboots",
              subject,
              next -> {
                restoreSnapshot(next);
                next.reboots.witnessesAhead = 0;
                next.reboots.nodesAhead = 0;
              });
        }
      }
      case RESTORED -> steps.automatic("%s is found to be old", subject, this::findOld);
      case OVER -> {}
    }
  }

  boolean mayAnnouncePledge(ModelState state, ModelNode node) {
    return scenario.has(Feature.UNWITNESSED_PLEDGES) || hasWitnessedItsStory(state, node);
  }

  /// The same goes for saying that a quarantine is final.
  boolean mayObject(ModelState state, ModelNode node) {
    return scenario.has(Feature.UNWITNESSED_OBJECTIONS) || hasWitnessedItsStory(state, node);
  }

  /// @param otherVotes how many of the votes behind `request` are not the subject's
  void onPledgeRequest(ModelState state, int request, int otherVotes) {
    if (tracksRequests() && (otherVotes >= 2 || hasGoneBack(state))) {
      state.reboots.requestsForSubject |= request;
    }
  }

  int requestsThatCanReach(ModelState state, int node) {
    return tracksRequests() && node == subject && hasGoneBack(state)
        ? state.reboots.requestsForSubject
        : state.pledgeRequests;
  }

  boolean isSubject(ModelState state, ModelNode node) {
    return subject != NOBODY && node == state.nodes[subject];
  }

  static boolean hasGoneBack(ModelState state) {
    return state.reboots.snapshot.compareTo(Snapshot.TAKEN) > 0;
  }

  /// Without it a request may reach anybody at any time, which only allows more.
  private boolean tracksRequests() {
    return subject != NOBODY && scenario.has(Feature.REBASE) && !scenario.has(Feature.GUEST);
  }

  /// Whether `home` can take anything from `peer`. Neither acts under a placement that is not
  /// witnessed, and an old disk is found out when it greets a node that remembers more.
  boolean mayMeet(ModelState state, int home, int peer) {
    RebootState now = state.reboots;
    if (now.isCDead && (home == C || peer == C)) {
      return false;
    } else if (home != subject && peer != subject) {
      return true;
    } else if (now.snapshot == Snapshot.RESTORED) {
      return (now.nodesAhead & (setOf(home) | setOf(peer))) == 0;
    }
    return hasWitnessedItsPlacement(state, state.nodes[subject]);
  }

  boolean hasWitnessedItsPlacement(ModelState state, ModelNode node) {
    RebootState now = state.reboots;
    return now.snapshot != Snapshot.TAKEN
        || node != state.nodes[subject]
        || (now.disk.placement == node.placement && !hasStoppedBeingANewcomer(now.disk, node))
        || scenario.has(Feature.UNWITNESSED_MOVES)
        || isWitnessed(state, fellowsAndReplaced(state));
  }

  private boolean hasStoppedBeingANewcomer(ModelNode snapshot, ModelNode node) {
    return snapshot.votesProvisionally()
        && !node.votesProvisionally()
        && !scenario.has(Feature.UNWITNESSED_COMPLETION);
  }

  /// Whether a newcomer may count `source` as one that has lost nothing. Like any node that has
  /// just started, that claims nothing until it has met another home (R15).
  boolean isClearedSource(ModelState state, int source) {
    int ahead =
        source == subject && state.reboots.snapshot == Snapshot.RESTORED
            ? state.reboots.nodesAhead
            : 0;
    boolean hasMetAnother =
        ((setOf(A) | setOf(B)) & ~setOf(source) & ~ahead) != 0
            || (source != C && (ahead & (setOf(C) | setOf(D))) == 0);
    return scenario.has(Feature.UNCLEARED_SOURCES) || (hasMetAnother && isCleared(state, source));
  }

  /// A disk that may be old claims nothing until it is cleared, or both other homes have greeted
  /// it.
  boolean mayClaim(ModelState state, int node) {
    return node != subject
        || state.reboots.snapshot != Snapshot.RESTORED
        || !state.nodes[node].copied
        || !state.isHome(node)
        || isCleared(state, node)
        || (state.reboots.nodesAhead & fellows(state)) == 0;
  }

  /// Whether `source` may tell `home` that it has heard of that home's start (R15).
  boolean mayConfirmStart(ModelState state, int home, int source) {
    RebootState now = state.reboots;
    return home != B
        || source != subject
        || now.snapshot != Snapshot.TAKEN
        || !now.isVoteOfBStale
        || now.diskKnowsOfB
        || scenario.has(Feature.UNWITNESSED_STARTS)
        || isWitnessed(state, fellows(state));
  }

  boolean isCleared(ModelState state, int node) {
    boolean isNewcomerInDoubt =
        node == D
            && (state.joining == ModelState.Joining.IN_DOUBT
                || state.joining == ModelState.Joining.NEVER_COMPLETE);
    if (!scenario.has(Feature.WITNESSES)
        || !(state.nodes[node].isUnverified() || isNewcomerInDoubt)) {
      return false;
    } else if (node != subject) {
      return true;
    }
    RebootState now = state.reboots;
    int against =
        (now.snapshot == Snapshot.RESTORED ? now.witnessesAhead : 0)
            | (scenario.has(Feature.BLANK_WITNESS_CLEARS) ? 0 : now.blankWitnesses);
    int needed = scenario.has(Feature.ONE_WITNESS_CLEARS) ? 1 : 2;
    for (int pair : pairsOf(now.list)) {
      if (Integer.bitCount(pair & ~against) >= needed) {
        return true;
      }
    }
    return false;
  }

  /// The code asks of every cleared home that it has seen its source complete. The model shows that
  /// this is needed only if another disk has run in between.
  boolean mayBeTheOnlySource(ModelState state, int home, int source) {
    boolean isStranger =
        source == D
            && state.isOriginalBack
            && home == state.victim
            && !state.reboots.originalSawD
            && !contains(state.metByOriginal, C);
    return state.isHome(source)
        && state.nodes[home].complete
        && state.nodes[source].complete
        && (!isStranger || scenario.has(Feature.ANY_ONLY_SOURCE));
  }

  private boolean hasWitnessedItsStory(ModelState state, ModelNode node) {
    RebootState now = state.reboots;
    return now.snapshot != Snapshot.TAKEN
        || node != state.nodes[subject]
        || !hasWrittenItsStory(state)
        || isWitnessed(state, fellows(state));
  }

  private boolean hasWrittenItsStory(ModelState state) {
    ModelNode node = state.nodes[subject];
    ModelNode disk = state.reboots.disk;
    return node.content != disk.content
        || node.pledged != disk.pledged
        || node.quarantined != disk.quarantined;
  }

  private boolean isWitnessed(ModelState state, int fellows) {
    if (!scenario.has(Feature.WITNESSES)) {
      return true;
    }
    RebootState now = state.reboots;
    int noted = now.nodesAhead & fellows;
    return (isWitnessedBy(now, now.list) && isWitnessedBy(now, now.oldList))
        || (scenario.has(Feature.ONE_FELLOW_WITNESSES) ? noted != 0 : noted == fellows);
  }

  private boolean isWitnessedBy(RebootState now, int list) {
    int noted = 0;
    for (int pair : pairsOf(list)) {
      noted += (pair & now.witnessesAhead) != 0 ? 1 : 0;
    }
    return noted == pairsOf(list).length || (noted > 0 && scenario.has(Feature.ONE_PAIR_WITNESSES));
  }

  private int[] pairsOf(int list) {
    return list == LISTS.length - 1 && scenario.has(Feature.THREE_PAIRS)
        ? ANY_TWO_OF_THREE
        : LISTS[list];
  }

  private int fellows(ModelState state) {
    return homesAt(state.nodes[subject].placement) & ~setOf(subject);
  }

  private int fellowsAndReplaced(ModelState state) {
    int placement = state.nodes[subject].placement;
    boolean hasReplaced =
        placement > 0
            && ((homesAt(placement) | setOf(replacedAt(placement))) & setOf(subject)) != 0
            && !scenario.has(Feature.FORGET_THE_REPLACED);
    return (fellows(state) | (hasReplaced ? setOf(replacedAt(placement)) : 0)) & ~setOf(subject);
  }

  private void note(ModelState state, Steps steps) {
    // While the list stays the same, its two witnesses are alike.
    for (int each = 0; each < (scenario.has(Feature.NEW_WITNESSES) ? 3 : 1); each++) {
      int witness = setOf(each);
      steps.automatic(
          "a witness notes the disk of %s",
          subject, next -> next.reboots.witnessesAhead |= witness);
    }
    if (state.reboots.witnessesAhead == 0 || scenario.has(Feature.NEW_WITNESSES)) {
      int fewest = scenario.has(Feature.ONE_FELLOW_WITNESSES) ? setOf(B) : fellows(state);
      for (int nodes : new int[] {fewest, fellowsAndReplaced(state)}) {
        steps.automatic(
            "other homes note the disk of %s", subject, next -> next.reboots.nodesAhead |= nodes);
      }
    }
  }

  private void changeWitnesses(ModelState state, Steps steps) {
    RebootState now = state.reboots;
    boolean isVerified = !state.nodes[subject].copied;
    if (now.list == now.oldList && (isVerified || scenario.has(Feature.CHANGE_WHILE_UNVERIFIED))) {
      for (int each = 0; each < LISTS.length; each++) {
        int list = each;
        steps.automatic(
            LISTS[list].length == 0 ? "%s goes without witnesses" : "%s takes other witnesses",
            subject,
            next -> next.reboots.list = list);
      }
    }
    if (now.snapshot != Snapshot.TAKEN
        || now.list == now.listOnDisk
        || isWitnessedBy(now, now.oldList)
        || scenario.has(Feature.UNWITNESSED_CHANGE)) {
      steps.automatic(
          "%s drops its old list", subject, next -> next.reboots.oldList = next.reboots.list);
    }
    if (isVerified) {
      steps.automatic(
          "%s introduces itself to its witnesses",
          subject,
          next -> {
            RebootState then = next.reboots;
            then.witnessesAhead |= then.snapshot == Snapshot.TAKEN ? then.blankWitnesses : 0;
            then.blankWitnesses = 0;
          });
    }
    // A witness that reboots has all that it has answered, so that is no step unless this is
    // broken.
    if (scenario.has(Feature.NOTED_IN_MEMORY)) {
      steps.external("the witnesses REBOOT", subject, next -> next.reboots.witnessesAhead = 0);
    }
    steps.external(
        "a witness comes back with an EMPTY disk",
        subject,
        next -> {
          next.reboots.witnessesAhead &= ~setOf(1);
          next.reboots.blankWitnesses |= setOf(1);
        });
  }

  private void takeSnapshot(ModelState state) {
    RebootState now = state.reboots;
    now.snapshot = Snapshot.TAKEN;
    now.disk = state.nodes[subject];
    now.recordOnDisk = subject == D ? 0 : state.records[subject];
    now.listOnDisk = now.list;
    now.diskKnowsOfB = contains(now.knowOfB, subject);
  }

  private void restoreSnapshot(ModelState state) {
    RebootState now = state.reboots;
    model.replaceDisk(state, subject, now.disk);
    if (subject != D) {
      state.records[subject] = now.recordOnDisk;
    }
    model.reboot(state, subject);
    now.list = now.listOnDisk;
    now.oldList = now.listOnDisk;
    now.knowOfB &= now.diskKnowsOfB ? ~0 : ~setOf(subject);
    now.snapshot = Snapshot.RESTORED;
    now.disk = new ModelNode();
    now.recordOnDisk = 0;
    now.listOnDisk = 0;
    now.diskKnowsOfB = false;
  }

  /// The code keeps the claim with each proof. Here D's would pass for one of a trusted disk, once
  /// `node` stops being unverified.
  static void dropUnverifiedProof(ModelState state, int node) {
    state.nodes[D].caughtUpWith &= state.nodes[node].copied ? ~setOf(node) : ~0;
  }

  private void findOld(ModelState state) {
    dropUnverifiedProof(state, subject);
    ModelNode self = state.nodes[subject];
    self.restart();
    self.complete = false;
    self.copied = false;
    self.covered = false;
    self.askedToJoin = false;
    // It ends its connections, which to the others is as if the disk were replaced only now.
    int knowOfRestart = state.staleAtGuest ? state.knowOfRestart : 0;
    model.replaceDisk(state, subject, self);
    state.knowOfRestart = scenario.has(Feature.GUEST) ? knowOfRestart : 0;
    state.losses--;
    onCaughtUpWithBoth(state, subject);
  }

  /// No memory of an earlier incarnation can void what `node` has now earned (R11).
  void onCaughtUpWithBoth(ModelState state, int node) {
    RebootState now = state.reboots;
    if (node == subject && now.snapshot == Snapshot.RESTORED) {
      now.snapshot = Snapshot.OVER;
      now.nodesAhead = 0;
      now.witnessesAhead = 0;
    }
  }
}
