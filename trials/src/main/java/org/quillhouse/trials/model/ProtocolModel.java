package org.quillhouse.trials.model;

import static org.quillhouse.trials.model.ModelNode.NOTHING;
import static org.quillhouse.trials.model.ModelNode.X;
import static org.quillhouse.trials.model.ModelNode.Y;
import static org.quillhouse.trials.model.ModelState.A;
import static org.quillhouse.trials.model.ModelState.B;
import static org.quillhouse.trials.model.ModelState.C;
import static org.quillhouse.trials.model.ModelState.D;
import static org.quillhouse.trials.model.ModelState.JOINED;
import static org.quillhouse.trials.model.ModelState.MAY_BE_COMPLETE;
import static org.quillhouse.trials.model.ModelState.MAY_VOTE;
import static org.quillhouse.trials.model.ModelState.contains;
import static org.quillhouse.trials.model.ModelState.homesAt;
import static org.quillhouse.trials.model.ModelState.replacedAt;
import static org.quillhouse.trials.model.ModelState.setOf;
import static org.quillhouse.trials.model.Scenario.Feature.AT_ONCE;
import static org.quillhouse.trials.model.Scenario.Feature.CLONE;
import static org.quillhouse.trials.model.Scenario.Feature.COPY_FROM_ONE;
import static org.quillhouse.trials.model.Scenario.Feature.COUNT_NEWCOMER;
import static org.quillhouse.trials.model.Scenario.Feature.COVER;
import static org.quillhouse.trials.model.Scenario.Feature.DEAF_NEWCOMER;
import static org.quillhouse.trials.model.Scenario.Feature.DELETE_EARLY;
import static org.quillhouse.trials.model.Scenario.Feature.EARLY_PROOF;
import static org.quillhouse.trials.model.Scenario.Feature.EARLY_QUARANTINE;
import static org.quillhouse.trials.model.Scenario.Feature.EARLY_REBASE;
import static org.quillhouse.trials.model.Scenario.Feature.FORGER;
import static org.quillhouse.trials.model.Scenario.Feature.FORGET_PLEDGES;
import static org.quillhouse.trials.model.Scenario.Feature.FORGET_QUARANTINES;
import static org.quillhouse.trials.model.Scenario.Feature.GUEST;
import static org.quillhouse.trials.model.Scenario.Feature.MEET_ANY_HOME;
import static org.quillhouse.trials.model.Scenario.Feature.MIX_PLACEMENTS;
import static org.quillhouse.trials.model.Scenario.Feature.MOVE;
import static org.quillhouse.trials.model.Scenario.Feature.MOVE_BACK;
import static org.quillhouse.trials.model.Scenario.Feature.NEXT_LOSS;
import static org.quillhouse.trials.model.Scenario.Feature.NO_NEWS_OF_RESTART;
import static org.quillhouse.trials.model.Scenario.Feature.NO_PLEDGES;
import static org.quillhouse.trials.model.Scenario.Feature.NO_REGISTERING;
import static org.quillhouse.trials.model.Scenario.Feature.NO_SEAL;
import static org.quillhouse.trials.model.Scenario.Feature.ONE_VOTE;
import static org.quillhouse.trials.model.Scenario.Feature.PLEDGE_ON_TENTATIVE_VOTES;
import static org.quillhouse.trials.model.Scenario.Feature.PUT_BACK;
import static org.quillhouse.trials.model.Scenario.Feature.READ;
import static org.quillhouse.trials.model.Scenario.Feature.REBASE;
import static org.quillhouse.trials.model.Scenario.Feature.REBASE_ON_TWO;
import static org.quillhouse.trials.model.Scenario.Feature.REBOOT;
import static org.quillhouse.trials.model.Scenario.Feature.REBOOT_B;
import static org.quillhouse.trials.model.Scenario.Feature.RECORDS;
import static org.quillhouse.trials.model.Scenario.Feature.RECOVER_UNASKED;
import static org.quillhouse.trials.model.Scenario.Feature.REFILL_FROM_PREDECESSOR;
import static org.quillhouse.trials.model.Scenario.Feature.REFUSE_PLEDGES;
import static org.quillhouse.trials.model.Scenario.Feature.RESTORES_SNAPSHOTS;
import static org.quillhouse.trials.model.Scenario.Feature.ROLLBACK;
import static org.quillhouse.trials.model.Scenario.Feature.SCRIPT;
import static org.quillhouse.trials.model.Scenario.Feature.SKIP_QUARANTINED;
import static org.quillhouse.trials.model.Scenario.Feature.STALE_PLEDGES;
import static org.quillhouse.trials.model.Scenario.Feature.TAKE_SIDES;
import static org.quillhouse.trials.model.Scenario.Feature.TRUST_COPY;
import static org.quillhouse.trials.model.Scenario.Feature.TRUST_DIGESTS;
import static org.quillhouse.trials.model.Scenario.Feature.TRUST_OWN_VOTES;
import static org.quillhouse.trials.model.Scenario.Feature.TWICE;
import static org.quillhouse.trials.model.Scenario.Feature.TWO_RECORDS;
import static org.quillhouse.trials.model.Scenario.Feature.UNUSED_MOVE;
import static org.quillhouse.trials.model.Scenario.Feature.WIPE;
import static org.quillhouse.trials.model.Scenario.Feature.WITNESSES;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.quillhouse.trials.model.ModelState.Joining;

/// The rules, as the steps that are possible in each state, and the promises that must hold in all.
///
/// No step is ever obliged to happen, which covers every pause, cut and delay. So a home that goes
/// ahead without a silent one is simply one that has not caught up with it yet. A home counts the
/// other homes' votes in one step; only the guest keeps votes that may have gone stale.
final class ProtocolModel {
  /// Receives each possible step. In its `description`, a first `%s` stands for `node`, and a
  /// second for `other`.
  interface Steps {
    /// @param isAutomatic whether the cluster does this by itself, with no fault and no new offer
    void add(
        String description, int node, int other, boolean isAutomatic, Consumer<ModelState> change);

    default void automatic(String description, int node, int other, Consumer<ModelState> change) {
      add(description, node, other, true, change);
    }

    default void automatic(String description, int node, Consumer<ModelState> change) {
      add(description, node, node, true, change);
    }

    default void external(String description, int node, Consumer<ModelState> change) {
      add(description, node, node, false, change);
    }
  }

  static final String TWO_CONTENTS = "two contents were shown for one id";
  static final String TWICE_SAVED = "what was made again under other ids was shown as well";
  static final String OLD_READ = "a read lacks what was saved before it began";
  static final String LOST = "what was shown is on no disk";
  static final String ONE_COPY = "what was shown is on one disk, though three homes are in sync";
  static final String EXPOSED = "what was shown has neither three copies nor two pledges";

  private final Scenario scenario;
  private final WitnessRules witnesses;
  private final CoverRules covers;
  private final EqualDigestRules digests;
  private final LateStepRules lateSteps;
  private final int lastNode;
  private final int lastContent;

