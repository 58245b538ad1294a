package org.quillhouse.trials.model;

import static org.quillhouse.trials.model.ModelNode.NOTHING;
import static org.quillhouse.trials.model.ModelState.C;
import static org.quillhouse.trials.model.ModelState.homesAt;
import static org.quillhouse.trials.model.ModelState.setOf;

import org.quillhouse.trials.model.ProtocolModel.Steps;
import org.quillhouse.trials.model.Scenario.Feature;

/// How a home that is copying comes to be covered (R19). [ProtocolModel] then treats it much as a
/// restored folder.
final class CoverRules {
  private final Scenario scenario;
  private final ProtocolModel model;
  private final WitnessRules witnesses;

  CoverRules(Scenario scenario, ProtocolModel model, WitnessRules witnesses) {
    this.scenario = scenario;
    this.model = model;
    this.witnesses = witnesses;
  }

  void steps(ModelState state, int copier, Steps steps) {
    ModelNode self = state.nodes[copier];
    boolean isUnclean = self.votesProvisionally() && !ProtocolModel.isCleanNewcomer(state, copier);
    if (self.complete || self.covered || isUnclean || (copier == C && state.isReturning)) {
      return;
    }
    int others = homesAt(self.placement) & ~setOf(copier);
    if (state.reboots.askedForCover != setOf(copier)) {
      // A story that it has from before must be caught up with both, or its pledges may be stale.
      if ((self.content == NOTHING && !self.quarantined)
          || self.inSync
          || (self.caughtUpWith & others) == others
          || scenario.has(Feature.COVER_STALE_PLEDGES)) {
        steps.automatic(
            "%s asks to be covered",
            copier,
            next -> {
              next.reboots.askedForCover = setOf(copier);
              next.reboots.answeredCover = 0;
            });
      }
      return;
    }
    int first = Integer.numberOfTrailingZeros(others);
    int second = Integer.numberOfTrailingZeros(others & ~setOf(first));
    answer(state, copier, first, second, steps);
    answer(state, copier, second, first, steps);
    int needed = scenario.has(Feature.COVER_ONE_WAY) ? 1 : 2;
    if (Integer.bitCount(state.reboots.answeredCover) >= needed) {
      steps.automatic(
          "%s is COVERED",
          copier,
          next -> {
            next.nodes[copier].covered = true;
            next.nodes[copier].inSync = false;
            next.nodes[copier].caughtUpWith = 0;
            next.reboots.abandonCover();
            next.noted = next.noted.without(copier);
          });
    }
  }

  private void answer(ModelState state, int copier, int home, int third, Steps steps) {
    ModelNode self = state.nodes[home];
    ModelNode other = state.nodes[third];
    int placement = state.nodes[copier].placement;
    boolean hasPledge =
        !other.pledged
            || self.knowsSaved
            || (self.pledged && self.content == other.content)
            || scenario.has(Feature.COVER_WITHOUT_PLEDGES);
    if (self.inSync
        && self.complete
        && other.isSource()
        && self.placement == placement
        && other.placement == placement
        && witnesses.mayMeet(state, home, third)
        && witnesses.mayMeet(state, copier, home)
        && witnesses.mayConfirmStart(state, copier, third)
        && ProtocolModel.holdsAll(self, other)
        && hasPledge) {
      steps.automatic(
          "%s has caught up with %s, for the cover",
          home,
          third,
          next -> {
            next.reboots.answeredCover |= setOf(home);
            // The model's disk cannot say that a step is saved. A pledge is the nearest, and
            // weaker.
            next.nodes[home].pledged |=
                self.knowsSaved && !scenario.has(Feature.COVER_FORGETS_SAVED);
            if (!scenario.has(Feature.COVER_BEFORE_THE_NEWS)) {
              model.hearOfStart(next, copier, third);
            }
          });
    }
  }
}
