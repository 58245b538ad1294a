package org.quillhouse.sync.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.wire.Progress;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.sync.wire.Standing;

/// When a home may vote and answer (R11, R13, R15 and R16).
class ShardTest {
  private final ClusterFixture node = new ClusterFixture();

  @Test
  void aRestartedHomeWaitsForBothOtherHomes() {
    node.restart();
    node.b.connect();
    node.c.connect();

    node.b.matches(Standing.FIT);
    node.pass(5_000);
    assertThat(node.shard().state()).isEqualTo(ReplicaState.CATCHING_UP);

    node.c.matches(Standing.FIT);
    assertThat(node.shard().state()).isEqualTo(ReplicaState.IN_SYNC);
  }

  @Test
  void aRestartedHomeGoesAheadWithOneWhenTheOtherHasBeenSilentForASecond() {
    node.restart();
    node.b.connect();
    node.b.matches(Standing.FIT);

    node.pass(800);
    assertThat(node.shard().vouches()).isFalse();

    node.pass(300);
    assertThat(node.shard().vouches()).isTrue();
  }

  @Test
  void aProofEndsWithItsConnection() {
    node.restart();
    node.b.connect();
    node.c.connect();
    node.b.matches(Standing.FIT);

    node.b.disconnect();
    node.c.matches(Standing.FIT);

    assertThat(node.shard().vouches()).isFalse();
  }

  @Test
  void aCopiedFolderNeverTakesSilenceForAnAnswer() {
    node.facts.copiedFolder = true;
    node.restart();
    node.b.connect();
    node.pass(200);
    node.b.matches(Standing.FIT);

    node.pass(60_000);

    assertThat(node.shard().state()).isEqualTo(ReplicaState.RESTORED);
    assertThat(node.shard().standing()).isEqualTo(Standing.COPIED);
  }

  @Test
  void anEmptyDiskVotesOnlyOnceItsMarkIsDurable() {
    startEmptyAndConnect();
    node.stallDisk();

    node.b.matches(Standing.FIT);
    node.c.matches(Standing.FIT);
    assertThat(node.shard().vouches()).isFalse();

    node.resumeDisk();
    assertThat(node.shard().vouches()).isTrue();
  }

  @Test
  void anEmptyDiskWaitsUntilItsSourcesKnowOfThisRun() {
    node.start();
    node.b.connect();
    node.c.connect(Progress.NONE);
    node.b.matches(Standing.FIT);
    node.c.matches(Standing.FIT);
    assertThat(node.shard().vouches()).isFalse();

    node.c.reply(new Reply.Started("a", ClusterFixture.RUN));

    assertThat(node.shard().vouches()).isTrue();
  }

  @Test
  void twoLostDisksWaitForAnOperator() {
    startEmptyAndConnect();
    node.b.matches(Standing.FIT);
    node.c.matches(Standing.UNFIT);
    node.pass(60_000);
    assertThat(node.shard().state()).isEqualTo(ReplicaState.PARTIAL);

    node.shard().recover();
    node.pass(100);

    assertThat(node.shard().state()).isEqualTo(ReplicaState.IN_SYNC);
  }

  @Test
  void aDiskThatIsBehindAPeersMemoryIsCopiedAgain() {
    node.restart();

    node.b.connect(new Progress(ClusterFixture.RUN - 1, 6));

    assertThat(node.shard().state()).isEqualTo(ReplicaState.PARTIAL);
    assertThat(node.shard().standing()).isEqualTo(Standing.UNFIT);
  }

  @Test
  void aHomeClaimsNothingUnderANewPlacementUntilThatIsDurable() {
    node.restart();
    node.b.connect();
    node.c.connect();
    node.b.matches(Standing.FIT);
    node.c.matches(Standing.FIT);
    node.stallDisk();

    node.cluster().learn(node.shard().placement().replace("c", "d"));
    node.pass(500);
    assertThat(node.shard().vouches()).isFalse();

    node.resumeDisk();
    assertThat(node.shard().vouches()).isTrue();
  }

  private void startEmptyAndConnect() {
    node.start();
    node.b.connect();
    node.c.connect();
  }
}
