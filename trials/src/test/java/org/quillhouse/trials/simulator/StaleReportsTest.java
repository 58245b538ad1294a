package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Placement;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.ScriptedCluster.Rules;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;

/// R15: what a node said no longer counts once its disk, its connection or its placement is gone.
@ParameterizedClass(name = "{0}")
@EnumSource(Rules.class)
class StaleReportsTest {
  private final ScriptedCluster scene;
  private final SimServer a;
  private final SimServer b;
  private final SimServer c;
  private final SimServer d;
  private final Placement first;

  StaleReportsTest(Rules rules) {
    scene = new ScriptedCluster(6, 1, rules);
    a = scene.a;
    b = scene.b;
    c = scene.c;
    d = scene.spareBeside(c);
    first = scene.world.cluster.placementOf(STORY);
  }

  /// The oracle would see an acknowledgement for words that one disk has.
  @Test
  void aGuestDoesNotCountTheVoteOfADiskThatHasBeenWipedAndRefilled() {
    Author author = getAVoteFromALostDisk(true);
    scene.cut(a, b);
    scene.cut(a, c);

    scene.mend(d, a);
    scene.pass(3_000);

    assertThat(scene.isOnDisk(a, author)).isTrue();
    assertThat(scene.isSaved(author)).isFalse();
  }

  /// The other two have pledged nothing, so the loss of either could still leave the words in
  /// doubt.
  @ParameterizedTest(name = "it has lost power: {0}")
  @ValueSource(booleans = {true, false})
  void aGuestDoesNotCountAWipedDisksVoteAsOneOfThree(boolean powerCut) {
    Author author = getAVoteFromALostDisk(powerCut);
    scene.cut(a, b);
    scene.cut(a, c);
    scene.cut(b, c);

    for (SimServer home : List.of(a, b)) {
      scene.mend(d, home);
      scene.world.time.runUntil(() -> scene.isOnDisk(home, author), EventQueue.SECOND);
      assertThat(scene.isOnDisk(home, author)).isTrue();
      scene.mute(d, home);
    }
    scene.pass(1_000);

    assertThat(scene.isSaved(author)).isFalse();
  }

  /// Only `c` and the newcomer hear of the move. `c` forgets it with its disk, and goes on saving
  /// under the old placement, so what the newcomer copied from it proves nothing.
  @ParameterizedTest(name = "each stage takes {0} ms")
  @ValueSource(ints = {400, 5_000})
  void aNewcomerDoesNotCountHavingCopiedADiskThatHasBeenWiped(int stageMillis) {
    scene.join(d, c);
    scene.partition(List.of(c, d));
    scene.world.time.runUntil(() -> nodeOf(c).placementOf(STORY).number() > 1, EventQueue.SECOND);
    scene.pass(stageMillis);
    scene.partition(List.of(d));
    scene.restartWith(c, new DurableState());
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    scene.partition(List.of(d), List.of(b));
    Author author = scene.offer(a, "not guilty");
    scene.pass(stageMillis);
    assertThat(scene.isSaved(author)).isTrue();

    scene.partition(List.of(d, b));
    scene.pass(stageMillis);

    assertThat(scene.read(d)).isEqualTo(NOT_NOW);
    scene.partition();
    scene.pass(5_000);
    assertThat(scene.read(d)).isEqualTo("not guilty");
  }

  /// The home that it replaces knows nothing of the votes that the newcomer has cast since.
  @ParameterizedTest(name = "it is restored from a backup: {0}")
  @ValueSource(booleans = {true, false})
  void aNewcomerThatLosesItsDiskDoesNotRefillFromTheHomeThatItReplaces(boolean restored) {
    DurableState backup = d.durableState().copy();
    scene.join(d, c);
    scene.partition(List.of(a, c, d, scene.spareBeside(b)));
    assertThat(scene.awaitInSync(d, 5_000)).isTrue();
    scene.partition(List.of(a, d, scene.spareBeside(b)));
    Author author = scene.offer(a, "not guilty");
    scene.pass(2_000);
    assertThat(scene.isSaved(author)).isTrue();

    scene.partition(List.of(a));
    scene.restartWith(d, restored ? backup.markedAsCopied() : new DurableState());
    scene.pass(5_000);

    assertThat(scene.read(d)).isEqualTo(NOT_NOW);
  }