  ProtocolModel(Scenario scenario) {
    this.scenario = scenario;
    witnesses = new WitnessRules(scenario, this);
    covers = new CoverRules(scenario, this, witnesses);
    digests = new EqualDigestRules(scenario, this, witnesses);
    lateSteps = new LateStepRules(scenario, this, witnesses);
    lastNode = scenario.has(MOVE) ? D : C;
    lastContent = scenario.has(FORGER) ? Y : X;
  }

  /// The promise that `state` breaks, if any.
  Optional<String> violation(ModelState state) {
    if (state.shown == NOTHING) {
      return Optional.empty();
    } else if (state.shown == (X | Y)) {
      return Optional.of(TWO_CONTENTS);
    } else if (state.rebased) {
      return Optional.of(TWICE_SAVED);
    } else if (Integer.bitCount(state.reportedNothing) >= 2) {
      return Optional.of(OLD_READ);
    }
    long copies = Arrays.stream(state.nodes).filter(it -> it.content == state.shown).count();
    if (copies == 0 && (!scenario.has(AT_ONCE) || count(state, state.placement, _ -> true) >= 2)) {
      return Optional.of(LOST);
    }
    // After an equivocation a home may hold other content until it hears what was saved, and
    // pledges protect the id meanwhile.
    boolean isShort = copies == 1 && hasThreeHomesInSync(state) && !scenario.has(FORGER);
    if (isShort) {
      return Optional.of(ONE_COPY);
    }
    return scenario.has(NEXT_LOSS) && isExposed(state) ? Optional.of(EXPOSED) : Optional.empty();
  }

  /// Whether the shard is whole, and yet its disks no longer show what saved the step (R5). After
  /// one more lost disk, a rival could then have the last copy dropped.
  private boolean isExposed(ModelState state) {
    Predicate<ModelNode> hasIt = it -> it.content == state.shown;
    return hasThreeHomesInSync(state)
        && count(state, state.placement, hasIt) < 3
        && count(state, state.placement, hasIt.and(it -> it.pledged)) < 2;
  }

  /// Whether there is nothing left to repair. It must be possible to get here by automatic steps.
  boolean isHealed(ModelState state) {
    Predicate<ModelNode> hasIt = it -> it.knowsSaved && it.content == state.shown;
    int homes = state.reboots.isCDead ? 2 : 3;
    return count(state, state.placement, it -> it.complete) == homes
        && (state.shown == NOTHING || count(state, state.placement, hasIt) == homes);
  }

  void steps(ModelState state, Steps steps) {
    for (int node = A; node <= lastNode; node++) {
      restart(state, node, steps);
      reboot(state, node, steps);
      loseDisk(state, node, steps);
      hearOfMove(state, node, steps);
      if (state.isHome(node)) {
        takeOffer(state, node, steps);
        answerPledgeRequest(state, node, steps);
        countVotes(state, node, steps);
        yieldToObjection(state, node, steps);
        quarantineOnRequest(state, node, steps);
        lateSteps.steps(state, node, steps);
        for (int peer = A; peer <= lastNode; peer++) {
          boolean samePlacement = state.nodes[peer].placement == state.nodes[node].placement;
          if (peer != node
              && samePlacement
              && witnesses.mayMeet(state, node, peer)
              && (state.isHome(peer) || isReplaced(state, peer))) {
            follow(state, node, peer, steps);
            catchUp(state, node, peer, steps);
            digests.rememberDigest(state, node, peer, steps);
          }
        }
        hearOfNoVote(state, node, steps);
        takeForwardedOffer(state, node, steps);
        dropStalePledge(state, node, steps);
        becomeInSync(state, node, steps);
        if (scenario.has(COVER)) {
          covers.steps(state, node, steps);
        }
      }
    }
    witnesses.steps(state, steps);
    if (scenario.has(MOVE)) {
      move(state, steps);
    }
    if (scenario.has(RECORDS)) {
      register(state, steps);
      reviewJoining(state, steps);
      reviewReturn(state, steps);
    }
    if (scenario.has(REBASE)) {
      rebase(state, steps);
    }
    if (scenario.has(PUT_BACK)) {
      putBack(state, steps);
    }
    if (scenario.has(GUEST)) {
      guest(state, steps);
    }
    if (scenario.has(READ)) {
      read(state, steps);
    }
  }

  // Saving (R5).

  /// A home logs, and votes for, the first content that it gets.
  private void takeOffer(ModelState state, int home, Steps steps) {
    ModelNode self = state.nodes[home];
    if (self.content == NOTHING
        && !self.quarantined
        && !self.isCopying()
        && !self.refusesNewSteps()) {
      steps.external("%s logs X from a laptop", home, next -> log(next.nodes[home], X));
      if (lastContent == Y) {
        steps.external("%s logs Y from a laptop", home, next -> next.nodes[home].content = Y);
      }
    }
  }

  private void log(ModelNode node, int content) {
    node.content = content;
    node.votedTentatively = node.inSync && scenario.has(SCRIPT);
  }

  /// Three plain votes save a step, and so do two pledges. With two votes, a home asks for pledges.
  private void countVotes(ModelState state, int home, Steps steps) {
    ModelNode self = state.nodes[home];
    int content = self.content;
    if (content == NOTHING || self.knowsSaved) {
      return;
    }
    int pledges =
        count(
            state,
            self.placement,
            it -> it.content == content && it.pledged && witnesses.mayAnnouncePledge(state, it));
    int votes = count(state, self.placement, it -> it.content == content && !it.pledged);
    int provisional = count(state, self.placement, this::isProvisional);
    if (isSaved(votes - provisional, pledges)) {
      steps.automatic(
          content == X ? "%s counts the votes, and SHOWS X" : "%s counts the votes, and SHOWS Y",
          home,
          next -> {
            next.nodes[home].learnSaved(content);
            next.shown |= content;
          });
    }
    int tentative =
        content == X && !scenario.has(PLEDGE_ON_TENTATIVE_VOTES)
            ? count(state, self.placement, ModelNode::isTentative)
            : 0;
    if (votes + pledges - tentative < 2) {
      return;
    }
    if (scenario.has(FORGER)) {
      int request = pledgeRequest(self.placement, content);
      int otherVotes =
          count(
              state,
              self.placement,
              it -> it.content == content && !witnesses.isSubject(state, it));
      steps.automatic(
          "%s asks for pledges",
          home,
          next -> {
            next.pledgeRequests |= request;
            witnesses.onPledgeRequest(next, request, otherVotes);
          });
    } else {
      // With one content, a request that arrives late can do no harm, so it need not be kept.
      pledge(state, home, content, steps);
    }
  }

  private boolean isSaved(int votes, int pledges) {
    if (scenario.has(ONE_VOTE) || scenario.has(NO_PLEDGES)) {
      return votes + pledges >= (scenario.has(ONE_VOTE) ? 1 : 2);
    }
    return votes == 3 || pledges >= 2;
  }

