package org.quillhouse.node.membership;

import org.apache.helix.NotificationContext;
import org.apache.helix.model.Message;
import org.apache.helix.participant.statemachine.StateModel;
import org.apache.helix.participant.statemachine.StateModelFactory;
import org.apache.helix.participant.statemachine.StateModelInfo;
import org.apache.helix.participant.statemachine.Transition;
import org.slf4j.LoggerFactory;

/// A trial: takes each shard through Helix's states at once, to learn the least that this can cost.
public final class Transitions extends StateModelFactory<Transitions.Shard> {
  @Override
  public Shard createNewStateModel(String resource, String partition) {
    return new Shard();
  }

  @StateModelInfo(
      initialState = "OFFLINE",
      states = {"HOME", "CATCHING_UP", "OFFLINE"})
  public static final class Shard extends StateModel {
    @Transition(from = "*", to = "*")
    public void move(Message message, NotificationContext context) {
      LoggerFactory.getLogger(Transitions.class).debug("Now {}", message.getToState());
    }
  }
}
