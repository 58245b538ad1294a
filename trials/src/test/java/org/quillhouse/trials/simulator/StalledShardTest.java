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
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.ScriptedCluster.Rules;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// Faults after which a shard or a laptop waits for an operator or a third home, though it has two
/// complete copies. A wrong answer in any of these scenes fails the suite.
@ParameterizedClass(name = "{0}")
@EnumSource(
    value = Rules.class,
    names = {"ALL", "NO_LEASE"})
class StalledShardTest {
  private static final String STALLED = "it is still waiting after a minute";
  private static final int SHARD = ScriptedWorld.SHARDS.of(STORY);
  private static final Author EQUIVOCATOR = new Author("forger", 100);

  private final Rules rules;
  private ScriptedCluster scene;
  private HostileClient forger;
  private SimServer a;
  private SimServer b;
  private SimServer c;
  private SimServer d;

  StalledShardTest(Rules rules) {
    this.rules = rules;
    found(1);
  }

  private void found(int seed) {
    scene = new ScriptedCluster(6, seed, rules);
    forger = new HostileClient(scene.world);
    a = scene.a;
    b = scene.b;
    c = scene.c;
    d = scene.spareBeside(c);
  }

  /// `a` and `c` are complete and alive, and `d` never voted.
  @Test
  void aSlotThatWentToADeadNewcomerIsTakenBackWithoutAnOperator() {
    offer(a, "guilty");
    scene.pass(2_000);
    scene.join(d, c);
    d.leaveForGood(true);
    b.leaveForGood(true);
    Placement second = scene.granted();
    List.of(a, c).forEach(home -> nodeOf(home).learn(second));

    for (int i = 0; i < 300; i++) {
      nodeOf(c).proposeJoin(SHARD, d.name(), 0);
      nodeOf(scene.spareBeside(b)).proposeJoin(SHARD, b.name(), 0);
      scene.pass(200);
    }

    assertThatItReadsTheWords();
  }

  @Test
  void aWipedNewcomerAndAWipedHomeRefillFromTwoCompleteCopies() {
    offer(a, "guilty");
    scene.pass(2_000);
    scene.join(d, c);
    d.crash(true);
    b.crash(true);
    Placement second = scene.granted();
    List.of(a, c).forEach(home -> nodeOf(home).learn(second));
    scene.pass(2_000);
    List.of(b, d).forEach(home -> scene.restartWith(home, new DurableState()));
    scene.pass(60_000);

    assertThatItReadsTheWords();
  }

  /// One disk is lost. `a` and `d` are complete, alive and connected.
  @Test
  void aNodeThatRejoinsWithAQuarantineNeedsNoOperator() {
    SimServer guest = scene.spareBeside(a);
    rejoinWithAQuarantine(guest);
    offer(guest, "guilty");
    assertThat(scene.isSaved(EQUIVOCATOR)).isTrue();
    guest.crash(false);

    scene.restartWith(b, new DurableState());
    List.of(a, b, d).forEach(source -> scene.mend(c, source));
    scene.pass(3_000);
    scene.partition();
    scene.pass(60_000);

    assertThatItReadsTheWords();
  }

  /// `c` refuses the offer of `b`, and then takes the first half of it, which is pledged. Chance
  /// decides whether `b` offers the rest again unasked.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void norDoesOneThatTakesAPartOfWhatItHasRefused(int seed) {
    found(seed);
    SimServer guest = scene.spareBeside(a);
    rejoinWithAQuarantine(guest);
    forger.equivocate(STORY, b, EQUIVOCATOR, "guilty");
    offer(guest, "gui");
    guest.crash(false);

    scene.restartWith(a, new DurableState());
    scene.mend(c, b);
    scene.pass(1_200);
    scene.mend(b, d);
    scene.pass(1_200);
    scene.partition();
    scene.pass(5_000);

    assertThat(scene.read(a)).as(STALLED).startsWith("gui");
  }

  @Test
  @KnownBug(STALLED)
  void clonesInDisputeAreSavedWhileOneHomeIsDown() {
    ClonedLaptop twin = scene.startCloneAt(a);
    ClonedLaptop clone = scene.startCloneAt(b);
    c.crash(true);
    scene.pass(3_000);
    scene.cut(a, b);
    twin.story().insert(0, "x");
    clone.story().insert(0, "y");
    scene.pass(1_000);
    scene.partition();
    scene.pass(60_000);

    assertThat(scene.read(a)).as(STALLED).isNotEmpty();
    assertThat(scene.read(a)).isIn("xy", "yx");
  }

  private void assertThatItReadsTheWords() {
    String text = scene.read(a);
    assertThat(text).as(STALLED).isNotEqualTo(NOT_NOW);
    assertThat(text).isEqualTo("guilty");
  }

  /// Leaves `c` cut off, and its three sources cut off from each other.
  private void rejoinWithAQuarantine(SimServer guest) {
    quarantineOnlyAtC(guest);
    scene.join(d, c);
    assertThat(scene.awaitInSync(d, 5_000)).isTrue();
    scene.spareBeside(b).crash(false);
    guest.start();
    scene.mend(c, a);
    scene.mend(c, b);
    scene.pass(3_000);
    scene.join(c, d);
    scene.partition(List.of(c));
    scene.read(guest);
    scene.pass(1_000);
    scene.cut(a, b);
    scene.cut(a, d);
    scene.cut(b, d);
  }

  /// As in `DisputeTest`.
  private void quarantineOnlyAtC(SimServer guest) {
    scene.partition(List.of(c, guest));
    offer(c, "exempt");
    offer(guest, "denied");
    scene.restartWith(c, new DurableState());
    scene.mend(c, a);
    scene.mend(c, b);
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    scene.pass(5_000);
    scene.world.oracle.onAllRecovered();
    scene.cut(c, a);
    scene.cut(c, b);
    offer(guest, "denied");
    forger.leave();
    guest.crash(false);
  }

  private void offer(SimServer server, String words) {
    forger.equivocate(STORY, server, EQUIVOCATOR, words);
    scene.pass(200);
  }
}
