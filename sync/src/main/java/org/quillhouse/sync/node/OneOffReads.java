package org.quillhouse.sync.node;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.AppliedAccess;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.cluster.ShardTable;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.sync.node.replica.LastChangeTimes;
import org.quillhouse.sync.node.replica.UnsavedSteps;
import org.quillhouse.sync.node.storage.DigestCheck;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.story.HostedStory;
import org.quillhouse.sync.node.story.StoryCache;
import org.quillhouse.sync.protocol.Need;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.history.History;

/// Answers one-off reads of a story, such as those over HTTP, each exactly once and within 2.5 s.
/// At most 10,000 may wait. For the node's thread.
final class OneOffReads implements StoryReads {
  private static final System.Logger LOG = System.getLogger(OneOffReads.class.getName());

  private static final int MAX_WAITING = 10_000;

  private final NodeContext context;
  private final StoryCache stories;
  private final ShardTable shards;
  private final HeapBudget heapBudget;
  private final LastChangeTimes lastChangeTimes;
  private int waiting;

  OneOffReads(
      NodeContext context,
      StoryCache stories,
      ShardTable shards,
      HeapBudget heapBudget,
      LastChangeTimes lastChangeTimes) {
    this.lastChangeTimes = lastChangeTimes;
    this.heapBudget = heapBudget;
    this.context = context;
    this.stories = stories;
    this.shards = shards;
  }

  @Override
  public void readText(String story, Consumer<ReadResult<TextSnapshot>> asker) {
    saved(story, it -> TextSnapshot.of(it.saved()), asker);
  }

  @Override
  public void readTextFor(String user, String story, Consumer<ReadResult<TextSnapshot>> asker) {
    savedFor(user, story, it -> TextSnapshot.of(it.saved()), asker);
  }

  @Override
  public void readHistoryFor(String user, String story, Consumer<ReadResult<History>> asker) {
    savedFor(user, story, it -> it.saved().frozen(), asker);
  }

  @Override
  public Optional<History> savedInMemory(String story) {
    return Optional.ofNullable(context.isReady() ? stories.find(story) : null)
        .map(it -> it.saved().frozen());
  }

  @Override
  public void readAccess(String story, Consumer<ReadResult<StoryAccess>> asker) {
    saved(story, it -> it.access().applied(), asker);
  }

  @Override
  public void endLingering(String story) {
    Optional.ofNullable(stories.find(story)).ifPresent(HostedStory::endLingering);
  }

  @Override
  public LossStamp lastLossOf(String story) {
    return context.lastLossOf(story);
  }

  /// Like [#readAccess], without loading the story. Gives nothing for "not now".
  void readCopiedAccess(String story, Consumer<Optional<StoryAccess>> asker) {
    saved(
        AccessRecord.copiesOf(story),
        it -> StoryAccess.in(story, it.saved(), lastLossOf(story)),
        result ->
            asker.accept(
                switch (result) {
                  case ReadResult.Found<StoryAccess>(StoryAccess access) -> Optional.of(access);
                  case ReadResult.NoSuchStory<StoryAccess> _ ->
                      Optional.of(StoryAccess.of(story, List.of(), lastLossOf(story)));
                  case ReadResult.NotNow<StoryAccess> _ -> Optional.empty();
                }));
  }

  @Override
  public Optional<StoryAccess> accessInMemory(String story) {
    return Optional.ofNullable(context.isReady() ? stories.find(story) : null)
        .map(HostedStory::access)
        .filter(AppliedAccess::hasBeenCurrent)
        .map(AppliedAccess::applied);
  }

  @Override
  public Optional<UnsavedSteps> unsavedSteps(String story) {
    return Optional.ofNullable(context.isReady() ? stories.find(story) : null)
        .map(HostedStory::unsavedSteps);
  }

  @Override
  public Optional<TextSnapshot> localText(String story) {
    return Optional.ofNullable(context.isReady() ? stories.find(story) : null)
        .filter(it -> !it.hasUnsaved() && it.saved().weight() > 0)
        .map(it -> TextSnapshot.of(it.saved()));
  }

