package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.trials.simulator.actors.SimUser;

/// What the standbys of twenty laptops are sent, as their story gets busy and then quiet.
class WithheldCountsTest {
  private static final String PROMPT = "sent: progress to a standby";
  private static final String WITHHOLDING = "sent: progress of a busy story";

  private final ScriptedCluster scene = new ScriptedCluster(3, 1);
  private final List<SimUser> users = IntStream.range(0, 20).mapToObj(this::startUser).toList();

  @Test
  void countsAreWithheldOnlyWhileAStoryIsBusy() {
    scene.pass(2_000);
    users.forEach(SimUser::openAll);
    scene.pass(10_000);
    type(1_000, 5);

    long prompt = sent(PROMPT);
    type(2_000, 5);
    assertThat(sent(WITHHOLDING)).isPositive();
    // At one in 40 ms there would be 50 for each standby.
    assertThat(sent(PROMPT) - prompt).isLessThan(5L * users.size());

    type(2_000, 200);
    long withholding = sent(WITHHOLDING);
    prompt = sent(PROMPT);
    type(2_000, 200);
    assertThat(sent(WITHHOLDING)).isEqualTo(withholding);
    assertThat(sent(PROMPT) - prompt).isGreaterThan(5L * users.size());
  }

  private void type(int millis, int gapMillis) {
    for (int key = 0; key < millis / gapMillis; key++) {
      SimUser typist = users.get(key % users.size());
      OpenStory story = List.copyOf(typist.openStories()).getFirst();
      typist.type(story);
      scene.pass(gapMillis);
    }
  }

  private long sent(String what) {
    return scene.world.coverage.counts().getOrDefault(what, 0L);
  }

  private SimUser startUser(int number) {
    var user = new SimUser(scene.world, "laptop" + number, "user" + number);
    user.stopWorking();
    user.start();
    return user;
  }
}