  private boolean isProvisional(ModelNode node) {
    return node.votesProvisionally() && !scenario.has(COUNT_NEWCOMER);
  }

  private void answerPledgeRequest(ModelState state, int home, Steps steps) {
    ModelNode self = state.nodes[home];
    if (self.content != NOTHING
        && (witnesses.requestsThatCanReach(state, home)
                & pledgeRequest(self.placement, self.content))
            != 0) {
      pledge(state, home, self.content, steps);
    }
  }

  /// A pledge takes the place of any content that is neither pledged nor saved.
  private void pledge(ModelState state, int home, int content, Steps steps) {
    ModelNode self = state.nodes[home];
    boolean refuses = scenario.has(REFUSE_PLEDGES) && hasOnlyAQuarantine(self) && !self.isCopying();
    if (!self.pledged && !self.knowsSaved && !refuses && !scenario.has(NO_PLEDGES)) {
      steps.automatic(
          content == X ? "%s pledges X" : "%s pledges Y",
          home,
          next -> next.nodes[home].pledge(content));
    }
  }

  private static int pledgeRequest(int placement, int content) {
    return content << (2 * placement);
  }

  /// A home drops content that it has not pledged, if a home that is in sync will not take it.
  private void yieldToObjection(ModelState state, int home, Steps steps) {
    ModelNode self = state.nodes[home];
    Predicate<ModelNode> objects =
        it -> it.content == NOTHING ? it.quarantined : it.content != self.content;
    if (self.content != NOTHING
        && !self.pledged
        && !self.knowsSaved
        && !(self.copied && isTooEarly(state, home))
        && count(state, self.placement, objects.and(it -> witnesses.mayObject(state, it))) > 0) {
      steps.automatic(
          "%s drops what another objects to", home, next -> next.nodes[home].setAside());
    }
  }

  /// A guest that has met another content asks the homes to vote for no more of the author.
  private void quarantineOnRequest(ModelState state, int home, Steps steps) {
    ModelNode self = state.nodes[home];
    if (scenario.has(CLONE) && !self.quarantined && !self.isCopying()) {
      steps.external(
          "%s is asked to quarantine the author",
          home, next -> next.nodes[home].quarantined = true);
    }
  }

  /// What a home learns from its subscription to another home, or to the former one.
  private void follow(ModelState state, int home, int peer, Steps steps) {
    ModelNode self = state.nodes[home];
    ModelNode other = state.nodes[peer];
    boolean ignoresUnsaved = self.isCopying() && !trusts(state, home, peer);
    if (other.content != NOTHING
        && self.content == NOTHING
        && (!self.quarantined || waivesQuarantine(state, home, other.content))
        && !self.refusesNewSteps()
        && !ignoresUnsaved) {
      steps.automatic(
          "%s logs what %s has", home, peer, next -> log(next.nodes[home], other.content));
    }
    if (other.knowsSaved && !self.knowsSaved) {
      steps.automatic(
          "%s is streamed what %s has saved",
          home, peer, next -> next.nodes[home].learnSaved(other.content));
    }
    if (other.pledged
        && mayCopyFrom(state, home, peer)
        && passesOnPledges(state, peer)
        && !isTooEarly(state, home)) {
      pledge(state, home, other.content, steps);
    }
    if (ignoresUnsaved) {
      return;
    }
    boolean isEarly = other.knowsSaved && scenario.has(EARLY_QUARANTINE);
    if (mustInherit(self, other) && (holdsContentOf(self, other) || isEarly)) {
      steps.automatic(
          "%s inherits the quarantine of %s",
          home,
          peer,
          next -> {
            ModelNode heir = next.nodes[home];
            heir.quarantined = true;
            if (other.content == NOTHING && !heir.pledged && !heir.knowsSaved) {
              heir.setAside();
            }
          });
    }
    if (!self.isCopying()
        && !self.quarantined
        && other.quarantined
        && (other.complete || other.inSync || other.covered)
        && state.isHome(peer)) {
      steps.automatic(
          "%s takes over the quarantine of %s",
          home, peer, next -> next.nodes[home].quarantined = true);
    }
    boolean takesNoSide = self.isCopying() && !self.pledged && !scenario.has(TAKE_SIDES);
    if ((self.content | other.content) == (X | Y)
        && !self.knowsSaved
        && (!self.quarantined || takesNoSide)) {
      steps.automatic(
          "%s quarantines the author, since %s has other content",
          home,
          peer,
          next -> {
            next.nodes[home].quarantined = true;
            if (takesNoSide) {
              next.nodes[home].setAside();
            }
          });
    }
  }

  /// An unclean newcomer has cast no vote, so it takes what two intact sources have. In the code no
  /// third may differ either, but that one may be silent.
  private boolean waivesQuarantine(ModelState state, int home, int content) {
    return state.nodes[home].isCopying()
        && state.nodes[home].votesProvisionally()
        && !isCleanNewcomer(state, home)
        && countIntactSources(state, home, it -> state.nodes[it].content == content) >= 2;
  }

  /// The home that was replaced is a guest now, and forwards a laptop's Y without storing it.
  private void takeForwardedOffer(ModelState state, int home, Steps steps) {
    ModelNode self = state.nodes[home];
    int former = replacedAt(self.placement);
    ModelNode other = state.nodes[former];
    if (!scenario.has(MOVE_BACK)
        || lastContent != Y
        || !self.isCopying()
        || !isReplaced(state, former)
        || other.content != NOTHING
        || other.quarantined
        || !trusts(state, home, former)) {
      return;
    }
    if (self.content == NOTHING && !self.quarantined) {
      steps.add(
          "%s logs Y, which %s forwards",
          home, former, false, next -> next.nodes[home].content = Y);
    } else if (self.content == X && !self.pledged && !self.knowsSaved) {
      steps.add(
          "%s drops X, since %s forwards Y",
          home, former, false, next -> next.nodes[home].setAside());
    }
  }

  /// Whether `peer` is a source of `home` that has all that its slot has voted for.
  boolean isIntactSource(ModelState state, int home, int peer) {
    ModelNode self = state.nodes[home];
    ModelNode other = state.nodes[peer];
    return peer != home
        && other.placement == self.placement
        && (state.isHome(peer) || isReplaced(state, peer))
        && mayCopyFrom(state, home, peer)
        && witnesses.mayMeet(state, home, peer)
        && (other.inSync
            || other.isSource()
            || reliesOnOldDisk(state, home, peer)
            || (hasOwnVotes(state, peer) && scenario.has(TRUST_OWN_VOTES)));
  }

  /// A home that is copying takes unsaved steps and quarantines only from an intact source.
  private boolean trusts(ModelState state, int home, int peer) {
    return isIntactSource(state, home, peer) && !isTooEarly(state, home);
  }

