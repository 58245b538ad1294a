package org.quillhouse.sync.node.ranges;

import static java.util.stream.Collectors.partitioningBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.quillhouse.sync.node.cluster.Cluster;
import org.quillhouse.sync.node.cluster.Cluster.Fetched;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.LastChangeTimes;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.StoryForm;
import org.quillhouse.sync.node.story.StoryCache;

/// Copies stories from disk to disk, and loads them on neither node (R12). That costs about a
/// twentieth of copying them in memory, and almost none of it is on the node's thread, for which
/// this class is.
///
/// [ShardPasses], [StoryFetches] and [LargeStoryFetches] choose what to ask for. All ask over a
/// [RangeLink], and give what comes to the [RangeWriter].
public final class RangeCopier {
  private static final int SHORTEN_AGAIN_MILLIS = 5_000;

  private final NodeContext context;
  private final StoryCache stories;
  private final ShardPasses passes;
  private final StoryFetches fetches;
  private final LargeStoryFetches large;
  private final Set<String> beingShortened = new HashSet<>();
  private final Map<Peer, RangeLink> links = new HashMap<>();

  /// @param onLogWritten is told of each story that has been written with a log
  public RangeCopier(
      NodeContext context,
      GroupCommit commit,
      StoryCache stories,
      HeapBudget heapBudget,
      LastChangeTimes lastChangeTimes,
      BiConsumer<Shard, String> onLogWritten) {
    this.context = context;
    this.stories = stories;
    var writer =
        new RangeWriter(context, commit, stories, heapBudget, lastChangeTimes, onLogWritten);
    passes = new ShardPasses(context, writer, this::linkTo);
    large = new LargeStoryFetches(context, writer, this::linkTo, heapBudget);
    fetches = new StoryFetches(context, writer, this::linkTo, large);
  }

  /// See `Cluster.Owner.copyShard`.
  public void copyShard(
      Shard shard, Peer source, int count, BooleanSupplier isWanted, Consumer<Boolean> done) {
    passes.copy(shard, source, count, isWanted, done);
  }

  /// See `Cluster.Owner.fetch`.
  public void fetch(
      Shard shard,
      Peer source,
      List<String> ids,
      BooleanSupplier isWanted,
      Consumer<Fetched> done) {
    Map<Boolean, List<String>> byUse = ids.stream().collect(partitioningBy(stories::isInUse));
    fetches.fetch(
        shard,
        source,
        Objects.requireNonNull(byUse.get(false)),
        isWanted,
        fetched -> {
          var toLoad = new ArrayList<>(Objects.requireNonNull(byUse.get(true)));
          toLoad.addAll(fetched.toLoad());
          done.accept(new Fetched(fetched.isSound(), toLoad));
        });
  }

  /// A log takes far more memory than a snapshot, so a story that is too large to load may only
  /// have too long a log. Another home's snapshot may hold the same steps, though no digest
  /// differs.
  public void shortenLogsOfUnloadable(Cluster cluster) {
    for (String story : stories.unloadable().keySet()) {
      Shard shard = cluster.shard(context.shards().of(story));
      List<Peer> sources =
          shard.sources().stream().map(cluster::peer).filter(Peer::isAnswering).toList();
      if (shard.isHome()
          && shard.isSettled()
          && shard.digests().formOf(story) == StoryForm.LOGGED
          && !sources.isEmpty()
          && beingShortened.add(story)) {
        Peer source = sources.get(context.random().nextInt(sources.size()));
        large.fetch(
            new LargeStoryFetches.Job(
                shard,
                shard.generation(),
                source,
                story,
                /* digest= */ 0,
                source::isAnswering,
                _ ->
                    context
                        .clock()
                        .schedule(SHORTEN_AGAIN_MILLIS, () -> beingShortened.remove(story))));
      }
    }
  }

  private RangeLink linkTo(Peer source) {
    return links.computeIfAbsent(source, _ -> new RangeLink(source, context));
  }
}
