package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.trials.simulator.ScriptedCluster.Rules;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.ReferenceText;
import org.quillhouse.trials.simulator.world.SimNetwork;

/// R5. A home never joins the end of what one laptop typed to the beginning of what its clone typed
/// under the same ids. The laptop would make all its edits again, and that end would be there
/// twice.
@ParameterizedClass(name = "{0}")
@EnumSource(
    value = Rules.class,
    names = {"ALL", "NO_LEASE"})
class ForkedRunTest {
  private static final String USER = ReferenceText.EQUIVOCATOR + "-clone";
  private static final long SAME_AUTHORS = 7;

  private final ScriptedCluster scene;
  private final SimServer guest;
  private final ClonedLaptop twin;
  private final ClonedLaptop clone;

  ForkedRunTest(Rules rules) {
    scene = new ScriptedCluster(6, 1, rules);
    guest = scene.spareBeside(scene.a);
    twin = startOffline(guest);
    clone = startOffline(scene.b);
  }

  @Test
  void aHeldEditIsNotAppliedOnTopOfTheClonesSteps() {
    twin.online();
    clone.online();
    scene.pass(8_000);
    scene.cut(scene.b, scene.a);
    scene.cut(scene.b, scene.c);
    scene.offer(scene.a, ">");
    scene.pass(500);
    assertThat(twin.story().replica().text()).isEqualTo(">");

    // Only home b hears of these, and it holds them, since it lacks the ">".
    scene.cut(guest, scene.a);
    scene.cut(guest, scene.c);
    type(twin, 1, "not ");
    type(twin, 5, "guilty");

    // As many steps as the twin's first edit, which its second was waiting for.
    type(clone, 0, "free");
    scene.pass(8_000);
    scene.partition(List.of(guest));
    scene.pass(3_000);
    scene.partition();
    scene.pass(5_000);

    assertThat(scene.read(scene.a)).isIn("free>not guilty", ">not guiltyfree");
    scene.world.clones.forEach(ClonedLaptop::checkSettled);
  }

  @Test
  void aKeyThatComesNextByItsNumberIsNotAppliedOnTopOfTheClonesSteps() {
    twin.online();
    clone.online();
    scene.pass(8_000);
    scene.partition(List.of(scene.b));
    type(clone, 0, "free");
    type(twin, 0, "not ");
    scene.pass(6_000);

    // The twin's first word is saved by now, so the guest forwards only its second to home b.
    scene.partition();
    scene.cut(scene.b, scene.a);
    scene.cut(scene.b, scene.c);
    scene.pass(3_000);
    type(twin, 4, "guilty");
    scene.pass(500);

    assertThat(stepsOnTheDiskOf(scene.a)).isEqualTo("not guilty".length());
    assertThat(stepsOnTheDiskOf(scene.b)).isEqualTo("free".length());
  }

  private static int stepsOnTheDiskOf(SimServer home) {
    return home.durableState().contentsOf(DiskLayout.storyPrefix(STORY)).version().stream()
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  private void type(ClonedLaptop laptop, int at, String words) {
    laptop.story().insert(at, words);
    scene.pass(50);
  }

  /// Starts a laptop that can reach only `server`.
  private ClonedLaptop startOffline(SimServer server) {
    var laptop = new ClonedLaptop(scene.world, STORY, USER);
    for (SimServer other : scene.world.cluster.servers()) {
      if (other != server) {
        scene.world.network.cut(new SimNetwork.Cut(List.of(laptop.host), List.of(other.host)));
      }
    }
    laptop.start(SAME_AUTHORS, true);
    scene.pass(1_000);
    return laptop;
  }
}
