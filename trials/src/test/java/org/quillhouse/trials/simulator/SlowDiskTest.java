package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// A disk that takes seconds for a write is slow, not failed. A node that stops fails these tests.
class SlowDiskTest {
  private static final int STORIES = 40;
  private static final int STALL_MILLIS = 20_000;
  private static final String PASTE = "x".repeat(3_000_000);

  private final UncheckedCluster cluster = new UncheckedCluster(3, 4L << 30);

  @Test
  void aNodeThatCatchesUpFetchesNoMoreThanItsDiskCanTake() {
    Server away = cluster.servers.get(2);
    Runnable mend = cluster.cutOff(away);
    pasteEverywhere();
    cluster.pass(30_000);

    away.stallWritesFor(STALL_MILLIS);
    mend.run();

    assertCatchesUp(away.node);
  }

  @Test
  void aHomeTakesNoMorePastesThanItsDiskCanTake() {
    Server slow = cluster.servers.get(2);
    slow.stallWritesFor(STALL_MILLIS);

    pasteEverywhere();

    assertCatchesUp(slow.node);
  }

  private void pasteEverywhere() {
    List<OpenStory> stories =
        IntStream.range(0, STORIES)
            .mapToObj(i -> cluster.laptop("u" + i, cluster.servers.getFirst(), true).open("s" + i))
            .toList();
    stories.forEach(story -> story.insert(0, PASTE));
    cluster.millisUntil(() -> stories.stream().allMatch(story -> story.unsaved() == 0));
  }

  private void assertCatchesUp(Node node) {
    cluster.pass(STALL_MILLIS + 5_000);
    assertThat(node.shards()).allMatch(ShardStatus::vouches);
    assertThat(node.meter(Meter.UNWRITTEN_BYTES)).isZero();
    for (int i = 0; i < STORIES; i++) {
      assertThat(weightOfLocalCopy(node, "s" + i)).isGreaterThanOrEqualTo(PASTE.length());
    }
  }

  private long weightOfLocalCopy(Node node, String story) {
    var read = new ArrayList<ReadResult<List<byte[]>>>();
    node.reads().readLocal(story, read::add);
    cluster.millisUntil(() -> !read.isEmpty());
    return read.getFirst() instanceof ReadResult.Found<List<byte[]>>(var batches)
        ? batches.stream()
            .mapToLong(it -> EditLists.weight(Batch.decode(it, Protocol.MAX_BATCH_WEIGHT)))
            .sum()
        : 0;
  }
}
