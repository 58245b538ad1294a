package org.quillhouse.trials.model;

import static org.quillhouse.trials.model.ModelNode.NOTHING;
import static org.quillhouse.trials.model.ModelNode.Y;

import java.util.function.Predicate;
import org.quillhouse.trials.model.ProtocolModel.Steps;
import org.quillhouse.trials.model.Scenario.Feature;

/// The steps by which a home keeps out an edit that comes too late (R22, R23). In a script's write,
/// X is the transaction and Y its cancellation.
final class LateStepRules {
  private final Scenario scenario;
  private final ProtocolModel model;
  private final WitnessRules witnesses;

  LateStepRules(Scenario scenario, ProtocolModel model, WitnessRules witnesses) {
    this.scenario = scenario;
    this.model = model;
    this.witnesses = witnesses;
  }

  void steps(ModelState state, int home, Steps steps) {
    if (scenario.has(Feature.ARCHIVING)) {
      refuseAfterArchiving(state, home, steps);
    }
    if (state.nodes[home].isTentative()) {
      decideWrite(state, home, steps);
    }
  }

  private void refuseAfterArchiving(ModelState state, int home, Steps steps) {
    ModelNode self = state.nodes[home];
    if (self.content != NOTHING || self.quarantined) {
      return;
    }
    if (!self.isCopying() || (self.complete && scenario.has(Feature.NOTE_WHILE_UNVERIFIED))) {
      steps.external(
          "%s notes the order to archive", home, next -> next.nodes[home].notedArchiving = true);
    }
    if (self.refusesNewSteps() && !model.isTooEarly(state, home)) {
      steps.automatic(
          "%s quarantines the author, since it has noted the order",
          home, next -> next.nodes[home].quarantined = true);
    }
  }

  private void decideWrite(ModelState state, int home, Steps steps) {
    ModelNode self = state.nodes[home];
    steps.automatic(
        "%s makes its vote firm", home, next -> next.nodes[home].votedTentatively = false);
    Predicate<ModelNode> cancels =
        it ->
            it.content == Y
                && (witnesses.mayObject(state, it)
                    || scenario.has(Feature.UNWITNESSED_CANCELLATIONS));
    if (self.inSync && model.count(state, self.placement, cancels) > 0) {
      steps.automatic(
          "%s pledges the cancellation, for which another home has voted",
          home, next -> next.nodes[home].pledge(Y));
    }
  }
}
