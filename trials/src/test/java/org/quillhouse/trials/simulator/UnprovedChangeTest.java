package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.sync.node.access.AccessLevel.MANAGE;
import static org.quillhouse.sync.node.access.AccessLevel.NONE;
import static org.quillhouse.sync.node.access.AccessLevel.WRITE;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quillhouse.text.Replica;
import org.quillhouse.trials.simulator.RestrictedScene.Loss;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;

/// States a limit of docs/limits.md: a lost change of a list counts only once a laptop brings it.
class UnprovedChangeTest {
  private static final String STORY = "leak";

  private final RestrictedScene scene = new RestrictedScene(STORY, 1);

  @ParameterizedTest
  @EnumSource
  void aStoryWhoseFirstListIsLostShowsOnlyItsOlderWordsUntilALaptopBringsThatList(Loss loss) {
    scene.laptopThatWrote("ana", "Sources say").machine.offline();
    Laptop ana = loseARestrictionToAna(loss);

    Replica his = scene.laptop("ben").open(STORY).replica();
    scene.settle();
    assertThat(his.text()).isEqualTo("Sources say");

    assertThatHerLaptopShutsBenOut(ana, his);
  }

  @ParameterizedTest
  @EnumSource
  void confirmAdmitsAUserWhoseRemovalIsLostUntilALaptopBringsIt(Loss loss) {
    scene.laptopThatWrote("ana", "Sources say").machine.offline();
    scene.share(Map.of("ana", MANAGE, "ben", WRITE));
    Laptop ana = loseARestrictionToAna(loss);

    scene.confirm();
    Replica his = scene.laptop("ben").open(STORY).replica();
    scene.settle();
    assertThat(his.text()).isEqualTo("Sources say");

    assertThatHerLaptopShutsBenOut(ana, his);
  }

  private Laptop loseARestrictionToAna(Loss loss) {
    Map<String, List<byte[]>> backup = scene.backup();
    scene.share(Map.of("ana", MANAGE));
    Laptop ana = scene.laptopThatWrote("ana", "§");
    scene.lose(loss, backup, ana);
    return ana;
  }

  private void assertThatHerLaptopShutsBenOut(Laptop ana, Replica his) {
    scene.connect(ana);
    scene.confirm();

    assertThat(scene.text()).isEqualTo("§Sources say");
    assertThat(scene.levelOf("ben")).isEqualTo(NONE);
    assertThat(his.text()).doesNotContain("§");
  }
}
