package org.quillhouse.sync.node;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Shards;

/// Answers requests for a story's text, each exactly once and in bounded time.
final class Reads {
  private static final int PATIENCE_MILLIS = 2_500;
  private static final int MAX_WAITING = 10_000;

  private final class Read<T> {
    private @Nullable Consumer<Reading<T>> asker;
    private Runnable withdraw = () -> {};

    Read(Consumer<Reading<T>> asker) {
      this.asker = asker;
      waiting++;
      // On the clock that goes on after a failure, so that an answer always comes.
      context.realClock().schedule(PATIENCE_MILLIS, () -> answer(new Reading.NotNow<>()));
    }

    void answer(Reading<T> reading) {
      if (asker != null) {
        Consumer<Reading<T>> once = asker;
        asker = null;
        waiting--;
        withdraw.run();
        withdraw = () -> {};
        once.accept(reading);
      }
    }

    void answer(boolean exists, T content) {
      answer(exists ? new Reading.Found<>(content) : new Reading.NoSuchStory<>());
    }

    void passGate(Story story, Function<Story, T> part) {
      if (asker != null) {
        withdraw = story.whenCurrent(() -> answer(story.saved().weight() > 0, part.apply(story)));
      }
    }
  }

  private final NodeContext context;
  private final Stories stories;
  private final ShardTable shards;
  private int waiting;

  Reads(NodeContext context, Stories stories, ShardTable shards) {
    this.context = context;
    this.stories = stories;
    this.shards = shards;
  }

  /// Gives `part` of a story once it has all that was saved before.
  <T> void saved(String id, Function<Story, T> part, Consumer<Reading<T>> asker) {
    if (admits(asker)) {
      var read = new Read<>(asker);
      stories.with(id, () -> read.asker != null, story -> read.passGate(story, part));
    }
  }

  void local(String id, Consumer<Reading<List<byte[]>>> asker) {
    if (!admits(asker)) {
      return;
    }
    var read = new Read<>(asker);
    Story story = stories.find(id);
    if (story != null) {
      boolean exists = story.saved().weight() > 0 || story.hasUnsaved();
      read.answer(exists, story.allBatches());
    } else if (shards.get(Shards.of(id)).isStored()) {
      context.read(
          Layout.storyPrefix(id), Layout::batches, all -> read.answer(!all.isEmpty(), all));
    } else {
      read.answer(new Reading.NoSuchStory<>());
    }
  }

  private <T> boolean admits(Consumer<Reading<T>> asker) {
    boolean admitted = context.isReady() && waiting < MAX_WAITING;
    if (!admitted) {
      asker.accept(new Reading.NotNow<>());
    }
    return admitted;
  }
}
