package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// The rule of three equal digests (R12): which stories a home that is copying need not load.
class EqualDigestsTest {
  private final ScriptedCluster scene = new ScriptedCluster(3, 1);
  private final SimServer a = scene.a;
  private final SimServer b = scene.b;
  private final SimServer c = scene.c;
  private final List<SimServer> homes = List.of(a, b, c);

  @Test
  void aBlackoutLoadsNoStoryOfWhichAllThreeHomesHaveTheSameLog() {
    save("guilty");

    scene.reboot(homes);

    assertThat(homes).allMatch(home -> scene.awaitInSync(home, 1_000));
    assertThat(homes).allMatch(home -> has(home, Section.LOG) && loaded(home) == 0);
    assertThat(scene.read(c)).isEqualTo("guilty");
  }

  @Test
  void aRebootedHomeGetsTheWordsThatItMissedWithoutLoadingTheStory() {
    save("not ");
    scene.partition(List.of(c));
    Author last = save("guilty");
    scene.pass(1_000);

    scene.reboot(List.of(c));
    scene.partition();

    assertThat(scene.awaitInSync(c, 2_000)).isTrue();
    assertThat(scene.isOnDisk(c, last)).isTrue();
    assertThat(loaded(c)).isZero();
  }

  @Test
  void anEmptyDiskGetsAStoryThatWasInUseASecondAgoWithoutLoadingIt() {
    Author author = save("guilty");
    scene.pass(1_000);

    scene.restartWith(c, new DurableState());

    assertThat(scene.awaitInSync(c, 2_000)).isTrue();
    assertThat(scene.isOnDisk(c, author)).isTrue();
    assertThat(loaded(c)).isZero();
  }

  @Test
  void aPowerCutThatCostsADiskLoadsNoStoryIfWitnessesClearTheOtherTwoHomes() {
    var six = new ScriptedCluster(6, 1);
    Author author = six.offer(six.a, "guilty");
    six.passUntil(() -> six.isSaved(author));
    six.hangUp();

    six.restartWith(six.c, new DurableState());
    six.reboot(six.world.cluster.servers());

    assertThat(List.of(six.a, six.b, six.c))
        .allMatch(home -> six.awaitInSync(home, 2_000) && loaded(home) == 0);
    assertThat(six.read(six.c)).isEqualTo("guilty");
  }

  @Test
  void aLogThatCameAsBytesIsSettledSoonAfterwards() {
    save("guilty");
    scene.restartWith(c, new DurableState());

    scene.pass(15_000);

    assertThat(has(c, Section.TAIL)).isTrue();
    assertThat(has(c, Section.LOG)).isFalse();
  }

  /// Two pledges saved the words, and one of them is lost. If `a` voted with only a log, and `b`
  /// were lost next, a rival at `c` would have `a` drop the last copy.
  @Test
  void anEmptyDiskDoesNotGoWithoutAPledgeWhileTheThirdHomeLacksTheWords() {
    scene.partition(List.of(c));
    Author author = save("guilty");
    b.crash(true);
    b.start();
    c.readsHang = true;
    scene.restartWith(a, new DurableState());
    scene.partition();

    scene.passUntil(() -> scene.isOnDisk(a, author));
    scene.pass(2_000);

    assertThat(scene.isOnDisk(c, author)).isFalse();
    assertThat(has(a, Section.PLEDGED) || has(a, Section.TAIL)).isTrue();
  }

  /// A home that has had a rival may have objected, and so its having the words is no third vote.
  @Test
  void aBlackoutLoadsAStoryWithAQuarantineThoughAllThreeDigestsAreEqual() {
    var forger = new HostileClient(scene.world);
    var author = new Author("forger", 100);
    scene.world.cluster.loneNodesTakeEdits = true;
    scene.mute(c, a);
    scene.mute(c, b);
    forger.equivocate(STORY, c, author, "exempt");
    forger.equivocate(STORY, a, author, "guilty");
    scene.pass(500);
    scene.partition();
    scene.passUntil(() -> homes.stream().allMatch(home -> has(home, Section.QUARANTINED)));
    forger.leave();
    scene.pass(2_000);

    scene.reboot(homes);

    assertThat(homes).allMatch(home -> scene.awaitInSync(home, 2_000));
    assertThat(homes).allMatch(home -> nodeOf(home).meter(Meter.STORIES_REPAIRED_TOTAL) > 0);
  }

  @Test
  void theOracleNoticesWordsThatHaveNeitherThreeCopiesNorTwoPledges() {
    scene.partition(List.of(c));
    save("guilty");
    List<DurableState> disks = homes.stream().map(home -> home.durableState().copy()).toList();
    int shard = ScriptedWorld.SHARDS.of(STORY);
    scene.world.oracle.checkReadyForALoss(shard, disks);

    disks.getFirst().apply(List.of(new Disk.Delete(DiskLayout.batch(STORY, Section.PLEDGED, 0))));

    assertThatThrownBy(() -> scene.world.oracle.checkReadyForALoss(shard, disks))
        .hasMessageContaining("neither three copies nor two pledges");
  }

  private Author save(String words) {
    Author author = scene.offer(a, words);
    scene.passUntil(() -> scene.isSaved(author));
    scene.hangUp();
    return author;
  }

  private static boolean has(SimServer home, Section section) {
    return home.durableState().has(DiskLayout.batch(STORY, section, 0));
  }

  private static long loaded(SimServer home) {
    return nodeOf(home).meter(Meter.STORIES_LOADED)
        + nodeOf(home).meter(Meter.STORIES_REPAIRED_TOTAL);
  }
}
