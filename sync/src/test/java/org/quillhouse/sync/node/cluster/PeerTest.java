package org.quillhouse.sync.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// What becomes of a dial that has been picked up and not answered, when the peer itself calls.
class PeerTest {
  private final ClusterFixture node = new ClusterFixture();

  @BeforeEach
  void waitForAnAnswer() {
    node.restart();
    node.pass(500);
    node.b.pickUp();
    node.pass(1_500);
    node.b.requests.clear();
  }

  @Test
  void itIsMadeAgainIfThePeerHasStartedSince() {
    node.cluster().peer("b").onGreeting(incarnationStartedAt(1_500));

    assertThat(node.b.requests).hasSize(1);
  }

  @Test
  void itIsKeptIfThePeerIsOnlySlow() {
    node.cluster().peer("b").onGreeting(incarnationStartedAt(100));

    assertThat(node.b.requests).isEmpty();
  }

  private static long incarnationStartedAt(long epochMillis) {
    return epochMillis * 1_000_000 + 1;
  }
}
