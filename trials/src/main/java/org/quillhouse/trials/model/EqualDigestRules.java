package org.quillhouse.trials.model;

import static org.quillhouse.trials.model.ModelNode.NOTHING;
import static org.quillhouse.trials.model.ModelState.A;
import static org.quillhouse.trials.model.ModelState.D;
import static org.quillhouse.trials.model.ModelState.contains;
import static org.quillhouse.trials.model.ModelState.homesAt;
import static org.quillhouse.trials.model.ModelState.setOf;

import org.quillhouse.trials.model.ProtocolModel.Steps;
import org.quillhouse.trials.model.Scenario.Feature;

/// How a home that is copying catches up on a story without its sources' pledges, and without
/// knowing what they have saved, because all three homes have had the same digest (R12).
///
/// The two other homes need not have had it at the same time. So one home at a time remembers one
/// other's digest, for as long as the code could, and whatever becomes of that other home. That is
/// until a source passes on that the other has started again (R15).
final class EqualDigestRules {
  private final Scenario scenario;
  private final ProtocolModel model;
  private final WitnessRules witnesses;

  EqualDigestRules(Scenario scenario, ProtocolModel model, WitnessRules witnesses) {
    this.scenario = scenario;
    this.model = model;
    this.witnesses = witnesses;
  }

  void rememberDigest(ModelState state, int home, int peer, Steps steps) {
    ModelNode other = state.nodes[peer];
    if (scenario.has(Feature.EQUAL_DIGESTS)
        && state.nodes[home].isCopying()
        && state.isHome(peer)
        && other.content != NOTHING
        && mayCount(other.quarantined)
        && isBelieved(state, home, peer)) {
      steps.automatic(
          "%s notes the digest of %s",
          home,
          peer,
          next -> {
            model.hearOfStart(next, home, peer);
            next.noted = new NotedDigest(home, peer, other.content, other.quarantined);
          });
    }
  }

  /// Whether `home` has caught up with `peer` by digests alone. If that is a former home, it may
  /// also have less.
  boolean areEqual(ModelState state, int home, int peer) {
    ModelNode self = state.nodes[home];
    ModelNode other = state.nodes[peer];
    if (!scenario.has(Feature.EQUAL_DIGESTS)
        || !self.isCopying()
        || self.content == NOTHING
        || !mayCount(self.quarantined)
        || (other.content != NOTHING && other.content != self.content)
        || other.quarantined != self.quarantined) {
      return false;
    }
    for (int each = A; each <= D; each++) {
      boolean isAsked = each == peer || needsTheThird(state, home, peer);
      if (isAsked
          && contains(othersOf(state, home), each)
          && !hasDigest(state, home, each)
          && (!isNoted(state, home, each) || endsTheNote(state, home, peer))) {
        return false;
      }
    }
    return true;
  }

  /// A cleared home has lost no pledge that anybody relied on (R18). The code goes by that only
  /// under a placement that it has seen whole, which here is the first.
  private boolean needsTheThird(ModelState state, int home, int peer) {
    return !scenario.has(Feature.TWO_EQUAL_DIGESTS)
        && !(witnesses.isCleared(state, home)
            && witnesses.mayBeTheOnlySource(state, home, peer)
            && (state.nodes[home].placement == 0 || scenario.has(Feature.TWO_DIGESTS_IN_A_MOVE)));
  }

  /// The homes that it went by have spoken since they heard of this start.
  void onCaughtUp(ModelState state, int home, int peer) {
    for (int each = A; needsTheThird(state, home, peer) && each <= D; each++) {
      if (contains(othersOf(state, home), each) && !isNoted(state, home, each)) {
        model.hearOfStart(state, home, each);
      }
    }
  }

  private static int othersOf(ModelState state, int home) {
    return homesAt(state.nodes[home].placement) & ~setOf(home);
  }

  private boolean hasDigest(ModelState state, int home, int peer) {
    ModelNode self = state.nodes[home];
    ModelNode other = state.nodes[peer];
    return other.content == self.content
        && other.quarantined == self.quarantined
        && isBelieved(state, home, peer);
  }

  private static boolean isNoted(ModelState state, int home, int peer) {
    ModelNode self = state.nodes[home];
    int seenOn = state.noted.isOfALostDisk() && peer == state.victim ? home : peer;
    return state.noted.equals(new NotedDigest(home, seenOn, self.content, self.quarantined));
  }

  void onReply(ModelState state, int home, int peer) {
    if (endsTheNote(state, home, peer)) {
      state.noted = NotedDigest.NONE;
    }
  }

  private boolean endsTheNote(ModelState state, int home, int peer) {
    return state.noted.home() == home
        && state.noted.isOfALostDisk()
        && model.passesOnRestart(state, peer)
        && !scenario.has(Feature.STALE_DIGESTS);
  }

  private boolean mayCount(boolean hasQuarantine) {
    return !hasQuarantine || scenario.has(Feature.EQUAL_IN_QUARANTINE);
  }

  private boolean isBelieved(ModelState state, int home, int peer) {
    return witnesses.mayConfirmStart(state, home, peer)
        && model.hasOriginalMet(state, home, peer)
        && (model.isIntactSource(state, home, peer) || scenario.has(Feature.ANY_THIRD_DIGEST));
  }
}
