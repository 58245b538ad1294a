package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.NOT_NOW;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.SimServer;

/// R4. A story on a home's disk does not load, though the disk reports no error.
class UnreadableStoryTest {
  private static final int SHARD = ScriptedWorld.SHARDS.of(STORY);
  private static final String NEIGHBOUR =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> "story-" + i)
          .filter(id -> ScriptedWorld.SHARDS.of(id) == SHARD)
          .findFirst()
          .orElseThrow();

  private final ScriptedCluster scene = new ScriptedCluster(3, 1);
  private final SimServer a = scene.a;
  private final SimServer b = scene.b;
  private final SimServer c = scene.c;
  private Author author;

  @BeforeEach
  void saveAndLetTheStoryLeaveMemory() {
    author = scene.offer(a, "not guilty");
    scene.pass(1_000);
    scene.hangUp();
    scene.pass(60_000);
    assertThat(List.of(a, b, c)).allMatch(it -> nodeOf(it).meter(Meter.STORIES_LOADED) == 0);
  }

  @Test
  void itIsKeptAndCopiedAgainWhileTheNodeRuns() {
    damage(c);

    assertThat(scene.read(c)).isEqualTo("not guilty");

    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    assertThat(scene.isOnDisk(c, author)).isTrue();
    assertThat(c.durableState().read(new byte[] {'u'})).isNotEmpty();
    a.crash(true);
    c.crash(false);
    c.start();
    scene.pass(3_000);
    assertThat(scene.read(c)).isEqualTo("not guilty");
  }

  @Test
  void itsHomeIsNoCopyAndChangesNothingUntilBothOthersHaveIt() {
    a.crash(true);
    damage(c);

    assertThat(scene.read(b)).isEqualTo(NOT_NOW);
    scene.pass(10_000);
    assertThat(nodeOf(c).shards().get(SHARD).vouches()).isFalse();
    assertThat(c.durableState().read(new byte[] {'u'})).isEmpty();

    a.start();
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    assertThat(scene.read(c)).isEqualTo("not guilty");
  }

  /// `b` cannot catch up with a home that answers nothing, so no read quorum can come first.
  @Test
  void itIsCopiedAgainThoughAnotherHomeHasJustRestarted() {
    c.crash(false);
    damage(c);
    scene.offer(a, "Verdict: ");
    scene.pass(3_000);
    b.crash(false);

    List.of(c, b).forEach(SimServer::start);

    assertThat(scene.awaitInSync(b, 5_000)).isTrue();
    assertThat(scene.awaitInSync(c, 5_000)).isTrue();
    assertThat(scene.read(c)).contains("Verdict: ", "not guilty");
  }

  /// Were both homes to give up the shard, its other stories would stop too.
  @Test
  void twoHomesWithADamagedStoryEachDoNotBothGiveUpTheShard() {
    damage(c);
    damage(b, NEIGHBOUR);

    c.read(STORY, _ -> {});
    nodeOf(b).read(NEIGHBOUR, _ -> {});
    scene.pass(5_000);

    assertThat(scene.read(a)).isEqualTo("not guilty");
  }

  /// Such as those that hold the sign-offs and the feed.
  @Test
  void anInternalStoryIsCopiedAgainToo() {
    damage(c, "_feed");

    nodeOf(c).read("_feed", _ -> {});
    scene.pass(3_000);

    assertThat(c.durableState().read(new byte[] {'u'})).isNotEmpty();
    assertThat(nodeOf(a).meter(Meter.BAD_MESSAGES_TOTAL)).isZero();
  }

  @Test
  void aStoryThatNoHomeCanLoadCostsOnlyThatStory() {
    List.of(a, b, c).forEach(UnreadableStoryTest::damage);

    for (SimServer home : List.of(a, b, c)) {
      assertThat(scene.read(home)).isEqualTo(NOT_NOW);
    }
    scene.pass(10_000);

    assertThat(List.of(a, b, c)).allMatch(it -> it.durableState().read(new byte[] {'u'}).isEmpty());
    var answers = new ArrayList<ReadResult<List<byte[]>>>();
    nodeOf(a).read(NEIGHBOUR, answers::add);
    scene.pass(1_000);
    assertThat(answers).singleElement().isInstanceOf(ReadResult.NoSuchStory.class);
  }

  @Test
  void twoDamagedCopiesAreTwoLostDisks() {
    List.of(b, c).forEach(UnreadableStoryTest::damage);
    for (SimServer home : List.of(a, b, c)) {
      assertThat(scene.read(home)).isEqualTo(NOT_NOW);
    }
    List.of(b, c).forEach(home -> scene.world.oracle.onDiskLost(home.durableState().copy()));

    for (int round = 0; round < 3; round++) {
      for (SimServer home : List.of(b, c)) {
        if (!nodeOf(home).shards().get(SHARD).fit()) {
          nodeOf(home).recover(SHARD, List.of());
        }
      }
      scene.pass(1_000);
    }

    assertThat(scene.awaitInSync(b, 5_000)).isTrue();
    assertThat(scene.read(b)).isEqualTo("not guilty");
  }

  @Test
  void aNodeWhoseReadsHangStopsAfterAMinute() {
    c.readsHang = true;
    assertThat(scene.read(c)).isEqualTo(NOT_NOW);

    scene.pass(50_000);
    assertThat(c.node()).isPresent();
    scene.pass(10_000);
    assertThat(c.node()).isEmpty();
  }

  private static void damage(SimServer home) {
    damage(home, STORY);
  }

  /// Adds an entry that cannot be decoded, in a section that the `Oracle` does not read.
  private static void damage(SimServer home, String story) {
    byte[] key = DiskLayout.batch(story, DiskLayout.Section.PLEDGED, 9);
    home.durableState().apply(List.of(DiskLayout.put(key, out -> out.writeVarint(5))));
  }
}
