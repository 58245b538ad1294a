package org.quillhouse.sync.node;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.cluster.ShardTable;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.story.HostedStory;
import org.quillhouse.sync.node.story.StoryCache;

/// Answers one-off reads of a story, such as those over HTTP, each exactly once and within 2.5 s.
/// At most 10,000 may wait. For the node's thread.
final class StoryReads {
  private static final int TIMEOUT_MILLIS = 2_500;
  private static final int MAX_WAITING = 10_000;

  private final class Read<T> {
    private @Nullable Consumer<ReadResult<T>> asker;
    private Runnable withdraw = () -> {};

    Read(Consumer<ReadResult<T>> asker) {
      this.asker = asker;
      waiting++;
      // On the clock that goes on after a failure, so that an answer always comes.
      context.realClock().schedule(TIMEOUT_MILLIS, () -> answer(new ReadResult.NotNow<>()));
    }

    void answer(ReadResult<T> result) {
      if (asker != null) {
        Consumer<ReadResult<T>> once = asker;
        asker = null;
        waiting--;
        withdraw.run();
        withdraw = () -> {};
        once.accept(result);
      }
    }

    void answer(boolean exists, T content) {
      answer(exists ? new ReadResult.Found<>(content) : new ReadResult.NoSuchStory<>());
    }

    void awaitReadQuorum(HostedStory story, Function<HostedStory, T> part) {
      if (asker != null) {
        withdraw = story.whenCurrent(() -> answer(story.saved().weight() > 0, part.apply(story)));
      }
    }
  }

  private final NodeContext context;
  private final StoryCache stories;
  private final ShardTable shards;
  private int waiting;

  StoryReads(NodeContext context, StoryCache stories, ShardTable shards) {
    this.context = context;
    this.stories = stories;
    this.shards = shards;
  }

  /// Gives `part` of a story once it has all that was saved before.
  <T> void saved(String id, Function<HostedStory, T> part, Consumer<ReadResult<T>> asker) {
    if (admits(asker)) {
      var read = new Read<>(asker);
      stories.with(id, () -> read.asker != null, story -> read.awaitReadQuorum(story, part));
    }
  }

  void local(String id, Consumer<ReadResult<List<byte[]>>> asker) {
    if (!admits(asker)) {
      return;
    }
    var read = new Read<>(asker);
    HostedStory story = stories.find(id);
    if (story != null) {
      boolean exists = story.saved().weight() > 0 || story.hasUnsaved();
      read.answer(exists, story.allBatches());
    } else if (shards.get(Shards.of(id)).isStored()) {
      context.read(
          DiskLayout.storyPrefix(id), DiskLayout::batches, all -> read.answer(!all.isEmpty(), all));
    } else {
      read.answer(new ReadResult.NoSuchStory<>());
    }
  }

  private <T> boolean admits(Consumer<ReadResult<T>> asker) {
    boolean admitted = context.isReady() && waiting < MAX_WAITING;
    if (!admitted) {
      asker.accept(new ReadResult.NotNow<>());
    }
    return admitted;
  }
}