  /// Two placements have one number, as after ZooKeeper has lost its data. `b` is a home of both.
  @Test
  void aReadDoesNotCountAHomeThatIsInSyncUnderAnotherPlacement() {
    SimServer e = scene.spareBeside(a);
    scene.partition(List.of(a, d));
    // Having met all three old homes, `d` would give way to the rival, and the scene show nothing.
    d.crash(true);
    d.start();
    scene.pass(500);
    nodeOf(e).learn(first.replace(a.name(), e.name()));
    nodeOf(scene.spareBeside(b)).learn(first.replace(a.name(), e.name()));
    nodeOf(d).learn(first.replace(c.name(), d.name()));
    scene.pass(3_000);
    scene.partition(List.of(a, d), List.of(b));
    scene.pass(3_000);
    Author author = scene.offer(c, "not guilty");
    scene.pass(1_000);
    assertThat(scene.isSaved(author)).isTrue();

    scene.partition(List.of(a, d, b));
    scene.pass(3_000);

    assertThat(scene.read(d)).isEqualTo(NOT_NOW);
  }

  /// The original disk does not look like a copy, so only the other homes' memory of its
  /// replacement can reveal the rollback.
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void aDiskThatIsPutBackAfterItsReplacementHasRunGivesNoOldAnswer(int seed) {
    var three = new ScriptedCluster(3, seed);
    DurableState original = three.c.durableState();
    three.b.diskIsStuck = true;
    three.restartWith(three.c, new DurableState());
    three.awaitInSync(three.c, 500);
    three.b.crash(true);
    three.b.diskIsStuck = false;
    three.offer(three.a, "not guilty");
    three.pass(1_000);

    three.a.crash(true);
    three.restartWith(three.c, original.copy());
    three.b.start();
    three.pass(3_000);

    // Had the replacement saved the words before `b` could remember it, the oracle would object.
    assertThat(three.read(three.c)).isIn(NOT_NOW, "");
  }

  /// The newcomer was down while the replacement ran, so it cannot detect the rollback.
  @Test
  void aNewcomerDoesNotCopyFromADiskThatWasPutBack() {
    d.crash(true);
    DurableState original = c.durableState();
    scene.restartWith(c, new DurableState());
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    scene.cut(a, b);
    scene.cut(c, b);
    Author author = scene.offer(a, "not guilty");
    scene.pass(2_000);
    assertThat(scene.isSaved(author)).isTrue();
    c.crash(true);
    d.start();
    scene.pass(2_000);

    scene.join(d, c);
    scene.partition(List.of(b, c, d));
    scene.cut(c, b);
    scene.restartWith(c, original.copy());
    scene.pass(5_000);

    assertThat(scene.read(d)).isEqualTo(NOT_NOW);
  }

  /// The newcomer is complete, but has never heard of the disk that ran in `a`'s place. To it, the
  /// original is a snapshot of the device, and `restoresSnapshots` makes that a copy.
  @Test
  void aDiskThatIsPutBackAsACopyDoesNotRelyOnANewcomerThatNeverMetItsReplacement() {
    DurableState original = a.durableState().copy();
    scene.join(d, c);
    scene.partition(List.of(d));
    scene.world.cluster.placementStore.setDown(true);
    scene.restartWith(a, new DurableState());
    assertThat(scene.awaitInSync(a, 5_000)).isTrue();
    scene.partition();
    scene.cut(a, d);
    assertThat(scene.awaitInSync(d, 5_000)).isTrue();
    scene.partition(List.of(a, b, scene.spareBeside(a), scene.spareBeside(b)));
    Author author = scene.offer(a, "not guilty");
    scene.pass(2_000);
    assertThat(scene.isSaved(author)).isTrue();

    scene.partition(List.of(a, d));
    scene.restartWith(a, original.markedAsCopied());
    scene.pass(5_000);

    assertThat(scene.read(d)).isEqualTo(NOT_NOW);
    scene.partition();
    scene.pass(5_000);
    assertThat(scene.read(d)).isEqualTo("not guilty");
  }

  /// The guest `d` gets `c`'s vote, while its offers to the others are held up. Then `c` loses its
  /// disk, and is refilled without those words.
  private Author getAVoteFromALostDisk(boolean powerCut) {
    scene.offer(d, "Verdict: ");
    scene.pass(1_000);
    for (SimServer home : List.of(a, b)) {
      scene.mute(d, home);
      scene.mute(c, home);
    }
    Author author = scene.offer(d, "guilty");
    scene.pass(50);
    assertThat(scene.isOnDisk(c, author)).isTrue();

    c.crash(powerCut);
    scene.pass(10);
    scene.cut(d, c);
    scene.mend(c, a);
    scene.mend(c, b);
    scene.restartWith(c, new DurableState());
    assertThat(scene.awaitInSync(c, 1_200)).isTrue();
    scene.world.oracle.onAllRecovered();
    return author;
  }
}