  @Override
  public long unchangedSinceMillis(String story) {
    return Optional.ofNullable(stories.find(story))
        .map(HostedStory::changedEpochMillis)
        .filter(millis -> millis != 0)
        .orElseGet(() -> lastChangeTimes.of(story));
  }

  /// Gives `part` of a story once it has all that was saved before.
  <T> void saved(String id, Function<HostedStory, T> part, Consumer<ReadResult<T>> asker) {
    if (admits(asker)) {
      awaitSaved(id, Need.REQUEST, part, begin(asker));
    }
  }

  /// The same for a user, who may have to let others go first.
  private <T> void savedFor(
      String user, String id, Function<HostedStory, T> part, Consumer<ReadResult<T>> asker) {
    if (admits(asker)) {
      awaitSaved(id, stories.needOfRead(user, id), part, begin(asker));
    }
  }

  private <T> void awaitSaved(
      String id, Need need, Function<HostedStory, T> part, PendingAnswer<ReadResult<T>> read) {
    if (stories.purged().contains(id)) {
      read.give(new ReadResult.NoSuchStory<>());
      return;
    }
    stories.with(
        id,
        read::isPending,
        need,
        story -> {
          story.keepForRetry();
          read.awaitReadQuorum(
              story,
              need,
              () -> {
                story.onReadAnswered();
                read.give(resultOf(story.saved().weight() > 0, part.apply(story)));
              },
              () -> awaitSaved(id, need, part, read));
        });
  }

  @Override
  public void readLocal(String id, Consumer<ReadResult<List<byte[]>>> asker) {
    if (!admits(asker)) {
      return;
    }
    var read = begin(asker);
    HostedStory story = stories.find(id);
    if (story != null) {
      boolean exists = story.saved().weight() > 0 || story.hasUnsaved();
      read.give(resultOf(exists, story.allBatches()));
    } else if (shards.get(context.shards().of(id)).isStored()) {
      context.read(disk -> batchesIfSound(disk, id), read::give);
    } else {
      read.give(new ReadResult.NoSuchStory<>());
    }
  }

  private ReadResult<List<byte[]>> batchesIfSound(Disk.View disk, String id) {
    try {
      return new DigestCheck(context.shards(), context.checksum())
          .read(disk, id, this::batchesIfRoom);
    } catch (MalformedException e) {
      LOG.log(Level.ERROR, "STORY {0} IS DAMAGED ON THIS DISK: {1}", id, e.getMessage());
      return new ReadResult.NotNow<>();
    }
  }

  /// Runs on the disk's thread. Each read gets a copy of its own, which its asker must go on
  /// counting.
  private ReadResult<List<byte[]>> batchesIfRoom(Iterator<Disk.Entry> entries) {
    var batches = new ArrayList<byte[]>();
    try (var loan = new HeapLoan(heapBudget)) {
      for (long bytes = 0; entries.hasNext(); ) {
        Disk.Entry entry = entries.next();
        if (DiskLayout.holdsEdits(entry.key())) {
          bytes += entry.value().length;
          if (!loan.tryGrowTo(bytes)) {
            return new ReadResult.NotNow<>();
          }
          batches.add(entry.value());
        }
      }
    }
    return resultOf(!batches.isEmpty(), batches);
  }

  private <T> PendingAnswer<ReadResult<T>> begin(Consumer<ReadResult<T>> asker) {
    waiting++;
    return new PendingAnswer<>(
        context,
        result -> {
          waiting--;
          asker.accept(result);
        },
        new ReadResult.NotNow<>());
  }

  private static <T> ReadResult<T> resultOf(boolean exists, T content) {
    return exists ? new ReadResult.Found<>(content) : new ReadResult.NoSuchStory<>();
  }

  private <T> boolean admits(Consumer<ReadResult<T>> asker) {
    boolean admitted = context.isReady() && waiting < MAX_WAITING;
    if (!admitted) {
      asker.accept(new ReadResult.NotNow<>());
    }
    return admitted;
  }
}
