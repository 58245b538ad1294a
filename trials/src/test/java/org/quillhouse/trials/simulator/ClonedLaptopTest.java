package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.ScriptedCluster.Rules;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.ReferenceText;
import org.quillhouse.trials.simulator.world.SimNetwork;
import org.quillhouse.trials.simulator.world.SimSocket;

/// R8. Two unmodified laptops have one author, as after a virtual machine is reverted with its
/// memory. The `MessageTap` fails a test if either is acknowledged for words that the cluster
/// lacks.
@ParameterizedClass(name = "{0}")
@EnumSource(
    value = Rules.class,
    names = {"ALL", "NO_LEASE"})
class ClonedLaptopTest {
  private static final String USER = ReferenceText.EQUIVOCATOR + "-clone";
  private static final long SAME_AUTHORS = 7;

  private final ScriptedCluster scene;
  private final ClonedLaptop twin;
  private final ClonedLaptop clone;

  ClonedLaptopTest(Rules rules) {
    scene = new ScriptedCluster(3, 1, rules);
    twin = startOffline();
    clone = startOffline();
  }

  @ParameterizedTest
  @ValueSource(strings = {"exempt", "free", "guilty of nothing", "guided"})
  void aCloneThatWasOfflineEndsUpWithBothTextsSaved(String words) {
    save(twin, "guilty");
    clone.story().insert(0, words);

    clone.online();
    scene.pass(1_000);

    assertEverybodyHasOneOf("guilty" + words, words + "guilty");
  }

