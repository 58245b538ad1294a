package org.quillhouse.trials.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.Scene.STORY;
import static org.quillhouse.trials.simulator.Scene.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.Author;

/// A home dies for good while a move is going wrong. The shard carries on by itself if the nodes
/// that are left can show that they have all that was saved, and otherwise says "not now".
class InterruptedMovesTest {
  private static final int SHARD = Shards.of(STORY);

  @ParameterizedTest(name = "seed {0}, one rival replaces the dead home: {1}")
  @CsvSource({"1, true", "2, true", "3, false", "4, false"})
  void aNewcomerThatHasNeverVouchedGivesWayToARival(int seed, boolean replacesTheDead) {
    var scene = new Scene(6, seed);
    save(scene, scene.a, "not guilty");
    Server leaving = replacesTheDead ? scene.c : scene.b;
    Server one = scene.spareBeside(scene.a);
    Server other = scene.spareBeside(leaving);
    Placement first = scene.world.cluster.placementOf(STORY);
    bothAskToJoin(scene, scene.a, leaving);
    scene.c.crash(true);
    scene.partition(List.of(scene.a, one), List.of(scene.b, other));
    scene.pass(2_000);
    assertThat(nodeOf(scene.a).placementOf(STORY))
        .isEqualTo(first.replace(scene.a.name(), one.name()));
    assertThat(nodeOf(scene.b).placementOf(STORY))
        .isEqualTo(first.replace(leaving.name(), other.name()));

    scene.partition();
    scene.pass(5_000);

    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void whatTwoOldHomesSavedUnderOneRivalOutlivesGivingWay(int seed) {
    var scene = new Scene(6, seed);
    Server besideA = scene.spareBeside(scene.a);
    Server besideB = scene.spareBeside(scene.b);
    Placement first = scene.world.cluster.placementOf(STORY);
    bothAskToJoin(scene, scene.a, scene.b);
    scene.partition(List.of(scene.a, scene.c), List.of(scene.b, besideA));
    Placement withoutB = first.replace(scene.b.name(), besideB.name());
    nodeOf(scene.a).learn(withoutB);
    scene.pass(2_000);
    save(scene, scene.a, "not guilty");
    assertThat(nodeOf(scene.c).placementOf(STORY)).isEqualTo(withoutB);
    assertThat(nodeOf(scene.b).placementOf(STORY).hasHome(besideA.name())).isTrue();
    scene.c.crash(true);

    // Only the newcomer of the placement that has saved is there to give way.
    scene.restartWith(besideA, besideA.platter().copy());
    scene.partition();
    scene.pass(5_000);

    assertThat(nodeOf(scene.b).placementOf(STORY).hasHome(besideA.name())).isTrue();
    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }

  @Test
  void aNewcomerThatHasVouchedDoesNotGiveWay() {
    var scene = new Scene(6, 1);
    Server besideA = scene.spareBeside(scene.a);
    Server besideC = scene.spareBeside(scene.c);
    Placement first = scene.world.cluster.placementOf(STORY);
    scene.join(besideA, scene.a);
    scene.partition(List.of(scene.a, besideA, scene.c));
    nodeOf(scene.b).learn(first.replace(scene.c.name(), besideC.name()));
    scene.pass(3_000);
    save(scene, besideA, "not guilty");
    scene.c.crash(true);

    scene.partition();
    scene.pass(5_000);

    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }

  @Test
  void aHomeThatTakesItsSeatBackCopiesFromTheNewcomerThatWasGivenUp() {
    var scene = new Scene(6, 1);
    giveUpANewcomerAndLoseAHome(scene);

    scene.partition();

    assertThat(scene.awaitVouching(scene.b, 5_000)).isTrue();
    assertThat(scene.read(scene.c)).isEqualTo("not guilty");
  }

  @ParameterizedTest(name = "it is the newcomer: {0}")
  @ValueSource(booleans = {false, true})
  void butNotIfEitherHasLostItsDisk(boolean newcomer) {
    var scene = new Scene(6, 1);
    giveUpANewcomerAndLoseAHome(scene);
    scene.world.oracle.onTwoDisksLost();
    scene.restartWith(newcomer ? scene.spareBeside(scene.b) : scene.b, new Platter());

    scene.partition();

    assertThat(scene.awaitVouching(scene.b, 10_000)).isFalse();
    assertThat(scene.read(scene.c)).isEqualTo(Scene.NOT_NOW);
  }

  /// The spares beside these homes both ask before either is answered, and both are granted.
  private static void bothAskToJoin(Scene scene, Server one, Server other) {
    Runnable ask =
        () ->
            List.of(one, other)
                .forEach(
                    home -> nodeOf(scene.spareBeside(home)).proposeJoin(SHARD, home.name(), 0));
    scene.world.cluster.registry.setForgetful(true);
    // The first step only finds out whether the homes are fit.
    ask.run();
    scene.pass(20);
    ask.run();
  }

  /// B's seat goes to a newcomer that never gets to copy, and back to B. A dies before B is fit.
  private static void giveUpANewcomerAndLoseAHome(Scene scene) {
    Server newcomer = scene.spareBeside(scene.b);
    save(scene, scene.a, "not guilty");
    scene.join(newcomer, scene.b);
    scene.partition(List.of(newcomer));
    Placement second = requireNonNull(scene.world.cluster.registry.entries().get(SHARD));
    nodeOf(scene.b).learn(second);
    scene.pass(3_000);
    scene.join(scene.b, newcomer);
    scene.a.crash(true);
    scene.pass(3_000);
    assertThat(nodeOf(scene.b).placementOf(STORY).replaced()).isEqualTo(newcomer.name());
    assertThat(nodeOf(scene.b).shards().get(SHARD).fit()).isFalse();
  }

  private static void save(Scene scene, Server server, String words) {
    Author author = scene.offer(server, words);
    scene.pass(2_000);
    assertThat(scene.isSaved(author)).isTrue();
  }
}
