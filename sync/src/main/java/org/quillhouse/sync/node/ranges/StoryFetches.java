package org.quillhouse.sync.node.ranges;

import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.cluster.Cluster.Fetched;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.sync.node.storage.StoryMerge.NoWrite;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.ClusterRequest.Wanted;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.StoredStory;
import org.quillhouse.sync.protocol.StoredStory.Extent;

/// Fetches the stories that a round has found to differ, by name (R12). For the node's thread.
///
/// A story that is too large for one range comes in several, and is checked and written only when
/// all have come. The node gathers one such story at a time, and needs only the room for its bytes.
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

  /// The large story that is being gathered, which is the first that `fetch` has yet to ask for.
  private record Gathering(Fetch fetch, long digest, List<StoredStory.Part> parts, HeapLoan loan) {}

  private final NodeContext context;
  private final RangeWriter writer;
  private final Function<Peer, RangeLink> links;
  private final HeapBudget heapBudget;
  private final Deque<Fetch> queue = new ArrayDeque<>();
  private final Queue<Fetch> awaitingTheirTurn = new ArrayDeque<>();
  private final CoalescingTimer asking;
  private @Nullable Gathering gathering;
  private int bytesUnderWay;

  StoryFetches(
      NodeContext context,
      RangeWriter writer,
      Function<Peer, RangeLink> links,
      HeapBudget heapBudget) {
    this.context = context;
    this.writer = writer;
    this.links = links;
    this.heapBudget = heapBudget;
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
      fetch.done.accept(new Fetched(fetch.isSound, fetch.toLoad));
    } else {
      enqueue.accept(fetch);
    }
    asking.runSoon();
  }

  private void askForMore() {
    if (gathering == null && !awaitingTheirTurn.isEmpty()) {
      queue.addFirst(awaitingTheirTurn.remove());
    }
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
    Gathering begun = gatheringOf(fetch);
    var wanted =
        begun == null
            ? new Wanted.Named(fetch.toAsk.stream().limit(NAMES_A_REQUEST).toList(), 0)
            : new Wanted.Named(
                List.of(fetch.toAsk.getFirst()), begun.parts().getLast().place() + 1);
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
    List<StoredStory> sent = range.stories();
    if (!fetch.isWanted.getAsBoolean() || !answers(sent, wanted.stories())) {
      fail(fetch);
      return;
    }
    fetch.shard.onClaim(fetch.source.name(), range.completeness());
    Gathering begun = gatheringOf(fetch);
    StoredStory first = sent.getFirst();
    if (begun != null && first.digest() != 0 && first.digest() != begun.digest()) {
      write(fetch, range, List.of(StoredStory.none(first.story(), Extent.BUSY)));
    } else if (first.extent() == Extent.UNFINISHED) {
      gather(fetch, first);
    } else if (begun != null && first.extent() == Extent.TO_THE_END) {
      begun.parts().addAll(first.parts());
      var whole = new StoredStory(first.story(), first.digest(), first.extent(), begun.parts());
      write(fetch, range, List.of(whole));
    } else {
      write(fetch, range, sent);
    }
  }

  private static boolean answers(List<StoredStory> sent, List<String> asked) {
    return !sent.isEmpty()
        && sent.size() <= asked.size()
        && sent.stream().map(StoredStory::story).toList().equals(asked.subList(0, sent.size()))
        && sent.stream()
            .allMatch(it ->
                it.extent() != Extent.UNFINISHED || (sent.size() == 1 && !it.parts().isEmpty()));
  }

  /// Unless it is this fetch's turn, the beginning is dropped, and asked for again.
  private void gather(Fetch fetch, StoredStory stretch) {
    if (gathering == null && fetch.rangeBytes == Protocol.MAX_RANGE_BYTES) {
      gathering =
          new Gathering(fetch, stretch.digest(), new ArrayList<>(), new HeapLoan(heapBudget));
    }
    Gathering begun = gatheringOf(fetch);
    if (begun == null) {
      endRange(
          fetch,
          fetch.rangeBytes == Protocol.MAX_RANGE_BYTES ? awaitingTheirTurn::add : queue::addFirst);
      return;
    }
    begun.parts().addAll(stretch.parts());
    long bytes = begun.parts().stream().mapToLong(StoredStory.Part::sizeBytes).sum();
    // Twice, for this disk's own copy. A story that needs more than the share must still move.
    if (begun.loan().tryGrowTo(Math.min(2 * bytes, heapBudget.copyingBytes()))) {
      endRange(fetch, queue::addFirst);
    } else {
      fail(fetch);
    }
  }

  private void write(Fetch fetch, ClusterReply.Range range, List<StoredStory> sent) {
    var whole = new ArrayList<StoredStory>();
    for (StoredStory story : sent) {
      fetch.toAsk.removeFirst();
      switch (story.extent()) {
        case TO_THE_END -> whole.add(story);
        case BUSY, UNFINISHED -> fetch.toLoad.add(story.story());
        case MISSING -> fetch.isSound = false;
      }
    }
    writer.write(
        new RangeWriter.Delivery(
            fetch.shard, fetch.generation, fetch.source, range.completeness(), whole, false),
        left -> onWritten(fetch, left));
  }

  /// A damaged story is not loaded here. It would get a log from the other source, and then no
  /// round with this one could end (R5).
  private void onWritten(Fetch fetch, Map<String, NoWrite> left) {
    left.forEach((story, why) -> {
      if (why == NoWrite.DAMAGED) {
        LOG.log(
            Level.WARNING,
            "Story {0} from {1} does not match its digest",
            story,
            fetch.source.name());
        // The source then finds that out, withholds the story, and has it mended (R4).
        fetch.source.send(new ClusterRequest.CheckStory(story));
        context.meters().count(Meter.RANGE_STORIES_REFUSED_TOTAL);
        fetch.isSound = false;
      } else {
        fetch.toLoad.add(story);
      }
    });
    stopGathering(fetch);
    endRange(fetch, queue::addFirst);
  }

  private void fail(Fetch fetch) {
    fetch.isSound = false;
    fetch.toAsk.clear();
    stopGathering(fetch);
    endRange(fetch, queue::addFirst);
  }

  private void endRange(Fetch fetch, Consumer<Fetch> enqueue) {
    bytesUnderWay -= fetch.rangeBytes;
    fetch.rangeBytes = RangeSizes.after(fetch.rangeBytes);
    goOn(fetch, enqueue);
  }

  private @Nullable Gathering gatheringOf(Fetch fetch) {
    return gathering != null && gathering.fetch() == fetch ? gathering : null;
  }

  private void stopGathering(Fetch fetch) {
    Gathering begun = gatheringOf(fetch);
    if (begun != null) {
      begun.loan().close();
      gathering = null;
    }
  }
}