  @Test
  void whatBothHadTypedBeforeTheyPartedIsSavedOnce() {
    List.of(twin, clone).forEach(laptop -> laptop.story().insert(0, "Verdict: "));
    save(twin, "guilty");
    clone.story().insert(9, "exempt");

    clone.online();
    scene.pass(1_000);

    assertEverybodyHasOneOf("Verdict: guiltyexempt", "Verdict: exemptguilty");
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "' for now', ''", "'', 'not '", "' for now', 'not '"})
  void soAreAClonesWordsThoughItsFolderIsRestoredAfterTheyWereRemade(
      String afterTheBackup, String afterTheRestore) {
    ClonedLaptop restored = startOffline();
    List.of(clone, restored).forEach(laptop -> laptop.story().insert(0, "is exempt"));
    scene.pass(1_000);
    restored.crash(true);
    if (!afterTheBackup.isEmpty()) {
      clone.story().insert(9, afterTheBackup);
    }
    save(twin, "guilty");
    clone.online();
    scene.pass(1_000);

    restored.start(SAME_AUTHORS + 1, true);
    scene.pass(1_000);
    if (!afterTheRestore.isEmpty()) {
      restored.story().insert(3, afterTheRestore);
    }
    restored.online();
    scene.pass(2_000);

    String words = "is " + afterTheRestore + "exempt" + afterTheBackup;
    assertEverybodyHasOneOf("guilty" + words, words + "guilty");
    restored.checkSettled();
  }

  @Test
  void aRestoredClonesWordsAreSavedOnceThoughItGetsTheirCopiesBeforeItHearsOfTheFork() {
    ClonedLaptop restored = startOffline();
    ClonedLaptop atA = scene.startCloneAt(scene.a);
    ClonedLaptop atB = scene.startCloneAt(scene.b);
    scene.pass(5_000);
    scene.partition(List.of(scene.a), List.of(scene.b));
    List.of(atA, restored).forEach(laptop -> laptop.story().insert(0, "exempt"));
    atB.story().insert(0, "guilty");
    scene.pass(300);
    scene.partition(List.of(scene.c));
    scene.pass(5_000);
    scene.partition();
    scene.pass(10_000);

    restored.online();
    scene.pass(5_000);

    assertThat(atB.story().replica().text()).containsOnlyOnce("exempt");
    restored.checkSettled();
  }

  @Test
  void aCloneThatOnlyWatchedGoesOnUnderAnAuthorOfItsOwn() {
    clone.online();
    save(twin, "guilty");

    clone.story().insert(0, "not ");
    save(twin, "!");

    assertEverybodyHasOneOf("not guilty!");
    assertThat(clone.story().replica().history().authorsOf(USER)).hasSize(2);
  }

  @Test
  void whatWasTypedAmongTheLostIdsAfterARestartStaysInPlace() {
    save(twin, "guilty as charged");
    clone.story().insert(0, "[exempt]");
    scene.pass(1_000);
    clone.crash(true);
    clone.start(SAME_AUTHORS + 1, true);
    scene.pass(1_000);
    clone.story().delete(1, 3);
    clone.story().insert(1, "att");

    clone.online();
    scene.pass(1_000);

    assertEverybodyHasOneOf("guilty as charged[attempt]", "[attempt]guilty as charged");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 8, 16, 32, 64, 128})
  void aPowerCutWhileItStartsAgainNeitherLosesNorDoublesItsWords(int afterMillis) {
    save(twin, "guilty");
    clone.story().insert(0, "exempt");
    scene.pass(1_000);

    clone.online();
    scene.pass(afterMillis);
    clone.crash(true);
    clone.start(SAME_AUTHORS + 1, false);
    scene.pass(2_000);

    assertEverybodyHasOneOf("guiltyexempt", "exemptguilty");
  }

  @Test
  void aCloneDoesNotTakeUpAnUploadOfItsTwinsThatBeginsAlike() {
    for (ClonedLaptop laptop : List.of(twin, clone)) {
      scene.world.network.cut(
          new SimNetwork.Cut(List.of(laptop.host), List.of(scene.b.host, scene.c.host)));
    }
    String before = "x".repeat(5_000);
    String after = "y".repeat(20_000);
    twin.story().insert(0, before + "guilty" + after);
    clone.story().insert(0, before + "exempt" + after);
    Node node = ScriptedCluster.nodeOf(scene.a);
    long offers = node.meter(Meter.OFFERS_TOTAL) + 2L * before.length() / twin.offerWeight();
    twin.online();
    runUntil(() -> node.meter(Meter.OFFERS_TOTAL) > offers);
    // The node goes on with the parts that it has, so the rest must not reach it.
    scene.world.network.cut(new SimNetwork.Cut(List.of(twin.host), List.of(scene.a.host)));
    runUntil(() -> node.meter(Meter.UPLOADS_BYTES) >= 4L * before.length());
    List.copyOf(twin.host.sockets).forEach(SimSocket::reset);
    twin.crash(true);

    clone.online();
    scene.pass(3_000);

    assertThat(clone.story().unsaved()).isZero();
    assertThat(scene.read(scene.a).replaceAll("x{2,}|y{2,}", "")).isEqualTo("exempt");
  }

  @Test
  void whenEachHomeHasOtherWordsAllOfThemAreSavedUnderNewAuthors() {
    ClonedLaptop third = startOffline();
    scene.partition(List.of(scene.a), List.of(scene.b), List.of(scene.c));
    List<ClonedLaptop> laptops = List.of(twin, clone, third);
    List<SimServer> homes = List.of(scene.a, scene.b, scene.c);
    for (int i = 0; i < laptops.size(); i++) {
      laptops.get(i).story().insert(0, "xyz".substring(i, i + 1));
      connect(laptops.get(i), homes.get(i));
    }
    scene.pass(3_000);

    scene.partition();
    scene.pass(5_000);

    assertEverybodyHasOneOf("xyz", "xzy", "yxz", "yzx", "zxy", "zyx");
  }

  /// The other two homes drop both letters, and cannot tell whether the third has pledged one. Had
  /// the laptops made their edits again meanwhile, that letter would be saved twice.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clonesInDisputeWaitForTheThirdHomeAndAreThenSavedOnce(boolean thirdHasPledged) {
    connect(twin, scene.a);
    connect(clone, scene.b);
    scene.pass(3_000);
    scene.read(scene.c);
    scene.partition(List.of(scene.b));
    scene.mute(scene.c, scene.a);
    if (!thirdHasPledged) {
      scene.c.crash(true);
    }
    twin.story().insert(0, "x");
    clone.story().insert(0, "y");
    Author shared = twin.story().replica().history().authorsOf(USER).iterator().next();
    scene.pass(1_000);
    scene.c.crash(true);
    scene.mend(scene.a, scene.b);
    scene.pass(5_000);
    assertThat(scene.read(scene.a)).isEmpty();

    scene.partition();
    scene.c.start();
    scene.pass(5_000);

    assertEverybodyHasOneOf("xy", "yx");
    // The pledged letter keeps its id, and any other is made again under a new author.
    assertThat(scene.isSaved(shared)).isEqualTo(thirdHasPledged);
  }

  private void connect(ClonedLaptop laptop, SimServer home) {
    for (SimServer other : List.of(scene.a, scene.b, scene.c)) {
      if (other != home) {
        scene.world.network.cut(new SimNetwork.Cut(List.of(laptop.host), List.of(other.host)));
      }
    }
    laptop.online();
  }

  private void runUntil(BooleanSupplier isDone) {
    for (int micros = 0; !isDone.getAsBoolean(); micros++) {
      assertThat(micros).isLessThan(5_000_000);
      scene.world.time.runFor(1);
    }
  }

  private ClonedLaptop startOffline() {
    var laptop = new ClonedLaptop(scene.world, STORY, USER);
    laptop.start(SAME_AUTHORS, true);
    scene.pass(1_000);
    return laptop;
  }

  private void save(ClonedLaptop laptop, String words) {
    laptop.story().insert(laptop.story().replica().length(), words);
    laptop.online();
    scene.pass(1_000);
    assertThat(laptop.story().unsaved()).isZero();
  }

  private void assertEverybodyHasOneOf(String... texts) {
    assertThat(scene.read(scene.a)).isIn((Object[]) texts);
    scene.world.clones.forEach(ClonedLaptop::checkSettled);
  }
}
