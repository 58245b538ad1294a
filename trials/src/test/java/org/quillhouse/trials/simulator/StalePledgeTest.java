package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.inEachThatCanBeStaged;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;
import static org.quillhouse.trials.simulator.ScriptedWorld.SHARDS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R5 and R8. Two unmodified laptops have one author, and only `c` has pledged one's letter. Its
/// slot goes on without that pledge, and both laptops make their edits again. If the pledge ever
/// came back, the letter would be saved twice.
class StalePledgeTest {
  private static final int SEEDS = 4;
  private static final List<String> ONCE_EACH = List.of("xy", "yx");

  @Test
  void aHomeThatRejoinsDoesNotBringItBack() {
    inEachThatCanBeStaged(
        6,
        SEEDS,
        scene -> {
          replaceCAndGiveItsSlotBack(scene);

          assertThatEachLetterIsSavedOnce(scene, scene.c);
        });
  }

  @Test
  void aHomeThatRejoinsAndIsGivenUpDoesNotPassItOn() {
    inEachThatCanBeStaged(
        6,
        SEEDS,
        scene -> {
          SimServer d = replaceCAndGiveItsSlotBack(scene);
          scene.partition(List.of(scene.c));
          nodeOf(scene.c).learn(scene.granted());
          d.start();
          nodeOf(scene.a).learn(scene.granted());
          scene.pass(3_000);
          scene.join(d, scene.c);

          // With one source, `d` is still copying when it hears `c`.
          scene.partition(List.of(scene.b));
          scene.pass(5_000);
          scene.partition();

          assertThatEachLetterIsSavedOnce(scene, d);
        });
  }

  @Test
  void aFolderThatIsRestoredDoesNotBringItBack() {
    inEachThatCanBeStaged(
        6,
        SEEDS,
        scene -> {
          pledgeOnlyAtC(scene);
          DurableState backup = scene.c.durableState().copy();
          scene.restartWith(scene.c, new DurableState());
          scene.pass(10_000);
          scene.stagedIf(ONCE_EACH.contains(scene.read(scene.a)));
          scene.world.oracle.onAllRecovered();

          scene.restartWith(scene.c, backup.markedAsCopied());

          assertThatEachLetterIsSavedOnce(scene, scene.c);
        });
  }

  /// Only `c` hears of the move. It is then wiped, and refilled under the old placement.
  @Test
  void aNewcomerDoesNotTakeItOverBeforeTwoSourcesKnowOfTheMove() {
    inEachThatCanBeStaged(
        6,
        SEEDS,
        scene -> {
          SimServer d = scene.spareBeside(scene.b);
          pledgeOnlyAtC(
              scene, () -> List.of(scene.a, scene.b).forEach(it -> scene.cut(scene.c, it)));
          scene.join(d, scene.b);
          scene.partition(List.of(scene.c, d));
          scene.pass(8_000);
          scene.c.crash(true);
          scene.partition(List.of(d));
          scene.restartWith(scene.c, new DurableState());
          scene.pass(10_000);
          scene.stagedIf(ONCE_EACH.contains(scene.read(scene.a)));

          scene.partition();

          assertThatEachLetterIsSavedOnce(scene, d);
        });
  }

  /// `d` is in sync for this story alone, since another keeps it from finishing. After a restart it
  /// copies again, and takes over the pledge of the home that it replaces.
  @Test
  void nobodyMakesTheirEditsAgainOnTheWordOfANewcomerThatIsNotComplete() {
    inEachThatCanBeStaged(
        6,
        SEEDS,
        scene -> {
          SimServer d = scene.spareBeside(scene.c);
          pledgeOnlyAtC(scene);
          for (SimServer home : List.of(scene.a, scene.b)) {
            home.crash(false);
            addUnreadableNeighbour(home);
            home.start();
          }
          scene.pass(3_000);
          scene.join(d, scene.c);
          scene.pass(10_000);
          scene.stagedIf(!scene.awaitInSync(d, 0));

          d.crash(false);
          scene.c.start();
          scene.pass(3_000);
          d.start();
          scene.pass(10_000);

          assertThat(scene.read(scene.a)).isIn("", "xy", "yx");
        });
  }

  private static void addUnreadableNeighbour(SimServer home) {
    String story =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "story-" + i)
            .filter(id -> SHARDS.of(id) == SHARDS.of(STORY))
            .findFirst()
            .orElseThrow();
    byte[] key = DiskLayout.batch(story, DiskLayout.Section.PLEDGED, 0);
    home.durableState()
        .apply(
            List.of(
                DiskLayout.digest(SHARDS, story, 42),
                DiskLayout.put(key, out -> out.writeVarint(5))));
  }

  private static void pledgeOnlyAtC(ScriptedCluster scene) {
    pledgeOnlyAtC(scene, () -> scene.c.crash(true));
  }

  /// Only `c` sees two votes for the twin's letter. It pledges that, and falls silent.
  private static void pledgeOnlyAtC(ScriptedCluster scene, Runnable silence) {
    ClonedLaptop twin = scene.startCloneAt(scene.a);
    ClonedLaptop clone = scene.startCloneAt(scene.b);
    scene.pass(3_000);
    scene.read(scene.c);
    scene.partition(List.of(scene.b));
    scene.mute(scene.c, scene.a);
    twin.story().insert(0, "x");
    clone.story().insert(0, "y");
    scene.pass(1_000);
    silence.run();
    scene.pass(3_000);
    scene.partition();
    silence.run();
    scene.pass(5_000);
    scene.stagedIf(scene.read(scene.a).isEmpty());
  }

  /// `c` returns while its successor is down, so it cannot delete the shard. Returns the successor.
  private static SimServer replaceCAndGiveItsSlotBack(ScriptedCluster scene) {
    SimServer d = scene.spareBeside(scene.c);
    pledgeOnlyAtC(scene);
    scene.join(d, scene.c);
    scene.pass(10_000);
    scene.stagedIf(ONCE_EACH.contains(scene.read(scene.a)));
    d.crash(true);
    scene.c.start();
    scene.pass(3_000);
    scene.join(scene.c, d);
    return d;
  }

  private static void assertThatEachLetterIsSavedOnce(ScriptedCluster scene, SimServer thirdHome) {
    assertThat(scene.awaitInSync(thirdHome, 5_000)).isTrue();
    scene.pass(10_000);
    assertThat(List.of(scene.a, thirdHome)).map(scene::read).isSubsetOf(ONCE_EACH);
  }
}
