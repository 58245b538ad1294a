package org.quillhouse.sync.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.protocol.ClockReading;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.DiskProgress;

/// When a home may vote and answer (R11, R13, R15 and R16).
class ShardTest {
  private final ClusterFixture node = new ClusterFixture();

  @Test
  void aRestartedHomeWaitsForBothOtherHomes() {
    node.restart();
    node.b.connect();
    node.c.connect();

    node.b.matches(Completeness.COMPLETE);
    node.pass(5_000);
    assertThat(node.shard().state()).isEqualTo(ReplicaState.CATCHING_UP);

    node.c.matches(Completeness.COMPLETE);
    assertThat(node.shard().state()).isEqualTo(ReplicaState.IN_SYNC);
  }

  @Test
  void aRestartedHomeGoesAheadWithOneWhenTheOtherHasBeenSilentForASecond() {
    node.restart();
    node.b.connect();
    node.b.matches(Completeness.COMPLETE);

    node.pass(800);
    assertThat(node.shard().isInSync()).isFalse();

    node.pass(300);
    assertThat(node.shard().isInSync()).isTrue();
  }

  /// `c` may never have heard of a disk that ran in this one's place, and would copy from this one.
  @Test
  void aRestartedHomeDoesNotGoAheadWithANewcomerThatIsStillCopying() {
    node.restart();
    node.cluster().learn(node.shard().placement().replace("c", "d").replace("d", "c"));
    node.pass(100);
    node.c.connect();
    node.c.matches(Completeness.PARTIAL);

    node.pass(5_000);
    assertThat(node.shard().isInSync()).isFalse();
    assertThat(node.shard().completeness()).isEqualTo(Completeness.PARTIAL);

    node.c.matches(Completeness.COMPLETE);
    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void aProofEndsWithItsConnection() {
    node.restart();
    node.b.connect();
    node.c.connect();
    node.b.matches(Completeness.COMPLETE);

    node.b.disconnect();
    node.c.matches(Completeness.COMPLETE);

    assertThat(node.shard().isInSync()).isFalse();
  }

  @Test
  void aCopiedFolderNeverTakesSilenceForAnAnswer() {
    node.restartInCopiedFolder();
    node.b.connect();
    node.pass(200);
    node.b.matches(Completeness.COMPLETE);

    node.pass(60_000);

    assertThat(node.shard().state()).isEqualTo(ReplicaState.RESTORED);
    assertThat(node.shard().completeness()).isEqualTo(Completeness.PARTIAL);

    node.c.connect();
    node.pass(200);
    assertThat(node.shard().completeness()).isEqualTo(Completeness.RESTORED);
  }

  @Test
  void anEmptyDiskVotesOnlyOnceItsCompletionIsDurable() {
    startEmptyAndConnect();
    node.stallDisk();

    node.b.matches(Completeness.COMPLETE);
    node.c.matches(Completeness.COMPLETE);
    assertThat(node.shard().isInSync()).isFalse();

    node.resumeDisk();
    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void aLateWordOnAnEarlierStartDoesNotStopARefill() {
    startEmptyAndConnect();

    node.b.reply(new ClusterReply.Started("a", 50));
    node.b.matches(Completeness.COMPLETE);
    node.c.matches(Completeness.COMPLETE);

    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void aRefillIsCoveredOnlyOnceBothOtherHomesHaveAnsweredAndThatIsDurable() {
    node.start();
    for (ClusterFixture.ScriptedPeer home : List.of(node.b, node.c)) {
      home.connect(new DiskProgress(50, 1));
      home.reply(new ClusterReply.Started("a", ClusterFixture.INCARNATION));
    }
    node.pass(2_900);
    assertThat(node.b.requests).noneMatch(ClusterRequest.Cover.class::isInstance);
    node.pass(400);

    node.b.reply(new ClusterReply.Covered(ClusterFixture.SHARD, 1));
    node.copyOrders.getLast().done().accept(true);
    node.pass(100);
    assertThat(node.shard().completeness()).isEqualTo(Completeness.PARTIAL);
    node.stallDisk();
    node.c.reply(new ClusterReply.Covered(ClusterFixture.SHARD, 1));
    node.copyOrders.getLast().done().accept(true);
    node.pass(100);
    assertThat(node.shard().completeness()).isEqualTo(Completeness.PARTIAL);
    node.resumeDisk();

    assertThat(node.shard().completeness()).isEqualTo(Completeness.RESTORED);
  }

  @Test
  void anEmptyDiskWaitsUntilItsSourcesKnowOfThisIncarnation() {
    node.start();
    node.b.connect();
    node.c.connect(DiskProgress.NONE);
    node.pass(400);
    node.b.matches(Completeness.COMPLETE);
    node.c.matches(Completeness.COMPLETE);
    assertThat(node.shard().isInSync()).isFalse();

    // What `c` said before it knew proves nothing, even now.
    node.c.reply(new ClusterReply.Started("a", ClusterFixture.INCARNATION));
    node.pass(200);
    assertThat(node.shard().isInSync()).isFalse();

    node.c.matches(Completeness.COMPLETE);
    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void aLateMemoryOfAnEarlierDiskDoesNotVoidWhatAnEmptyOneHasCopied() {
    startEmptyAndConnect();
    node.b.matches(Completeness.COMPLETE);
    node.c.matches(Completeness.COMPLETE);

    node.cluster().shards().checkDisk("d", new DiskProgress(1, 5));

    assertThat(node.shard().isInSync()).isTrue();
    assertThat(node.cluster().shards().hasLostDisk()).isTrue();
  }

  @Test
  void aLateMemoryOfMoreWritesDoesNotVoidWhatAnOldDiskHasCopiedSince() {
    node.restartIncomplete();
    node.b.connect();
    node.c.connect();
    node.b.matches(Completeness.COMPLETE);
    node.c.matches(Completeness.COMPLETE);

    node.cluster().shards().checkDisk("d", new DiskProgress(ClusterFixture.INCARNATION - 1, 6));

    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void aCompletionOutlivesTheMemoryOfAnEarlierIncarnationButNotOfALaterOne() {
    long marked = ClusterFixture.INCARNATION - 5;
    node.restartCompletedIn(marked);

    node.cluster().shards().checkDisk("d", new DiskProgress(marked - 1, 9));
    assertThat(node.cluster().shards().hasLostDisk()).as("the loss is noticed").isTrue();
    assertThat(node.shard().isComplete()).isTrue();

    node.cluster().shards().checkDisk("e", new DiskProgress(ClusterFixture.INCARNATION - 1, 9));
    assertThat(node.shard().isComplete()).isFalse();
  }

  @Test
  void soDoesACompletionAfterAReboot() {
    long marked = ClusterFixture.INCARNATION - 5;
    node.rebootCompletedIn(marked);

    node.cluster().shards().checkDisk("d", new DiskProgress(marked - 1, 9));
    assertThat(node.shard().state()).isEqualTo(ReplicaState.UNVERIFIED);

    node.cluster().shards().checkDisk("e", new DiskProgress(ClusterFixture.INCARNATION - 1, 9));
    assertThat(node.shard().isComplete()).isFalse();
  }

  @Test
  void aPauseBetweenTwoReadingsOfTheClockIsNoMissedTime() {
    node.restart();
    node.b.connect();
    node.pauseAtNextReading(5_000);
    node.b.reply(new ClusterReply.Clocks(1 + node.nowMillis(), new ClockReading(7, 0, 0)));

    node.b.reply(new ClusterReply.Clocks(0, new ClockReading(7, 5_000, 5_000)));
    assertThat(node.shard().isRestored()).isFalse();

    node.b.reply(new ClusterReply.Clocks(0, new ClockReading(7, 7_000, 7_000)));
    assertThat(node.shard().isRestored()).isTrue();
  }

  @Test
  void twoLostDisksWaitForAnOperator() {
    startEmptyAndConnect();
    node.b.matches(Completeness.COMPLETE);
    node.c.matches(Completeness.PARTIAL);
    node.pass(60_000);
    assertThat(node.shard().state()).isEqualTo(ReplicaState.PARTIAL);

    node.shard().recovery().recover(List.of());
    node.pass(100);

    assertThat(node.shard().state()).isEqualTo(ReplicaState.IN_SYNC);
  }

  @Test
  void aDiskThatIsBehindAPeersMemoryIsCopiedAgain() {
    node.restart();

    node.b.connect(new DiskProgress(ClusterFixture.INCARNATION - 1, 6));

    assertThat(node.shard().state()).isEqualTo(ReplicaState.PARTIAL);
    assertThat(node.shard().completeness()).isEqualTo(Completeness.PARTIAL);
  }

  @Test
  void aMachineThatWasRevertedWithItsMemoryIsCopiedAgain() {
    node.restart();
    node.b.connect();
    node.c.connect();
    node.b.matches(Completeness.COMPLETE);
    node.c.matches(Completeness.COMPLETE);
    DiskProgress told = node.cluster().peer("b").tellProgress();
    node.cluster().shards().checkDisk("b", told);
    assertThat(node.shard().isInSync()).isTrue();

    var later = new DiskProgress(told.incarnation(), told.writes() + 1);
    node.cluster().shards().checkDisk("b", later);
    assertThat(node.shard().state()).isEqualTo(ReplicaState.PARTIAL);

    node.pass(100);
    for (var peer : List.of(node.b, node.c)) {
      peer.disconnect();
      node.pass(300);
      peer.connect();
    }
    node.b.matches(Completeness.COMPLETE);
    node.c.matches(Completeness.COMPLETE);
    node.cluster().shards().checkDisk("d", later);
    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void aHomeClaimsNothingUnderANewPlacementUntilThatIsDurable() {
    node.restart();
    node.b.connect();
    node.c.connect();
    node.b.matches(Completeness.COMPLETE);
    node.c.matches(Completeness.COMPLETE);
    node.stallDisk();

    node.cluster().learn(node.shard().placement().replace("c", "d"));
    node.pass(500);
    assertThat(node.shard().isInSync()).isFalse();

    node.resumeDisk();
    assertThat(node.shard().isInSync()).isTrue();
  }

  private void startEmptyAndConnect() {
    node.start();
    node.b.connect();
    node.c.connect();
  }
}