  /// A clean newcomer takes nothing unsaved, pledged or not, until it has two intact sources. Nor
  /// does a disk that may be old, unless it is cleared.
  boolean isTooEarly(ModelState state, int home) {
    return state.nodes[home].isCopying()
        && (isCleanNewcomer(state, home)
            || state.nodes[home].copied
            || state.nodes[home].covered
            || (home == D && state.joining == Joining.IN_DOUBT))
        && countIntactSources(state, home, _ -> true)
            < (state.nodes[home].complete && witnesses.isCleared(state, home) ? 1 : 2);
  }

  private int countIntactSources(ModelState state, int home, IntPredicate test) {
    int count = 0;
    for (int peer = A; peer <= lastNode; peer++) {
      count += isIntactSource(state, home, peer) && test.test(peer) ? 1 : 0;
    }
    return count;
  }

  private static boolean isReplaced(ModelState state, int node) {
    return state.nodes[node].placement > 0 && node == replacedAt(state.nodes[node].placement);
  }

  /// Whether `node` was replaced before it was complete, and has the disk with which it joined.
  private static boolean hasOwnVotes(ModelState state, int node) {
    return isReplaced(state, node)
        && node == D
        && state.nodes[D].votesProvisionally()
        && state.joining != Joining.NEVER_COMPLETE;
  }

  /// Whether C has taken its slot back from a node that has only its own votes, and may use those.
  private static boolean reliesOnOwnVotes(ModelState state, int home) {
    return home == C && state.isReturning && hasOwnVotes(state, D);
  }

  static boolean isCleanNewcomer(ModelState state, int node) {
    return state.nodes[node].votesProvisionally()
        && (node == D ? state.joining != Joining.UNCLEAN : state.rejoinedEmpty);
  }

  /// Whether sources whose disks may be old count for `home`, which then needs all its sources.
  private boolean reliesOnOldDisks(ModelState state, int home) {
    return state.nodes[home].copied
        || (scenario.has(RECORDS) && home == D && isCleanNewcomer(state, D));
  }

  /// Whether `peer` counts for `home` though its disk may be old, or it is only covered (R19).
  private boolean reliesOnOldDisk(ModelState state, int home, int peer) {
    ModelNode self = state.nodes[home];
    ModelNode other = state.nodes[peer];
    if (!other.complete) {
      return other.covered && self.isUnverified();
    }
    return (reliesOnOldDisks(state, home) || (self.covered && other.isUnverified()))
        && witnesses.mayClaim(state, peer);
  }

  /// A disk that has been away keeps its pledges to itself until it is in sync.
  private boolean passesOnPledges(ModelState state, int node) {
    return state.nodes[node].inSync
        || state.nodes[node].complete
        || state.nodes[node].covered
        || isCleanNewcomer(state, node)
        || reliesOnOwnVotes(state, node)
        || scenario.has(STALE_PLEDGES);
  }

  private void dropStalePledge(ModelState state, int home, Steps steps) {
    if (mayHaveStalePledge(state, home)
        && countIntactSources(state, home, peer -> hasOnlyAQuarantine(state.nodes[peer])) >= 2) {
      steps.automatic(
          "%s drops a stale pledge",
          home,
          next -> {
            next.nodes[home].pledged = false;
            next.nodes[home].setAside();
          });
    }
  }

  private boolean mayHaveStalePledge(ModelState state, int home) {
    ModelNode self = state.nodes[home];
    return self.pledged && !self.knowsSaved && !passesOnPledges(state, home);
  }

  private static boolean hasOnlyAQuarantine(ModelNode node) {
    return node.quarantined && node.content == NOTHING;
  }

  /// A source's quarantine puts such a pledge in doubt, unless another intact source has none.
  private boolean doubtsItsPledge(ModelState state, int home, int peer) {
    return mayHaveStalePledge(state, home)
        && hasOnlyAQuarantine(state.nodes[peer])
        && countIntactSources(state, home, it -> !hasOnlyAQuarantine(state.nodes[it])) == 0;
  }

  /// R8. A newcomer's quarantine is final only once it is complete.
  private void rebase(ModelState state, Steps steps) {
    Predicate<ModelNode> isFinal =
        it -> hasOnlyAQuarantine(it) && (!it.votesProvisionally() || scenario.has(EARLY_REBASE));
    for (int placement = 0; placement <= state.placement; placement++) {
      if (count(state, placement, isFinal.and(it -> witnesses.mayObject(state, it)))
          >= (scenario.has(REBASE_ON_TWO) ? 2 : 3)) {
        steps.external("the laptop makes its edits AGAIN", A, next -> next.rebased = true);
      }
    }
  }

  /// A home that is copying takes over its source's quarantine, and keeps no more than it has.
  private boolean mustInherit(ModelNode self, ModelNode other) {
    boolean hasMore = other.content == NOTHING && self.content != NOTHING && !self.pledged;
    return self.isCopying()
        && other.quarantined
        && (other.complete || other.inSync || other.covered)
        && (!self.quarantined || hasMore)
        && !scenario.has(FORGET_QUARANTINES);
  }

  /// The guest has offered X. It keeps a vote until it is told that the voter has started again.
  private void guest(ModelState state, Steps steps) {
    for (int each = A; each <= lastNode; each++) {
      int home = each;
      ModelNode voter = state.nodes[home];
      if (counts(state, voter, state.guestPlacement)
          && voter.content == X
          && (voter.pledged ? witnesses.mayAnnouncePledge(state, voter) : !isProvisional(voter))) {
        steps.external(
            voter.pledged ? "the guest gets %s's pledge" : "the guest gets %s's vote",
            home,
            next -> {
              if (next.staleAtGuest && passesOnRestart(next, home)) {
                next.guestVotes &= ~setOf(next.victim);
                next.guestPledges &= ~setOf(next.victim);
                next.staleAtGuest = false;
              }
              if (next.reboots.isVoteOfBStale
                  && (home == B || contains(next.reboots.knowOfB, home))) {
                next.guestVotes &= ~setOf(B);
                next.guestPledges &= ~setOf(B);
                next.reboots.isVoteOfBStale = false;
              }
              next.guestVotes |= setOf(home);
              next.guestTentatives &= ~setOf(home);
              next.guestTentatives |= voter.isTentative() ? setOf(home) : 0;
              next.guestPledges |= voter.pledged ? setOf(home) : 0;
            });
      }
    }
    int pledges = Integer.bitCount(state.guestPledges);
    int votes = Integer.bitCount(state.guestVotes) - pledges;
    if (isSaved(votes, pledges)) {
      steps.external(
          "the guest counts the votes, and SHOWS X",
          A,
          next -> {
            next.shown |= X;
            forgetGuestsVotes(next);
          });
    }
    if (votes + pledges - Integer.bitCount(state.guestTentatives) >= 2) {
      int request = pledgeRequest(state.guestPlacement, X);
      steps.external("the guest asks for pledges", A, next -> next.pledgeRequests |= request);
    }
    if (state.guestPlacement < state.placement) {
      steps.external(
          "the guest hears of the move",
          A,
          next -> {
            next.guestPlacement = next.placement;
            forgetGuestsVotes(next);
          });
    }
  }

