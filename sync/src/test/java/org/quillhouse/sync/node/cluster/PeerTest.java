package org.quillhouse.sync.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.cluster.ClusterFixture.ScriptedPeer;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;

class PeerTest {
  private final ClusterFixture node = new ClusterFixture();
  private final Peer stranger = node.cluster().peer("d");

  @BeforeEach
  void connect() {
    node.restart();
    node.cluster().peers().onGreetedBy(new Member("d", "1", "d"), 1);
    node.b.connect();
    node.d.connect();
  }

  @Test
  void aPeerThatSharesNothingIsPingedOnceASecondAndItsDeathIsStillNoticed() {
    node.pass(1_000);

    assertThat(pingsTo(node.b)).isEqualTo(5);
    assertThat(pingsTo(node.d)).isEqualTo(1);
    assertThat(stranger.isAnswering()).isTrue();
    node.pass(400);
    assertThat(stranger.isAnswering()).isFalse();
  }

  @Test
  void aPeerThatAStoryNeedsIsWatchedAsCloselyAsAnotherHome() {
    node.pass(100);
    stranger.add(new IdleStory());

    node.pass(600);

    assertThat(pingsTo(node.d)).isEqualTo(3);
    assertThat(stranger.isAnswering()).isFalse();
  }

  private static long pingsTo(ScriptedPeer peer) {
    return peer.requests.stream().filter(Request.Ping.class::isInstance).count();
  }

  private static final class IdleStory implements Peer.Listener {
    @Override
    public void onConnected() {}

    @Override
    public void onLost() {}

    @Override
    public void onSilent() {}

    @Override
    public void onReply(Reply.OnSubscription reply) {}
  }
}
