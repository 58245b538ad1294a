package org.quillhouse.trials.bench.key;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;

class TypingSceneTest {
  /// The rest are each turn's question for news, each second's notices, and heartbeats.
  @Test
  void aBusyHomesKeyTakesTwoForwardsTwoVotesAndLittleElse() {
    var scene = new TypingScene(3, Collections.nCopies(600, 1), 1);
    scene.type(4);

    TypingScene.Cost cost = scene.type(2);

    scene.check();
    assertThat(cost.messagesToNodes()).isBetween(3.8, 4.8);
  }
}