  private static void forgetGuestsVotes(ModelState state) {
    state.guestVotes = 0;
    state.guestPledges = 0;
  }

  // Reading (R10).

  /// A read is answered on the reports of two homes, so it is stale if two can report that they
  /// have nothing.
  private void read(ModelState state, Steps steps) {
    if (state.shown != NOTHING && !state.reading) {
      for (int each = 0; each <= state.placement; each++) {
        int placement = each;
        steps.external(
            placement == 0 ? "a read begins" : "a read begins, on a node that knows of the move",
            A,
            next -> {
              next.reading = true;
              next.readPlacement = placement;
            });
      }
    }
    for (int each = A; state.reading && each <= lastNode; each++) {
      int home = each;
      if (counts(state, state.nodes[home], state.readPlacement)
          && state.nodes[home].content == NOTHING) {
        steps.external(
            "%s reports that it has nothing", home, next -> next.reportedNothing |= setOf(home));
      }
    }
  }

  // Catching up (R11, R15 and R16).

  /// Whom a home may catch up from: another home, or the former home if this is a newcomer that
  /// still has the disk with which it asked to join.
  private boolean mayCopyFrom(ModelState state, int home, int peer) {
    return state.isHome(peer)
        || (!state.nodes[home].complete && state.nodes[home].askedToJoin)
        || goesByTheOldHomes(state, home);
  }

  /// A rebooted home asks the other two old homes whether the newcomer has registered (R16).
  private void hearOfNoVote(ModelState state, int home, Steps steps) {
    ModelNode self = state.nodes[home];
    if (!scenario.has(UNUSED_MOVE) || home > B || !self.isUnverified() || self.placement != 1) {
      return;
    }
    IntPredicate saysSo =
        it ->
            it != home
                && state.records[it] == JOINED
                && (state.nodes[it].isSource() || state.nodes[it].isUnverified())
                && witnesses.mayMeet(state, home, it)
                && witnesses.mayConfirmStart(state, home, it);
    if (!self.hasHeardOfNoVote
        && countRecords(state, 1, saysSo) >= (scenario.has(TWO_RECORDS) ? 1 : 2)) {
      steps.automatic(
          "%s hears that D has never voted",
          home,
          next -> {
            IntStream.rangeClosed(A, C).filter(saysSo).forEach(it -> hearOfStart(next, home, it));
            next.nodes[home].hasHeardOfNoVote = true;
            next.nodes[home].caughtUpWith = 0;
          });
    }
  }

  /// Whether C is a source of `home` in the place of D.
  private static boolean goesByTheOldHomes(ModelState state, int home) {
    ModelNode self = state.nodes[home];
    return self.hasHeardOfNoVote
        && self.isUnverified()
        && self.placement == 1
        && state.records[home] == JOINED;
  }

  private void catchUp(ModelState state, int home, int peer, Steps steps) {
    ModelNode self = state.nodes[home];
    ModelNode other = state.nodes[peer];
    boolean isOwnVotes = peer == D && reliesOnOwnVotes(state, home);
    boolean isGoodEnough =
        self.isSource() || other.isSource() || isOwnVotes || reliesOnOldDisk(state, home, peer);
    boolean hasSameDigest = self.content == other.content && self.quarantined == other.quarantined;
    boolean hasSteps =
        (isOwnVotes && !scenario.has(TRUST_OWN_VOTES))
            ? self.knowsSaved || !other.knowsSaved
            : holdsAll(self, other)
                && (holdsContentOf(self, other) || mayGoWithout(state, home, peer))
                && !mustInherit(self, other)
                && !doubtsItsPledge(state, home, peer);
    boolean hasPledge =
        !other.pledged
            || !passesOnPledges(state, peer)
            || (hasSameDigest && scenario.has(TRUST_DIGESTS))
            || self.knowsSaved
            || (self.pledged && self.content == other.content)
            || scenario.has(FORGET_PLEDGES);
    boolean isByDigests = !(hasSteps && hasPledge) && digests.areEqual(state, home, peer);
    if (!self.inSync
        && mayCopyFrom(state, home, peer)
        && isGoodEnough
        && hasOriginalMet(state, home, peer)
        && (self.isSource() || witnesses.mayConfirmStart(state, home, peer))
        && ((hasSteps && hasPledge) || isByDigests)) {
      if (witnesses.isCleared(state, home) && witnesses.mayBeTheOnlySource(state, home, peer)) {
        steps.automatic(
            "%s is cleared, has caught up with %s alone, and is IN SYNC",
            home,
            peer,
            next -> {
              hearOfStart(next, home, peer);
              if (isByDigests) {
                digests.onCaughtUp(next, home, peer);
              }
              forgetRecord(next, home);
              if (scenario.has(RECORDS)) {
                WitnessRules.dropUnverifiedProof(next, home);
              }
              next.nodes[home].inSync = true;
              next.nodes[home].copied = false;
              next.nodes[home].caughtUpWith = 0;
            });
      }
      steps.automatic(
          isByDigests ? "%s has caught up with %s, by digests alone" : "%s has caught up with %s",
          home,
          peer,
          next -> {
            if (isByDigests) {
              digests.onCaughtUp(next, home, peer);
            }
            digests.onReply(next, home, peer);
            if (home == D && next.staleAtD && passesOnRestart(next, peer)) {
              next.nodes[D].caughtUpWith &= ~setOf(next.victim);
              next.staleAtD = false;
            }
            hearOfStart(next, home, peer);
            if (next.original.complete && (home == next.victim || peer == next.victim)) {
              next.knowOfSecondDisk |= setOf(home == next.victim ? peer : home);
            }
            if (home == D && !self.complete && !scenario.has(NO_REGISTERING)) {
              int stage = next.isFinishing ? MAY_BE_COMPLETE : MAY_VOTE;
              next.records[peer] = Math.min(next.records[peer], stage);
            }
            next.nodes[home].caughtUpWith |= setOf(peer);
          });
    }
    if (home == state.victim && scenario.has(EARLY_PROOF)) {
      steps.automatic(
          "%s is told that %s knows of its start",
          home, peer, next -> next.knowOfRestart |= setOf(peer));
    }
  }

  /// `source` has fsynced that `home` has started again, and passes that on (R15).
  void hearOfStart(ModelState state, int home, int source) {
    if (!scenario.has(EARLY_PROOF)) {
      state.knowOfRestart |= home == state.victim ? setOf(source) : 0;
      state.reboots.knowOfB |= home == B ? setOf(source) : 0;
    }
  }

  /// What the other has saved must be saved here. What it has voted for must be here too, unless
  /// the author is quarantined.
  static boolean holdsAll(ModelNode self, ModelNode other) {
    return self.knowsSaved
        || (!other.knowsSaved && (holdsContentOf(self, other) || self.quarantined));
  }

  private static boolean holdsContentOf(ModelNode self, ModelNode other) {
    return other.content == NOTHING || other.content == self.content || self.knowsSaved;
  }

