package org.quillhouse.sync.node.ranges;

import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.cluster.Cluster.Fetched;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.StoryMerge.NoWrite;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.ClusterRequest.Wanted;
import org.quillhouse.sync.protocol.StoredStory;

/// Fetches the stories that a round has found to differ, by name (R12). For the node's thread.
///
/// Small ones come whole, many in a range. The others are left to [LargeStoryFetches].
final class StoryFetches {
  private static final System.Logger LOG = System.getLogger(StoryFetches.class.getName());

  private static final int NAMES_A_REQUEST = 256;

  private static final class Fetch {
    final Shard shard;
    final int generation;
    final Peer source;
    final Deque<String> toAsk;
    final BooleanSupplier isWanted;
    final Consumer<Fetched> done;
    final List<String> toLoad = new ArrayList<>(0);
    boolean isSound = true;
    int rangeBytes;

    /// Its large stories that are under way, and 1 until all the names have been asked for.
    int unfinished = 1;

    Fetch(
        Shard shard,
        Peer source,
        List<String> stories,
        BooleanSupplier isWanted,
        Consumer<Fetched> done) {
      this.shard = shard;
      this.generation = shard.generation();
      this.source = source;
      this.toAsk = new ArrayDeque<>(stories);
      this.isWanted = isWanted;
      this.done = done;
      rangeBytes = RangeSizes.first(stories.size());
    }
  }

  private final NodeContext context;
  private final RangeWriter writer;
  private final Function<Peer, RangeLink> links;
  private final LargeStoryFetches large;
  private final Deque<Fetch> queue = new ArrayDeque<>();
  private final CoalescingTimer asking;
  private int bytesUnderWay;

  StoryFetches(
      NodeContext context,
      RangeWriter writer,
      Function<Peer, RangeLink> links,
      LargeStoryFetches large) {
    this.context = context;
    this.writer = writer;
    this.links = links;
    this.large = large;
    asking = new CoalescingTimer(context.clock(), this::askForMore);
  }

  void fetch(
      Shard shard,
      Peer source,
      List<String> stories,
      BooleanSupplier isWanted,
      Consumer<Fetched> done) {
    goOn(new Fetch(shard, source, stories, isWanted, done), queue::addLast);
  }

  private void goOn(Fetch fetch, Consumer<Fetch> enqueue) {
    if (fetch.toAsk.isEmpty()) {
      countOff(fetch);
    } else {
      enqueue.accept(fetch);
    }
    asking.runSoon();
  }

  private static void countOff(Fetch fetch) {
    if (--fetch.unfinished == 0) {
      fetch.done.accept(new Fetched(fetch.isSound, fetch.toLoad));
    }
  }

  private void askForMore() {
    while (!queue.isEmpty() && RangeSizes.fit(bytesUnderWay + queue.getFirst().rangeBytes)) {
      ask(queue.removeFirst());
    }
  }

  private void ask(Fetch fetch) {
    bytesUnderWay += fetch.rangeBytes;
    if (!fetch.isWanted.getAsBoolean()) {
      fail(fetch);
      return;
    }
    var wanted = new Wanted.Named(fetch.toAsk.stream().limit(NAMES_A_REQUEST).toList());
    links
        .apply(fetch.source)
        .fetch(
            fetch.shard,
            wanted,
            fetch.rangeBytes,
            range -> onRange(fetch, wanted, range),
            () -> fail(fetch));
  }

  private void onRange(Fetch fetch, Wanted.Named wanted, ClusterReply.Range range) {
    if (!fetch.isWanted.getAsBoolean() || !answers(range.stories(), wanted.stories())) {
      fail(fetch);
      return;
    }
    fetch.shard.onClaim(fetch.source.name(), range.completeness());
    var whole = new ArrayList<StoredStory>();
    for (StoredStory story : range.stories()) {
      fetch.toAsk.removeFirst();
      switch (story.extent()) {
        case TO_THE_END -> whole.add(story);
        case LARGE, UNFINISHED -> fetchLarge(fetch, story);
        case BUSY -> fetch.toLoad.add(story.story());
        case MISSING -> fetch.isSound = false;
      }
    }
    writer.write(
        new RangeWriter.Delivery(
            fetch.shard, fetch.generation, fetch.source, range.completeness(), whole, false),
        left -> {
          left.forEach((story, why) -> onLeft(fetch, story, why));
          endRange(fetch);
        });
  }

  private static boolean answers(List<StoredStory> sent, List<String> asked) {
    return !sent.isEmpty()
        && sent.size() <= asked.size()
        && sent.stream().map(StoredStory::story).toList().equals(asked.subList(0, sent.size()));
  }

  private void fetchLarge(Fetch fetch, StoredStory story) {
    String id = story.story();
    fetch.unfinished++;
    large.fetch(
        new LargeStoryFetches.Job(
            fetch.shard,
            fetch.generation,
            fetch.source,
            id,
            story.digest(),
            fetch.isWanted,
            why -> {
              onLeft(fetch, id, why);
              countOff(fetch);
            }));
  }

  /// A damaged story is not loaded here. It would get a log from the other source, and then no
  /// round with this one could end (R5).
  private void onLeft(Fetch fetch, String story, NoWrite why) {
    switch (why) {
      case NOTHING_NEW -> {}
      case MUST_BE_LOADED -> fetch.toLoad.add(story);
      case MUST_COME_WHOLE, NOT_NOW -> fetch.isSound = false;
      case DAMAGED -> {
        LOG.log(
            Level.WARNING,
            "Story {0} from {1} does not match its digest",
            story,
            fetch.source.name());
        // The source then finds that out, withholds the story, and has it mended (R4).
        fetch.source.send(new ClusterRequest.CheckStory(story));
        context.meters().count(Meter.RANGE_STORIES_REFUSED_TOTAL);
        fetch.isSound = false;
      }
    }
  }

  private void fail(Fetch fetch) {
    fetch.isSound = false;
    fetch.toAsk.clear();
    endRange(fetch);
  }

  private void endRange(Fetch fetch) {
    bytesUnderWay -= fetch.rangeBytes;
    fetch.rangeBytes = RangeSizes.after(fetch.rangeBytes);
    goOn(fetch, queue::addFirst);
  }
}
