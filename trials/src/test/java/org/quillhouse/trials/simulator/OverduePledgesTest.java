package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// R5: a home passes on all its overdue pledges, since no other home can catch up without them.
class OverduePledgesTest {
  private static final String STALLED = "the story cannot be read five seconds after the heal";

  private final ScriptedCluster scene = new ScriptedCluster(6, 1);

  @Test
  void homesThatCatchUpAreGivenTwoSmallPledges() {
    assertThatBothPledgesAreSaved("x");
  }

  @Test
  void soTheyAreIfOneIsForALargePaste() {
    assertThatBothPledgesAreSaved("x".repeat(200_000));
  }

  private void assertThatBothPledgesAreSaved(String paste) {
    scene.b.crash(false);
    pledgeOnlyAtA("guilty", paste);

    scene.restartWith(scene.c, new DurableState());
    scene.partition();
    scene.b.start();
    scene.pass(5_000);

    String text = scene.read(scene.a);
    assertThat(text).as(STALLED).isNotEqualTo(NOT_NOW);
    assertThat(text).contains("guilty", paste);
  }

  /// Two authors each send one text to both `a` and `c`. Only `a` hears the other home's votes.
  private void pledgeOnlyAtA(String first, String second) {
    // These make the two homes subscribe to each other.
    scene.offer(scene.a, "not ");
    scene.offer(scene.c, "quite ");
    scene.pass(1_000);
    scene.mute(scene.a, scene.c);

    List<Author> authors = List.of(scene.offer(scene.c, first), scene.offer(scene.c, second));
    scene.pass(50);
    var resender = new HostileClient(scene.world);
    resender.equivocate(STORY, scene.a, authors.getFirst(), first);
    resender.equivocate(STORY, scene.a, authors.getLast(), second);
    scene.pass(50);
    assertThat(authors).allMatch(it -> scene.isOnDisk(scene.a, it)).noneMatch(scene::isSaved);
    scene.hangUp();
    resender.leave();
  }
}