  /// What three votes have saved is on every source. So a home that is copying may go without a
  /// source's content only if another source lacks it, and it keeps no rival content itself.
  private boolean mayGoWithout(ModelState state, int home, int peer) {
    ModelNode self = state.nodes[home];
    if (!self.isCopying()) {
      return true;
    } else if (self.content != NOTHING && !self.pledged && !scenario.has(TAKE_SIDES)) {
      return false;
    }
    int content = state.nodes[peer].content;
    // A clean newcomer's own quarantine shows that its sources have differed.
    return countIntactSources(state, home, it -> state.nodes[it].content != content) > 0
        || isCleanNewcomer(state, home)
        || (self.complete && witnesses.isCleared(state, home))
        || scenario.has(SKIP_QUARANTINED);
  }

  /// Whether a message from `node` follows the news that the node which lost its disk has
  /// restarted.
  boolean passesOnRestart(ModelState state, int node) {
    return !scenario.has(NO_NEWS_OF_RESTART)
        && (node == state.victim || contains(state.knowOfRestart, node));
  }

  private boolean hasEnoughSources(ModelState state, int home) {
    ModelNode self = state.nodes[home];
    int sources = self.caughtUpWith;
    if (goesByTheOldHomes(state, home) && Integer.bitCount(sources & homesAt(0)) == 2) {
      return true;
    } else if (self.complete) {
      return Integer.bitCount(sources & homesAt(self.placement)) >= (self.copied ? 2 : 1);
    }
    if (reliesOnOldDisks(state, home) && Integer.bitCount(sources) < 3) {
      for (int peer = A; peer <= C; peer++) {
        boolean isInDoubt =
            (state.nodes[peer].copied && !witnesses.isClearedSource(state, peer))
                || (peer == C && state.joining != Joining.SURE && !witnesses.isCleared(state, D));
        sources &= isInDoubt ? ~setOf(peer) : ~0;
      }
    }
    return Integer.bitCount(sources) >= (scenario.has(COPY_FROM_ONE) ? 1 : 2);
  }

  private void becomeInSync(ModelState state, int home, Steps steps) {
    ModelNode self = state.nodes[home];
    int homes = Integer.bitCount(self.caughtUpWith & homesAt(self.placement));
    boolean isEnough = hasEnoughSources(state, home);
    boolean isFree =
        home != D || self.complete || !scenario.has(RECORDS) || scenario.has(NO_REGISTERING);
    boolean mayComplete = isFree || state.isFinishing;
    boolean awaitsAnotherHome =
        state.isOriginalBack && home == state.victim && !hasMetAnotherHome(state);
    boolean isDeaf =
        home == D
            && state.knowOfSecondDisk != 0
            && state.victim != D
            && !contains(state.knowOfSecondDisk, D);
    boolean isUnknown =
        home == state.victim
            && state.staleAtGuest
            && scenario.has(EARLY_PROOF)
            && (self.caughtUpWith & ~state.knowOfRestart) != 0;
    if (!self.inSync
        && isEnough
        && mayComplete
        && !isUnknown
        && (!awaitsAnotherHome || homes == 2)
        && (!isDeaf || scenario.has(DEAF_NEWCOMER))) {
      steps.automatic(
          self.complete && homes == 1 ? "%s is IN SYNC, without the silent home" : "%s is IN SYNC",
          home,
          next -> {
            ModelNode node = next.nodes[home];
            if (node.copied && !goesByTheOldHomes(next, home)) {
              forgetRecord(next, home);
            }
            if (!node.isSource()) {
              witnesses.onCaughtUpWithBoth(next, home);
            }
            node.inSync = true;
            node.complete = true;
            node.copied = false;
            node.caughtUpWith = 0;
            next.isReturning &= home != C;
            if (home == D) {
              forgetJoining(next);
            }
          });
    }
    if (!self.inSync
        && isEnough
        && (isCleanNewcomer(state, home) || (self.covered && mayComplete))
        && (scenario.has(FORGER) || scenario.has(RECORDS))) {
      steps.automatic(
          "%s is IN SYNC for this story alone",
          home,
          next -> {
            next.nodes[home].inSync = true;
            next.nodes[home].caughtUpWith = 0;
          });
    }
    if (self.inSync && !self.complete && isFree) {
      steps.automatic(
          "%s has copied the rest",
          home,
          next -> {
            next.nodes[home].complete = true;
            if (home == D) {
              forgetJoining(next);
            }
          });
    }
  }

  // What the old homes record of the newcomer (R13).

  /// A source's record is raised in the step in which D catches up with it. In the code that comes
  /// later, but until then the source does not count.
  private void register(ModelState state, Steps steps) {
    ModelNode self = state.nodes[D];
    if (self.placement != 1 || self.complete || scenario.has(NO_REGISTERING)) {
      return;
    }
    if (!self.inSync && self.caughtUpWith == 0) {
      steps.automatic("%s registers as complete", D, next -> next.isFinishing = true);
    }
    for (int each = A; self.inSync && each <= C; each++) {
      int third = each;
      if (countRecords(state, 1, it -> it != third && state.nodes[it].complete) == 2) {
        steps.automatic(
            "%s has copied the rest, and registered with all but %s",
            D,
            third,
            next -> {
              IntStream.rangeClosed(A, C)
                  .filter(it -> it != third)
                  .forEach(it -> forgetRecord(next, it));
              next.nodes[D].complete = true;
              forgetJoining(next);
            });
      }
    }
  }

  private void reviewJoining(ModelState state, Steps steps) {
    ModelNode self = state.nodes[D];
    if (self.placement != 1
        || self.complete
        || (self.askedToJoin && state.joining != Joining.NEVER_COMPLETE)) {
      return;
    }
    if (countRecords(state, 1, it -> showsNoVote(state, it)) >= 2) {
      Joining joining = state.joining == Joining.SURE ? Joining.UNCLEAN : Joining.SURE;
      steps.automatic("%s hears that it has never voted", D, next -> joinAgain(next, joining));
    }
    IntPredicate showsNeverComplete =
        it -> state.nodes[it].complete && state.records[it] != MAY_BE_COMPLETE;
    if (state.joining == Joining.IN_DOUBT
        && (countRecords(state, 1, showsNeverComplete) >= 2
            || witnesses.isCleared(state, D)
            || scenario.has(RECOVER_UNASKED))) {
      steps.automatic(
          "%s hears that it has never been complete",
          D, next -> joinAgain(next, Joining.NEVER_COMPLETE));
    }
  }

  private static void joinAgain(ModelState state, Joining joining) {
    state.joining = joining;
    state.nodes[D].askedToJoin = true;
    state.nodes[D].covered &= joining != Joining.UNCLEAN;
    state.nodes[D].inSync = false;
    state.nodes[D].caughtUpWith = 0;
  }

