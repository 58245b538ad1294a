package org.quillhouse.sync.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.sync.node.cluster.ClusterFixture.STORY;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.sync.node.storage.StoryForm;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;

/// R12, for a node that has rebooted with a log of one story.
class SourceSummariesTest {
  private static final List<Long> NO_STORY = new ShardDigests(ClusterFixture.SHARDS).all();

  private final ClusterFixture node = new ClusterFixture();

  @BeforeEach
  void reboot() {
    node.rebootCompletedIn(0);
    node.log(new Replica().insert(new Author("ana", 1), 0, "guilty", 0));
    node.b.connect();
    node.c.connect();
    node.pass(100);
  }

  @Test
  void threeEqualDigestsPutItInSyncWithNothingLoaded() {
    node.c.matches(Completeness.UNVERIFIED);
    node.b.matches(Completeness.UNVERIFIED);
    node.pass(100);
    node.c.matches(Completeness.UNVERIFIED);

    assertThat(node.copyOrders).isEmpty();
    assertThat(node.shard().isInSync()).isTrue();
  }

  @Test
  void theStoryIsLoadedIfTheThirdHomeLacksIt() {
    node.c.summarize(Completeness.COMPLETE, NO_STORY);
    node.b.matches(Completeness.COMPLETE);

    assertThatItIsLoadedForB();
  }

  @Test
  void theStoryIsLoadedIfItHasAQuarantine() {
    node.shard().digests().setForm(STORY, StoryForm.DISPUTED);

    node.c.matches(Completeness.COMPLETE);
    node.b.matches(Completeness.COMPLETE);

    assertThatItIsLoadedForB();
  }

  @Test
  void theDigestOfAThirdHomeThatIsNoSourceDoesNotCount() {
    node.c.matches(Completeness.PARTIAL);
    node.b.matches(Completeness.COMPLETE);

    assertThat(node.shard().summaries.areEqualOn(STORY, "b")).isFalse();
  }

  @Test
  void aDigestNoLongerCountsOnceItsHomeHasTakenBackItsClaim() {
    node.c.matches(Completeness.COMPLETE);
    node.b.matches(Completeness.COMPLETE);
    assertThat(node.shard().summaries.areEqualOn(STORY, "b")).isTrue();

    node.shard().onClaim("c", Completeness.PARTIAL);

    assertThat(node.shard().summaries.areEqualOn(STORY, "b")).isFalse();
  }

  @Test
  void aDigestNoLongerCountsOnceItsConnectionHasEnded() {
    node.c.matches(Completeness.COMPLETE);
    node.c.disconnect();
    node.b.matches(Completeness.COMPLETE);

    assertThat(node.shard().summaries.areEqualOn(STORY, "b")).isFalse();
  }

  @Test
  void noStoryIsLoadedWhileItsProofCouldNotPutTheHomeInSync() {
    node.b.matches(Completeness.COMPLETE);

    assertThat(node.copyOrders).isEmpty();
    assertThat(node.shard().isInSync()).isFalse();
  }

  @Test
  void aDiskThatMayBeOldTakesALogOnlyFromOneOfTwoIntactSources() {
    node.b.matches(Completeness.COMPLETE);
    assertThat(node.shard().takesUnsavedFrom("b", Completeness.COMPLETE)).isFalse();

    node.c.summarize(Completeness.COMPLETE, NO_STORY);

    assertThat(node.shard().takesUnsavedFrom("b", Completeness.COMPLETE)).isTrue();
    assertThat(node.shard().takesUnsavedFrom("b", Completeness.PARTIAL)).isFalse();
  }

  @Test
  void theStoryIsComparedAgainWithASourceThatHasBeenVerifiedAndMayHaveItsPledgesBack() {
    node.c.summarize(Completeness.COMPLETE, NO_STORY);
    node.b.matches(Completeness.UNVERIFIED);
    node.copyOrders.removeLast().done().accept(true);
    node.pass(100);

    node.b.matches(Completeness.COMPLETE);

    assertThatItIsLoadedForB();
  }

  @Test
  void shardsThatWaitForASecondSourceAreNotAllComparedTenTimesASecond() {
    List<ClusterReply.Summary> all =
        node.cluster().shards().all().stream()
            .map(it ->
                new ClusterReply.Summary(
                    it.index(), it.fingerprint(), Completeness.COMPLETE, List.of(), 0))
            .toList();
    node.b.reply(new ClusterReply.Summaries(all));
    node.b.requests.clear();

    node.pass(100);

    assertThat(node.b.requests)
        .filteredOn(ClusterRequest.Compare.class::isInstance)
        .singleElement()
        .satisfies(it -> assertThat(((ClusterRequest.Compare) it).shards()).hasSize(64));
  }

  private void assertThatItIsLoadedForB() {
    assertThat(node.copyOrders)
        .filteredOn(order -> order.peer().equals("b"))
        .flatMap(ClusterFixture.CopyOrder::stories)
        .containsExactly(STORY);
  }
}
