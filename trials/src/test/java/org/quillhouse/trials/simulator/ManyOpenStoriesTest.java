package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;

/// Promise 7 for a robot with more stories open than one connection carries.
class ManyOpenStoriesTest {
  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);
  private final Laptop robot = cluster.laptop("robot", cluster.servers.getFirst(), true);
  private final Laptop ana = cluster.laptop("ana", cluster.servers.getLast(), true);

  @Test
  void anIdleRobotDoesNotUseUpItsOwnRateLimit() {
    List<OpenStory> stories = open(1_300);

    cluster.pass(130_000);

    assertThat(millisToSeeKeysIn(stories)).isLessThan(5_000);
    stories.getFirst().insert(0, "y");
    assertThat(cluster.millisUntil(() -> stories.getFirst().unsaved() == 0)).isLessThan(5_000);
    assertThat(robot.refusals).isEmpty();
  }

  @Test
  @KnownBug("until a robot with 3,500 stories has every key")
  void aRobotWithThousandsOfStoriesSeesEachKeyWithinFiveSeconds() {
    List<OpenStory> stories = open(3_500);

    assertThat(millisToSeeKeysIn(stories))
        .as("the milliseconds until a robot with 3,500 stories has every key")
        .isLessThan(5_000);
  }

  private List<OpenStory> open(int count) {
    var stories = new ArrayList<OpenStory>();
    for (int i = 0; i < count; i++) {
      robot.machine.open("s" + i, stories::add, _ -> {});
      cluster.pass(3);
    }
    cluster.millisUntil(() -> stories.size() == count);
    return stories;
  }

  private int millisToSeeKeysIn(List<OpenStory> stories) {
    List<OpenStory> some =
        IntStream.range(0, stories.size() / 50).mapToObj(i -> stories.get(50 * i)).toList();
    some.stream().map(it -> ana.open(it.id())).toList().forEach(story -> story.insert(0, "x"));
    return cluster.millisUntil(() -> some.stream().allMatch(it -> it.replica().length() == 1));
  }
}
