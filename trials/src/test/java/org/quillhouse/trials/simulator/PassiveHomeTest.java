package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.world.EventQueue;

/// A home where nobody has the story open only checks, logs and votes, until something goes wrong.
class PassiveHomeTest {
  private final ScriptedCluster scene = new ScriptedCluster(3, 1);

  @Test
  void passiveHomesLearnWhatIsSavedAndNothingIsStreamedBetweenHomes() {
    Author author = scene.offer(scene.a, "not guilty");
    scene.pass(1_500);

    assertThat(scene.isSaved(author)).isTrue();
    assertThat(List.of(scene.b, scene.c))
        .allSatisfy(home -> {
          assertThat(scene.isOnDisk(home, author)).isTrue();
          assertThat(meter(home, Meter.UNSAVED_BYTES)).isZero();
          assertThat(meter(home, Meter.PASSIVE_HOME_WAKES_TOTAL)).isZero();
          assertThat(meter(home, Meter.DELIVERIES_TOTAL)).isZero();
        });
  }

  @Test
  void aReadOfWhatWasJustSavedWakesNobody() {
    Author author = scene.offer(scene.a, "not guilty");
    scene.world.time.runUntil(() -> scene.isSaved(author), EventQueue.SECOND);

    assertThat(scene.read(scene.a)).isEqualTo("not guilty");

    scene.pass(100);
    assertThat(Stream.of(scene.b, scene.c).map(it -> meter(it, Meter.PASSIVE_HOME_WAKES_TOTAL)))
        .containsOnly(0L);
  }

  @Test
  void keysInFlightAreNotRepairedAndWakeNobody() {
    var cluster = new UncheckedCluster(3, 512L << 20);
    cluster.delayBetweenServers(10);
    cluster.diskMillis = 15;
    OpenStory story = cluster.laptop("ana", cluster.servers.getFirst(), true).open("verdict");
    LongSupplier repairsAndWakes =
        () ->
            cluster.servers.stream()
                .mapToLong(it ->
                    it.node.meter(Meter.STORIES_REPAIRED_TOTAL)
                        + it.node.meter(Meter.PASSIVE_HOME_WAKES_TOTAL))
                .sum();
    story.insert(0, "Guilty");
    cluster.pass(5_000);
    long before = repairsAndWakes.getAsLong();

    for (int key = 0; key < 300; key++) {
      story.insert(0, "x");
      cluster.pass(37);
    }
    cluster.millisUntil(() -> story.unsaved() == 0);

    assertThat(repairsAndWakes.getAsLong()).isEqualTo(before);
  }

  @Test
  void aPassiveHomeAnswersWithWordsThatItWasNeverToldAreSaved() {
    saveAndKillBeforeTheNotice();

    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }

  @Test
  void passiveHomesFinishTheSaveThemselvesWhenTheSenderFallsSilent() {
    saveAndKillBeforeTheNotice();

    scene.pass(4_000);

    assertThat(Stream.of(scene.b, scene.c).map(home -> meter(home, Meter.UNSAVED_BYTES)))
        .containsOnly(0L);
  }

  @Test
  void wordsThatReachedOnlyOnePassiveHomeAreOnTheOtherWithinFiveSeconds() {
    scene.offer(scene.a, "The verdict is: ");
    scene.pass(1_500);
    scene.cut(scene.a, scene.c);
    Author author = scene.offer(scene.a, "not guilty");
    scene.world.time.runUntil(() -> scene.isOnDisk(scene.b, author), EventQueue.SECOND);
    scene.a.crash(true);

    scene.pass(4_000);

    assertThat(scene.isOnDisk(scene.c, author)).isTrue();
  }

  private void saveAndKillBeforeTheNotice() {
    Author author = scene.offer(scene.a, "not guilty");
    scene.world.time.runUntil(() -> scene.isSaved(author), EventQueue.SECOND);
    scene.a.crash(true);
    assertThat(meter(scene.b, Meter.UNSAVED_BYTES)).isPositive();
  }

  private static long meter(SimServer server, Meter meter) {
    return ScriptedCluster.nodeOf(server).meter(meter);
  }
}
