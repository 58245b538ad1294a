package org.quillhouse.sync.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.protocol.ClusterReply.Heartbeat;
import org.quillhouse.sync.protocol.DiskProgress;

/// How long a peer's heartbeats have waited for this node, by two clocks that disagree.
final class PeerBacklogTest {
  private final PeerBacklog backlog = new PeerBacklog();
  private long nowMillis = 5_000;
  private long theirLeadMillis = 700_000;

  @Test
  void aPeersLongTurnsAreNotThisNodesBacklog() {
    hear(0, 0, 2);

    hearFor(2_000, 1_400, 1_500, 2_500);

    assertThat(backlog.worstMillis(nowMillis)).isZero();
    assertThat(backlog.isThisNodeBehind()).isFalse();
  }

  @Test
  void aWaitCountsOnceItStandsAndEndsWithAPromptAnswer() {
    hear(0, 0, 2);

    hear(1_400, 10, 1_500);
    assertThat(backlog.isThisNodeBehind()).isFalse();
    hearFor(600, 1_400, 10, 1_500);
    assertThat(backlog.isThisNodeBehind()).isTrue();
    hear(0, 10, 2);
    assertThat(backlog.isThisNodeBehind()).isFalse();
  }

  @Test
  void aPeerWhoseClockHasStoodStillDoesNotPutThisNodeBehind() {
    hear(0, 0, 2);
    theirLeadMillis -= 60_000;

    hear(0, 0, 2);
    hearFor(2_000, 0, 0, 3_000);

    assertThat(backlog.worstMillis(nowMillis)).isLessThanOrEqualTo(2);
  }

  @Test
  void aPeerIsBehindOnlyIfThisNodeIsMuchLessSo() {
    backlog.onHeartbeat(new Heartbeat(DiskProgress.NONE, 0, 0, 3_000, true), nowMillis, 2);

    assertThat(backlog.isPeerBehind(100)).isTrue();
    assertThat(backlog.isPeerBehind(2_000)).isFalse();
  }

  private void hearFor(int millis, int ageMillis, int turnMillis, int roundTripMillis) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      hear(ageMillis, turnMillis, roundTripMillis);
    }
  }

  private void hear(int ageMillis, int turnMillis, int roundTripMillis) {
    nowMillis += 200;
    long sentAtMillis = nowMillis + theirLeadMillis - ageMillis;
    var heartbeat = new Heartbeat(DiskProgress.NONE, sentAtMillis, turnMillis, 0, false);
    backlog.onHeartbeat(heartbeat, nowMillis, roundTripMillis);
  }
}