  private void reviewReturn(ModelState state, Steps steps) {
    if (state.isReturning
        && state.records[C] == JOINED
        && countRecords(state, 2, it -> showsNoVote(state, it)) > 0) {
      steps.automatic(
          "%s is complete again, since D never voted",
          C,
          next -> {
            next.nodes[C].complete = true;
            next.nodes[C].caughtUpWith = 0;
            next.isReturning = false;
          });
    }
  }

  private static boolean showsNoVote(ModelState state, int home) {
    return state.nodes[home].isSource() && state.records[home] == JOINED;
  }

  private static int countRecords(ModelState state, int placement, IntPredicate test) {
    int count = 0;
    for (int home = A; home <= C; home++) {
      count += state.nodes[home].placement == placement && test.test(home) ? 1 : 0;
    }
    return count;
  }

  private static void forgetRecord(ModelState state, int node) {
    if (node != D) {
      state.records[node] = MAY_BE_COMPLETE;
    }
  }

  private static void forgetJoining(ModelState state) {
    state.joining = Joining.SURE;
    state.isFinishing = false;
  }

  /// D has restarted, and after a reboot also doubts that its disk has all its votes.
  private static void restartNewcomer(ModelState state, boolean hasRebooted) {
    ModelNode self = state.nodes[D];
    Joining was = state.joining;
    forgetJoining(state);
    if (hasRebooted || was == Joining.IN_DOUBT || was == Joining.NEVER_COMPLETE) {
      boolean isClean =
          !self.complete && was != Joining.UNCLEAN && (self.askedToJoin || was == Joining.IN_DOUBT);
      state.joining = isClean ? Joining.IN_DOUBT : Joining.SURE;
      self.askedToJoin = false;
    } else {
      state.joining = was;
    }
  }

  // A disk that is put back (R15).

  /// The original looks as it would after a restart, until it meets a node that has heard of the
  /// disk that ran in its place. Then it is no longer complete.
  private void putBack(ModelState state, Steps steps) {
    int victim = state.victim;
    if (state.original.complete && hasThreeHomesInSync(state)) {
      steps.external(
          "%s's ORIGINAL disk is put back",
          victim,
          next -> {
            ModelNode original = next.original;
            original.copied = scenario.has(RESTORES_SNAPSHOTS) || scenario.has(WITNESSES);
            original.rebooted = scenario.has(WITNESSES);
            replaceDisk(next, victim, original);
            next.original = new ModelNode();
            next.isOriginalBack = true;
          });
    }
    if (scenario.has(MOVE) && state.original.complete && state.knowOfSecondDisk != 0) {
      steps.automatic(
          "%s hears from %s's new disk", D, victim, next -> next.knowOfSecondDisk |= setOf(D));
    }
    for (int each = A; state.isOriginalBack && each <= lastNode; each++) {
      int peer = each;
      if (peer != victim && contains(state.knowOfSecondDisk, peer)) {
        steps.automatic(
            "%s is told by %s that its disk is old",
            victim,
            peer,
            next -> {
              ModelNode self = next.nodes[victim];
              self.restart();
              self.complete = false;
              self.copied = false;
              self.askedToJoin = false;
              next.isOriginalBack = false;
              next.knowOfSecondDisk = 0;
              next.metByOriginal = 0;
            });
      } else if (peer != victim) {
        steps.automatic("%s meets %s", victim, peer, next -> next.metByOriginal |= setOf(peer));
      }
    }
  }

  /// The original and another node catch up only once they have met, and it is a source only once
  /// it has met another home.
  boolean hasOriginalMet(ModelState state, int home, int peer) {
    if (!state.isOriginalBack) {
      return true;
    } else if (peer == state.victim) {
      return contains(state.metByOriginal, home)
          && (state.nodes[home].complete || hasMetAnotherHome(state));
    }
    return home != state.victim || contains(state.metByOriginal, peer);
  }

  /// The newcomer counts only once it is complete, or together with the home that it replaced.
  private boolean hasMetAnotherHome(ModelState state) {
    int homes = homesAt(state.nodes[state.victim].placement);
    boolean newcomerCounts =
        state.isHome(state.victim) && (state.nodes[D].complete || contains(state.metByOriginal, C));
    int trusted = newcomerCounts || scenario.has(MEET_ANY_HOME) ? homes : homes & ~setOf(D);
    return (state.metByOriginal & trusted) != 0;
  }

  // Moving (R13 and R14).

  private void move(ModelState state, Steps steps) {
    // An original that is back claims nothing until it meets another home, which then finds it out.
    boolean areComplete =
        state.nodes[A].isSource()
            && state.nodes[B].isSource()
            && !(state.isOriginalBack && state.victim != C);
    if (state.placement == 0 && areComplete) {
      steps.external(
          "%s asks for C's place, and ZooKeeper grants it",
          D,
          next -> {
            next.placement = 1;
            next.nodes[D].askedToJoin = true;
            if (next.knowOfSecondDisk != 0 && next.victim != C) {
              next.knowOfSecondDisk |= setOf(D);
            }
          });
    }
    ModelNode former = state.nodes[C];
    boolean isUnusedMove =
        former.placement == 1
            && showsNoVote(state, C)
            && countRecords(state, 1, it -> showsNoVote(state, it)) >= 2;
    if (scenario.has(MOVE_BACK)
        && state.placement == 1
        && ((areComplete
                && state.nodes[A].placement + state.nodes[B].placement + former.placement == 3)
            || isUnusedMove)) {
      steps.external(
          "%s asks for its slot back, and ZooKeeper grants it",
          C,
          next -> {
            next.placement = 2;
            next.nodes[C].askedToJoin = true;
            next.rejoinedEmpty =
                !former.complete && former.content == NOTHING && !former.quarantined;
          });
    }
    if (state.placement == 1
        && former.placement == 1
        && former.complete
        && (scenario.has(DELETE_EARLY)
            || count(state, 1, it -> it.complete && holdsAll(it, former)) == 3)) {
      steps.automatic(
          "%s deletes the shard",
          C,
          next -> {
            next.nodes[C] = new ModelNode();
            next.nodes[C].placement = 1;
            forgetRecord(next, C);
          });
    }
  }

  private void hearOfMove(ModelState state, int node, Steps steps) {
    for (int each = state.nodes[node].placement + 1; each <= state.placement; each++) {
      int placement = each;
      steps.automatic(
          placement == 1 ? "%s hears of the move" : "%s hears of the move back",
          node,
          next -> {
            ModelNode self = next.nodes[node];
            if (placement == 1 && node != D && self.complete && scenario.has(RECORDS)) {
              next.records[node] = JOINED;
            }
            if (placement == 2 && node == C) {
              if (self.copied && scenario.has(RECORDS)) {
                // The code keeps each proof's claim, and here it would now pass for a trusted one.
                next.nodes[D].caughtUpWith &= ~setOf(C);
              }
              next.isReturning = self.placement == 1 && self.isSource() && self.askedToJoin;
              self.restart();
              self.complete = false;
              self.copied = false;
            }
            self.placement = placement;
            self.covered = false;
            next.reboots.abandonCover();
            next.noted = next.noted.without(node);
            self.caughtUpWith = 0;
            self.inSync &= next.isHome(node) || scenario.has(MIX_PLACEMENTS);
          });
    }
  }

