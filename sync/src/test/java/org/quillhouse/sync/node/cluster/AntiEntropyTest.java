package org.quillhouse.sync.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.sync.node.cluster.ClusterFixture.SHARD;
import static org.quillhouse.sync.node.cluster.ClusterFixture.STORY;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;

/// R12. The node has restarted and has caught up with `c`, so it votes once a round with `b` ends.
class AntiEntropyTest {
  private static final int BUCKET = ClusterFixture.SHARDS.bucketOf(STORY);

  private final ClusterFixture node = new ClusterFixture();

  @BeforeEach
  void restart() {
    node.restart();
    node.b.connect();
    node.c.connect();
    node.c.matches(Completeness.COMPLETE);
  }

  @Test
  void equalShardsCostOneDigest() {
    node.b.matches(Completeness.COMPLETE);

    assertThat(node.b.requests).noneMatch(Request.ListBucket.class::isInstance);
    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void onlyTheBucketThatDiffersIsListed() {
    peerHasTheStory();

    assertThat(node.b.requests)
        .filteredOn(Request.ListBucket.class::isInstance)
        .containsExactly(new Request.ListBucket(SHARD, BUCKET));
  }

  @Test
  void aRoundEndsOnlyWhenTheMissingStoryHasBeenCopied() {
    ClusterFixture.CopyOrder order = peerHasTheStory();
    assertThat(order.stories()).containsExactly(STORY);
    assertThat(order.peer()).isEqualTo("b");
    assertThat(node.shard().isInSync()).isFalse();

    order.done().accept(true);

    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void aFailedCopyProvesNothingAndIsTriedAgain() {
    peerHasTheStory().done().accept(false);
    assertThat(node.shard().isInSync()).isFalse();

    node.pass(200);
    peerHasTheStory().done().accept(true);

    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void aRoundThatOutlivesItsConnectionProvesNothing() {
    ClusterFixture.CopyOrder order = peerHasTheStory();

    node.b.disconnect();
    order.done().accept(true);

    assertThat(node.shard().isInSync()).isFalse();
  }

  @Test
  void aSummaryUnderAnotherPlacementProvesNothing() {
    long other = node.shard().placement().renumber().fingerprint();

    node.b.reply(
        new Reply.Summaries(
            List.of(new Reply.Summary(SHARD, other, Completeness.COMPLETE, List.of()))));

    assertThat(node.shard().isInSync()).isFalse();
  }

  @Test
  void roundsGoOnWithNobodyReadingOrTyping() {
    node.b.matches(Completeness.COMPLETE);
    node.b.requests.clear();

    node.pass(1_100);

    assertThat(node.b.requests)
        .contains(new Request.Compare(List.of(new Request.ShardDigest(SHARD, 0))));
  }

  private ClusterFixture.CopyOrder peerHasTheStory() {
    var digests = new ShardDigests(ClusterFixture.SHARDS);
    digests.change(STORY, 0, 42);
    node.b.summarize(Completeness.COMPLETE, digests.all());
    node.b.reply(new Reply.Listing(SHARD, BUCKET, List.of(new Reply.StoryDigest(STORY, 42))));
    return node.copyOrders.getLast();
  }
}
