package org.quillhouse.sync.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.sync.node.cluster.ClusterFixture.SHARD;
import static org.quillhouse.sync.node.cluster.ClusterFixture.STORY;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;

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

    assertThat(node.b.requests).noneMatch(ClusterRequest.ListBucket.class::isInstance);
    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void onlyTheBucketThatDiffersIsListed() {
    peerHasTheStory();

    assertThat(node.b.requests)
        .filteredOn(ClusterRequest.ListBucket.class::isInstance)
        .containsExactly(new ClusterRequest.ListBucket(SHARD, BUCKET));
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
        new ClusterReply.Summaries(
            List.of(new ClusterReply.Summary(SHARD, other, Completeness.COMPLETE, List.of(), 0))));

    assertThat(node.shard().isInSync()).isFalse();
  }

  @Test
  void roundsGoOnWithNobodyReadingOrTyping() {
    node.b.matches(Completeness.COMPLETE);
    node.b.requests.clear();

    node.pass(1_100);

    assertThat(node.b.requests)
        .contains(new ClusterRequest.Compare(List.of(new ClusterRequest.ShardDigest(SHARD, 0))));
  }

  /// The words come from `c` during the round with `b`, which may have pledged them (R5).
  @Test
  void anEmptyDiskComparesAStoryWhoseWriteHasLandedButIsNotYetConfirmed() {
    var empty = new ClusterFixture();
    empty.start();
    empty.b.connect();
    empty.c.connect();
    empty.c.matches(Completeness.COMPLETE);
    var digests = new ShardDigests(ClusterFixture.SHARDS);
    digests.change(STORY, 0, 42);
    empty.b.summarize(Completeness.COMPLETE, digests.all());
    empty.stallDisk();
    long digest = empty.log(new Replica().insert(new Author("ana", 1), 0, "guilty", 0));

    empty.b.reply(
        new ClusterReply.Listing(
            SHARD, BUCKET, List.of(new ClusterReply.StoryDigest(STORY, digest))));

    assertThat(empty.copyOrders).flatMap(ClusterFixture.CopyOrder::stories).containsExactly(STORY);
  }

  /// The story was copied without its unsaved steps, since `b` then claimed nothing.
  @Test
  void aRoundInWhichTheSourceTookBackItsClaimProvesNothingToAnEmptyDisk() {
    var empty = new ClusterFixture();
    empty.restartIncomplete();
    empty.b.connect();
    empty.c.connect();
    empty.c.matches(Completeness.COMPLETE);
    ClusterFixture.CopyOrder order = peerHasTheStory(empty);

    empty.shard().onClaim("b", Completeness.PARTIAL);
    order.done().accept(true);
    empty.pass(200);
    assertThat(empty.shard().isInSync()).isFalse();

    peerHasTheStory(empty).done().accept(true);
    empty.pass(200);
    assertThat(empty.shard().isInSync()).isTrue();
  }

  private ClusterFixture.CopyOrder peerHasTheStory() {
    return peerHasTheStory(node);
  }

  private static ClusterFixture.CopyOrder peerHasTheStory(ClusterFixture node) {
    var digests = new ShardDigests(ClusterFixture.SHARDS);
    digests.change(STORY, 0, 42);
    node.b.summarize(Completeness.COMPLETE, digests.all());
    node.b.reply(
        new ClusterReply.Listing(SHARD, BUCKET, List.of(new ClusterReply.StoryDigest(STORY, 42))));
    return node.copyOrders.getLast();
  }
}