  // Faults.

  private void restart(ModelState state, int node, Steps steps) {
    // To keep the state space of a move small, a home that was in sync is so again at once. That
    // only allows more answers.
    boolean isInSyncAtOnce =
        scenario.has(MOVE) && state.nodes[node].inSync && state.nodes[node].complete;
    steps.external(
        "%s restarts",
        node,
        next -> {
          ModelNode self = next.nodes[node];
          self.restart();
          self.inSync = isInSyncAtOnce;
          onStart(next, node, false);
          next.isReturning &= node != C;
          self.copied |= scenario.has(RESTORES_SNAPSHOTS) && self.complete && !isInSyncAtOnce;
          if (node == D) {
            restartNewcomer(next, false);
          }
        });
  }

  /// A newcomer doubts that it asked to join, since its folder may be from before it voted.
  private void reboot(ModelState state, int node, Steps steps) {
    if (scenario.has(REBOOT) || (scenario.has(REBOOT_B) && node == B)) {
      steps.external("%s REBOOTS", node, next -> reboot(next, node));
    }
    if (scenario.has(TRUST_COPY) && state.nodes[node].rebooted) {
      steps.automatic("the operator trusts %s", node, next -> next.nodes[node].copied = false);
    }
  }

  void reboot(ModelState state, int node) {
    ModelNode self = state.nodes[node];
    self.restart();
    self.rebooted |= self.isSource();
    self.copied = self.complete;
    if (node == D && scenario.has(RECORDS)) {
      restartNewcomer(state, true);
    }
    self.askedToJoin = false;
    state.isReturning &= node != C;
    onStart(state, node, true);
  }

  /// After a mere restart the guest may keep the node's vote for ever, which only allows more.
  private void onStart(ModelState state, int node, boolean isCopying) {
    RebootState reboots = state.reboots;
    state.noted = state.noted.without(node);
    if (contains(reboots.askedForCover, node)) {
      reboots.abandonCover();
    }
    if (node == B && isCopying && (scenario.has(WITNESSES) || scenario.has(AT_ONCE))) {
      reboots.isVoteOfBStale = true;
    }
  }

  private void loseDisk(ModelState state, int node, Steps steps) {
    if (!mayLoseDisk(state, node)) {
      return;
    }
    if (scenario.has(WIPE)) {
      steps.external(
          "%s comes back with an EMPTY disk",
          node, next -> replaceDisk(next, node, new ModelNode()));
    }
    ModelNode now = state.nodes[node];
    if (scenario.has(ROLLBACK) && scenario.has(RECORDS) && node == D && now.placement == 1) {
      steps.external(
          "%s comes back with a SNAPSHOT from when it had just joined",
          D,
          next -> {
            replaceDisk(next, D, new ModelNode());
            next.nodes[D].placement = 1;
            next.joining = Joining.IN_DOUBT;
          });
    }
    if (scenario.has(ROLLBACK) && now.complete) {
      for (int placement = 0; placement <= now.placement; placement++) {
        rollBack(node, NOTHING, false, placement, steps);
        rollBack(node, now.content, false, placement, steps);
        if (scenario.has(FORGER) && state.losses > 0) {
          // It is from before the disk that was lost first, and so may differ from this one.
          rollBack(node, NOTHING, true, placement, steps);
        }
      }
    }
  }

  /// A further disk is lost only once the cluster says that it is whole again, but for `AT_ONCE`.
  private boolean mayLoseDisk(ModelState state, int node) {

    if (scenario.has(AT_ONCE)) {
      return node == B && state.losses == (WitnessRules.hasGoneBack(state) ? 1 : 0);
    }
    return state.reboots.snapshot != RebootState.Snapshot.TAKEN
        && state.losses < (scenario.has(TWICE) ? 2 : 1)
        && (state.losses == 0 || hasThreeHomesInSync(state));
  }

  private void rollBack(int node, int content, boolean quarantined, int placement, Steps steps) {
    Consumer<ModelState> incomplete =
        next -> {
          var old = new ModelNode();
          old.content = content;
          old.quarantined = quarantined;
          old.placement = placement;
          old.askedToJoin = next.nodes[node].askedToJoin && scenario.has(REFILL_FROM_PREDECESSOR);
          replaceDisk(next, node, old);
        };
    // The disk is from before the node was complete, or a peer has detected the rollback.
    steps.external("%s comes back with an OLD disk, which is not complete", node, incomplete);
    if (contains(homesAt(placement), node) || node == replacedAt(placement)) {
      boolean isSeen = !scenario.has(NO_SEAL) || scenario.has(RESTORES_SNAPSHOTS);
      steps.external(
          "%s comes back with an OLD disk, which no peer remembers",
          node,
          incomplete.andThen(next -> {
            next.nodes[node].complete = true;
            next.nodes[node].copied = isSeen;
            if (placement == 1 && node != D && scenario.has(RECORDS)) {
              next.records[node] = JOINED;
            }
          }));
    }
  }

  void replaceDisk(ModelState state, int node, ModelNode disk) {
    if (scenario.has(PUT_BACK) && state.losses == 0 && state.nodes[node].complete) {
      state.original = state.nodes[node];
      state.original.restart();
      state.reboots.originalSawD =
          scenario.has(WITNESSES) && state.original.placement == 1 && state.nodes[D].complete;
    }
    state.nodes[node] = disk;
    forgetRecord(state, node);
    if (node == D) {
      forgetJoining(state);
    }
    for (ModelNode other : state.nodes) {
      // A copied folder starts its catch-up again when it reaches the new incarnation, so it cannot
      // add that to an earlier catch-up with the other home.
      other.caughtUpWith &= other.copied ? setOf(node) : ~0;
      other.hasHeardOfNoVote &= node == D;
    }
    if (state.nodes[C].placement == 2) {
      // Only D is slow to notice that a connection has ended.
      state.nodes[C].caughtUpWith &= ~setOf(node);
    }
    state.isReturning &= node != C;
    onStart(state, node, true);
    state.noted = state.noted.afterLossOf(node);
    state.losses++;
    state.victim = node;
    state.knowOfRestart = 0;
    state.staleAtGuest = true;
    state.staleAtD = true;
  }

  // Whose votes and reports count.

  private boolean hasThreeHomesInSync(ModelState state) {
    return count(state, state.placement, it -> it.complete) == 3;
  }

  int count(ModelState state, int placement, Predicate<ModelNode> test) {
    int count = 0;
    for (ModelNode node : state.nodes) {
      count += counts(state, node, placement) && test.test(node) ? 1 : 0;
    }
    return count;
  }

  private boolean counts(ModelState state, ModelNode node, int placement) {
    return node.inSync
        && witnesses.hasWitnessedItsPlacement(state, node)
        && (node.placement == placement || scenario.has(MIX_PLACEMENTS));
  }
}
