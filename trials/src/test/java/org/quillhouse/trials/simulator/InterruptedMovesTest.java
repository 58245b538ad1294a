package org.quillhouse.trials.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.protocol.NewcomerStage;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.ScriptedCluster.Rules;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// A home dies for good while a move is going wrong. The shard carries on by itself if the nodes
/// that are left can show that they have all that was saved, and otherwise says "not now".
@ParameterizedClass(name = "{0}")
@EnumSource(
    value = Rules.class,
    names = {"ALL", "NO_LEASE"})
class InterruptedMovesTest {
  private static final int SHARD = ScriptedWorld.SHARDS.of(STORY);
  private static final int SCENES = 8;

  private final Rules rules;

  InterruptedMovesTest(Rules rules) {
    this.rules = rules;
  }

  @ParameterizedTest(name = "seed {0}, one rival replaces the dead home: {1}, both restart: {2}")
  @CsvSource({
    "1, true, false",
    "2, true, false",
    "3, false, false",
    "4, false, false",
    "5, true, true",
    "6, false, true"
  })
  void aNewcomerThatWasNeverInSyncGivesWayToARival(
      int seed, boolean replacesTheDead, boolean restart) {
    var scene = new ScriptedCluster(6, seed, rules);
    save(scene, scene.a, "not guilty");
    SimServer leaving = replacesTheDead ? scene.c : scene.b;
    SimServer one = scene.spareBeside(scene.a);
    SimServer other = scene.spareBeside(leaving);
    Placement first = scene.world.cluster.placementOf(STORY);
    bothAskToJoin(scene, scene.a, leaving);
    scene.c.crash(true);
    scene.partition(List.of(scene.a, one), List.of(scene.b, other));
    scene.pass(2_000);
    assertThat(nodeOf(scene.a).placementOf(STORY))
        .isEqualTo(first.replace(scene.a.name(), one.name()));
    assertThat(nodeOf(scene.b).placementOf(STORY))
        .isEqualTo(first.replace(leaving.name(), other.name()));
    if (restart) {
      List.of(one, other).forEach(it -> scene.restartWith(it, it.durableState().copy()));
    }

    scene.partition();
    scene.pass(5_000);

    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void whatTwoOldHomesSavedUnderOneRivalOutlivesTheDeathOfOne(int seed) {
    var scene = new ScriptedCluster(6, seed, rules.withoutWitnesses());
    saveUnderOneRivalAndLoseAHome(scene);

    scene.partition();
    scene.pass(5_000);

    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void whatTwoOldHomesSavedUnderOneRivalOutlivesGivingWay(int seed) {
    var scene = new ScriptedCluster(6, seed, rules.withoutWitnesses());
    saveUnderOneRivalAndLoseAHome(scene);

    // For a second, C's last report would let A overrule the rival, and nobody would give way.
    scene.pass(1_100);
    scene.partition();
    scene.pass(5_000);

    assertThat(nodeOf(scene.b).placementOf(STORY).hasHome(scene.spareBeside(scene.a).name()))
        .isTrue();
    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }

  private static void saveUnderOneRivalAndLoseAHome(ScriptedCluster scene) {
    SimServer besideA = scene.spareBeside(scene.a);
    SimServer besideB = scene.spareBeside(scene.b);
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

    // Only the newcomer of the placement that has saved is there to give way. The other comes back
    // as if it had crashed just before its first vote.
    DurableState disk = besideA.durableState().copy();
    disk.apply(List.of(new Disk.Delete(DiskLayout.fact(DiskLayout.Fact.NEVER_VOTED, SHARD))));
    scene.restartWith(besideA, disk);
  }

  @Test
  void aNewcomerThatHasBeenInSyncDoesNotGiveWay() {
    var scene = new ScriptedCluster(6, 1, rules.withoutWitnesses());
    SimServer besideA = scene.spareBeside(scene.a);
    SimServer besideC = scene.spareBeside(scene.c);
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

  @ParameterizedTest(name = "it restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aNewcomerThatHasBeenInSyncForJustOneStoryDoesNotGiveWay(boolean restarts) {
    inEachSceneThatCanBeStaged(scene -> {
      SimServer newcomer = scene.spareBeside(scene.a);
      // Or the rival's newcomer would give way, and so end the matter.
      scene.spareBeside(scene.c).crash(false);
      if (!leaveWordsOnlyOnTheNewcomer(scene, newcomer, restarts)) {
        return false;
      }

      assertThat(scene.read(scene.b)).isEqualTo(ScriptedCluster.NOT_NOW);
      assertThat(nodeOf(newcomer).placementOf(STORY).hasHome(newcomer.name())).isTrue();
      assertThat(nodeOf(newcomer).shards().get(SHARD).fit()).isFalse();
      scene.c.start();
      scene.pass(5_000);
      assertThat(scene.read(scene.b)).isEqualTo("not guilty");
      return true;
    });
  }

  @ParameterizedTest(name = "it restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aLiveRivalGivesWayToANewcomerThatHasBeenInSyncForJustOneStory(boolean restarts) {
    inEachSceneThatCanBeStaged(scene -> {
      SimServer newcomer = scene.spareBeside(scene.a);
      if (!leaveWordsOnlyOnTheNewcomer(scene, newcomer, restarts)) {
        return false;
      }

      assertThat(nodeOf(scene.b).placementOf(STORY).hasHome(newcomer.name())).isTrue();
      assertThat(scene.read(scene.b)).isEqualTo("not guilty");
      return true;
    });
  }

  /// @return whether the scene could be staged
  private static boolean leaveWordsOnlyOnTheNewcomer(
      ScriptedCluster scene, SimServer newcomer, boolean restarts) {
    joinWhileBTakesARival(scene, newcomer);
    scene.partition(List.of(scene.a, newcomer, scene.c));
    if (!saveAheadOfTheShard(scene, newcomer, scene.c)) {
      return false;
    }
    // Its connections close, so it cannot count as a source any more.
    scene.c.crash(false);
    scene.pass(100);
    if (restarts) {
      scene.restartWith(newcomer, newcomer.durableState().copy());
    }

    // Only the newcomer has the words now, and it hears one old home under each placement.
    scene.partition();
    scene.pass(5_000);
    return true;
  }

  /// Only the newcomer that was given up has the words. Its successor cannot know that.
  @Test
  void aShardThatGaveUpANewcomerAndLostADiskNeedsTheOperatorButLosesNothing() {
    inEachSceneThatCanBeStaged(
        9,
        scene -> {
          SimServer newcomer = scene.spareBeside(scene.b);
          SimServer successor = scene.spareBeside(scene.b, newcomer);
          scene.join(newcomer, scene.b);
          Placement second =
              requireNonNull(scene.world.cluster.placementStore.entries().get(SHARD));
          List.of(scene.a, scene.b, scene.c, newcomer).forEach(it -> nodeOf(it).learn(second));
          if (!saveAheadOfTheShard(scene, newcomer, scene.a)) {
            return false;
          }
          scene.partition(List.of(newcomer));
          scene.cut(scene.a, scene.c);
          scene.pass(3_000);
          scene.join(successor, newcomer);
          scene.restartWith(scene.a, new DurableState());

          scene.partition();
          scene.pass(5_000);
          assertThat(scene.read(scene.c)).isEqualTo(ScriptedCluster.NOT_NOW);

          scene.recover(List.of(scene.a, successor));
          assertThat(scene.awaitInSync(successor, 5_000)).isTrue();
          assertThat(scene.read(scene.c)).isEqualTo("not guilty");
          return true;
        });
  }

  @Test
  void aNewcomerMayCrashBetweenGivingWayAndItsFsync() {
    var cameBackAsAHome = new HashSet<Boolean>();
    for (int seed = 1; seed <= SCENES; seed++) {
      var scene = new ScriptedCluster(6, seed, rules.withoutWitnesses());
      SimServer newcomer = scene.spareBeside(scene.a);
      joinWhileBTakesARival(scene, newcomer);
      scene.partition(List.of(scene.c), List.of(scene.spareBeside(scene.c)));
      scene.pass(500);
      // It first stores how far the others have got, and that must not be the write that sticks.
      newcomer.afterNextWrite(() -> newcomer.diskIsStuck = true);
      scene.pass(2_500);
      assertThat(scene.world.cluster.placementOf(STORY).number()).as("told so far").isEqualTo(2);

      // The crash keeps the write or drops it. If it is dropped, the newcomer votes after all.
      newcomer.crash(true);
      newcomer.diskIsStuck = false;
      scene.partition(List.of(scene.a, newcomer, scene.c));
      newcomer.start();
      scene.pass(3_000);
      cameBackAsAHome.add(nodeOf(newcomer).placementOf(STORY).hasHome(newcomer.name()));
      Author author = scene.offer(newcomer, "not guilty");
      scene.pass(2_000);
      scene.partition();
      scene.pass(5_000);

      assertThat(scene.isSaved(author)).isTrue();
      assertThat(scene.read(scene.b)).isEqualTo("not guilty");
    }
    assertThat(cameBackAsAHome).containsExactlyInAnyOrder(true, false);
  }

  @Test
  void aHomeThatTakesItsSlotBackGetsWhatOnlyTheNewcomerStillHas() {
    inEachSceneThatCanBeStaged(scene -> {
      SimServer newcomer = scene.spareBeside(scene.b);
      scene.join(newcomer, scene.b);
      Placement second = requireNonNull(scene.world.cluster.placementStore.entries().get(SHARD));
      List.of(scene.a, scene.b, scene.c, newcomer).forEach(it -> nodeOf(it).learn(second));
      if (!saveAheadOfTheShard(scene, newcomer, scene.a)) {
        return false;
      }
      scene.partition(List.of(newcomer));
      scene.cut(scene.a, scene.c);
      scene.pass(3_000);
      scene.join(scene.b, newcomer);
      scene.a.crash(true);
      scene.pass(3_000);
      assertThat(scene.read(scene.c)).isEqualTo(ScriptedCluster.NOT_NOW);

      scene.partition();

      assertThat(scene.awaitInSync(scene.b, 5_000)).isTrue();
      assertThat(scene.read(scene.c)).isEqualTo("not guilty");
      return true;
    });
  }

  @Test
  void aHomeThatTakesItsSlotBackCopiesFromTheNewcomerThatWasGivenUp() {
    var scene = new ScriptedCluster(6, 1, rules);
    giveUpANewcomerAndLoseAHome(scene);

    scene.partition();

    assertThat(scene.awaitInSync(scene.b, 5_000)).isTrue();
    assertThat(scene.read(scene.c)).isEqualTo("not guilty");
  }

  @ParameterizedTest(name = "it is the newcomer: {0}")
  @ValueSource(booleans = {false, true})
  void aReturningHomeStaysOutOfSyncIfItOrTheNewcomerHasLostItsDisk(boolean newcomer) {
    var scene = new ScriptedCluster(6, 1, rules);
    giveUpANewcomerAndLoseAHome(scene);
    scene.world.oracle.onTwoDisksLost();
    scene.restartWith(newcomer ? scene.spareBeside(scene.b) : scene.b, new DurableState());

    scene.partition();

    assertThat(scene.awaitInSync(scene.b, 10_000)).isFalse();
    assertThat(scene.read(scene.c)).isEqualTo(ScriptedCluster.NOT_NOW);
  }

  @Test
  void aFormerHomeThatDeletesTheShardAfterAskingToJoinIsStillANewcomer() {
    var scene = new ScriptedCluster(6, 1, rules);
    SimServer successor = scene.spareBeside(scene.b);
    save(scene, scene.a, "not guilty");
    scene.join(successor, scene.b);
    scene.cut(scene.b, successor);
    scene.pass(4_000);
    scene.world.cluster.placementStore.setDown(true);
    for (int step = 0; step < 2; step++) {
      nodeOf(scene.b).proposeJoin(SHARD, successor.name(), 0);
      scene.pass(20);
    }
    scene.partition();
    scene.pass(5_000);
    assertThat(nodeOf(scene.b).shards().get(SHARD).stored()).isFalse();

    // The grant comes only now.
    scene.c.crash(true);
    Placement second = nodeOf(scene.b).placementOf(STORY);
    nodeOf(scene.b).learn(second.replace(successor.name(), scene.b.name()));

    assertThat(scene.awaitInSync(scene.b, 5_000)).isTrue();
    assertThat(scene.read(scene.b)).isEqualTo("not guilty");
  }

  @Test
  void aNewcomerWhoseLostDiskAskedToJoinCopiesFromTheHomeThatItReplaces() {
    var scene = new ScriptedCluster(6, 1, rules);
    SimServer newcomer = scene.spareBeside(scene.b);
    save(scene, scene.a, "not guilty");
    Placement first = scene.world.cluster.placementOf(STORY);
    scene.restartWith(newcomer, new DurableState());
    scene.pass(1_000);

    // The lost disk's request is granted only now.
    scene.c.crash(true);
    nodeOf(scene.a).learn(first.replace(scene.b.name(), newcomer.name()));

    assertThat(scene.awaitInSync(newcomer, 5_000)).isTrue();
    assertThat(scene.read(newcomer)).isEqualTo("not guilty");
  }

  /// A and the newcomer save the words, and both lose their disks. B has not heard of the move, and
  /// A has forgotten it, so only C can say that an earlier disk may have voted.
  @Test
  void anEmptyNewcomerDoesNotTrustTwoOldHomesThatKnowOfNoMove() {
    var scene = new ScriptedCluster(6, 1, rules.withoutWitnesses());
    SimServer newcomer = scene.spareBeside(scene.c);
    scene.join(newcomer, scene.c);
    scene.world.cluster.placementStore.setDown(true);
    scene.partition(List.of(scene.a, scene.c, newcomer));
    scene.pass(3_000);
    save(scene, newcomer, "not guilty");
    scene.world.oracle.onTwoDisksLost();
    scene.partition(List.of(scene.a, scene.b, newcomer));
    List.of(scene.a, newcomer).forEach(it -> it.crash(true));
    List.of(scene.a, newcomer).forEach(it -> it.replaceDisk(new DurableState()));
    List.of(scene.a, newcomer).forEach(SimServer::start);
    scene.pass(3_000);
    assertThat(nodeOf(newcomer).placementOf(STORY).number()).isOne();

    scene.partition();

    assertThat(scene.awaitInSync(newcomer, 10_000)).isFalse();
  }

  /// The spares beside these homes both ask before either is answered, and both are granted.
  private static void bothAskToJoin(ScriptedCluster scene, SimServer one, SimServer other) {
    Runnable ask =
        () ->
            List.of(one, other)
                .forEach(
                    home -> nodeOf(scene.spareBeside(home)).proposeJoin(SHARD, home.name(), 0));
    scene.world.cluster.placementStore.setForgetful(true);
    // The first step only finds out whether the homes are complete.
    ask.run();
    scene.pass(20);
    ask.run();
  }

  /// The newcomer takes A's slot. B takes a placement with the same number that replaces C.
  private static void joinWhileBTakesARival(ScriptedCluster scene, SimServer newcomer) {
    Placement first = scene.world.cluster.placementOf(STORY);
    Placement own = first.replace(scene.a.name(), newcomer.name());
    scene.join(newcomer, scene.a);
    List.of(scene.a, scene.c, newcomer).forEach(it -> nodeOf(it).learn(own));
    nodeOf(scene.b).learn(first.replace(scene.c.name(), scene.spareBeside(scene.c).name()));
  }

  /// Has the story copied ahead of its shard, cuts these two off, and offers them text. Returns
  /// whether that was saved while the newcomer's copy of the shard was still partial, which depends
  /// on when its anti-entropy round began.
  private static boolean saveAheadOfTheShard(
      ScriptedCluster scene, SimServer newcomer, SimServer partner) {
    newcomer.read(STORY, _ -> {});
    scene.pass(30);
    scene.partition(List.of(newcomer, partner));
    Author author = scene.offer(newcomer, "not guilty");
    scene.pass(2_000);
    return scene.isSaved(author) && !nodeOf(newcomer).shards().get(SHARD).fit();
  }

  private void inEachSceneThatCanBeStaged(Predicate<ScriptedCluster> test) {
    inEachSceneThatCanBeStaged(6, test);
  }

  /// @param test returns false if chance kept it from staging its faults
  private void inEachSceneThatCanBeStaged(int nodes, Predicate<ScriptedCluster> test) {
    long staged =
        IntStream.rangeClosed(1, SCENES)
            .boxed()
            .flatMap(seed ->
                Stream.of(
                    new ScriptedCluster(nodes, seed, rules.withoutWitnesses()),
                    new ScriptedCluster(nodes, seed, rules)))
            .filter(test)
            .count();
    assertThat(staged).as("scenes staged").isPositive();
  }

  /// B's slot goes to a newcomer that may have voted, for all that B knows, but is never complete.
  /// It goes back to B, and A dies before B is complete.
  private static void giveUpANewcomerAndLoseAHome(ScriptedCluster scene) {
    SimServer newcomer = scene.spareBeside(scene.b);
    save(scene, scene.a, "not guilty");
    scene.join(newcomer, scene.b);
    scene.cut(newcomer, scene.c);
    scene.passUntil(() -> scene.recordedStage(scene.b) == NewcomerStage.JOINED);
    scene.passUntil(() -> scene.recordedStage(scene.b) != NewcomerStage.JOINED);
    scene.partition(List.of(newcomer));
    scene.pass(3_000);
    assertThat(nodeOf(newcomer).shards().get(SHARD).fit()).isFalse();
    scene.join(scene.b, newcomer);
    scene.a.crash(true);
    scene.pass(3_000);
    assertThat(nodeOf(scene.b).placementOf(STORY).replaced()).isEqualTo(newcomer.name());
    assertThat(nodeOf(scene.b).shards().get(SHARD).fit()).isFalse();
  }

  private static void save(ScriptedCluster scene, SimServer server, String words) {
    Author author = scene.offer(server, words);
    scene.pass(2_000);
    assertThat(scene.isSaved(author)).isTrue();
  }
}
