package org.quillhouse.sync.node.ranges;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.node.storage.StoredStories;
import org.quillhouse.sync.node.storage.StoryMerge.NoWrite;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest.Wanted;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.StoredStory;
import org.quillhouse.sync.protocol.StoredStory.Extent;
import org.quillhouse.text.history.Version;

/// Fetches what this disk lacks of each story that is not small (R12). The source is told this
/// disk's version, and sends only the rest. For the node's thread.
///
/// What comes is checked and written only when it is complete. Several stories are under way at
/// once, but only one of which much is lacking. Its memory is a loan, which outlasts a broken link,
/// so that the next round goes on from there.
final class LargeStoryFetches {
  private static final int LEAST_AT_ONCE = 4;

  /// Stories that lack little share their round trips and fsyncs. Each that ends lets one more
  /// start, until one lacks more than a few keys or must be put off.
  private static final int MOST_AT_ONCE = 128;

  /// A story needs the turn once it has gathered more than this, and until then asks for no more.
  private static final int LITTLE_BYTES = 32 << 10;

  private static final int FEW_KEYS_BYTES = 8 << 10;
  private static final int KEPT_MILLIS = 60_000;

  /// The source from which more had come before a break gets this long to go on.
  private static final int NEXT_ROUND_MILLIS = 1_500;

  /// A story that differs on one source.
  ///
  /// @param generation of the shard, when the round asked for the story
  /// @param digest the source's, or 0 if it is to be asked even for an equal copy
  /// @param done is told why this disk may still lack something, or else `NOTHING_NEW`
  record Job(
      Shard shard,
      int generation,
      Peer source,
      String story,
      long digest,
      BooleanSupplier isWanted,
      Consumer<NoWrite> done) {}

  /// All that one source has so far said of a story, for one version of this disk's.
  private static final class Gathered {
    final long ownDigest;
    final Version has;
    final HeapLoan loan;
    final List<StoredStory.Part> parts = new ArrayList<>();
    Version omitted = Version.EMPTY;
    long digest;

    /// Pages never change, so the parts may still add up to the latest digest.
    boolean hasChanged;

    long nextPlace;
    long bytes;

    Gathered(long ownDigest, Version has, HeapLoan loan) {
      this.ownDigest = ownDigest;
      this.has = has;
      this.loan = loan;
    }
  }

  private record Origin(Peer source, String story) {}

  private record Interrupted(Gathered gathered, long atMillis) {}

  private final NodeContext context;
  private final RangeWriter writer;
  private final Function<Peer, RangeLink> links;
  private final HeapBudget heapBudget;
  private final CoalescingTimer starting;
  private final Deque<Job> queue = new ArrayDeque<>();
  private final Deque<Job> awaitingTheTurn = new ArrayDeque<>();

  /// The other source's job for such a story waits, and then usually finds nothing left to do.
  private final Set<String> underWay = new HashSet<>();

  private final SequencedMap<Origin, Interrupted> interrupted = new LinkedHashMap<>();
  private @Nullable Job hasTheTurn;
  private int atOnce = LEAST_AT_ONCE;

  LargeStoryFetches(
      NodeContext context,
      RangeWriter writer,
      Function<Peer, RangeLink> links,
      HeapBudget heapBudget) {
    this.context = context;
    this.writer = writer;
    this.links = links;
    this.heapBudget = heapBudget;
    starting = new CoalescingTimer(context.clock(), this::startMore);
  }

  void fetch(Job job) {
    Interrupted own = interrupted.get(originOf(job));
    long ownBytes = own == null ? 0 : own.gathered().bytes;
    boolean isBehindAnother =
        interrupted.entrySet().stream()
            .anyMatch(it ->
                it.getKey().story().equals(job.story())
                    && it.getValue().gathered().bytes > ownBytes);
    context.clock().schedule(isBehindAnother ? NEXT_ROUND_MILLIS : 0, () -> enqueue(job));
  }

  private void enqueue(Job job) {
    if (interrupted.containsKey(originOf(job))) {
      awaitingTheTurn.addFirst(job);
    } else {
      queue.add(job);
    }
    starting.runSoon();
  }

  private void startMore() {
    // A round cannot end, and so the next cannot begin, until all its jobs have.
    for (Deque<Job> jobs : List.of(awaitingTheTurn, queue)) {
      var unwanted = new ArrayList<Job>();
      jobs.removeIf(job -> !job.isWanted().getAsBoolean() && unwanted.add(job));
      unwanted.forEach(job -> job.done().accept(NoWrite.NOT_NOW));
    }
    if (hasTheTurn == null) {
      hasTheTurn = takeNext(awaitingTheTurn);
      Optional.ofNullable(hasTheTurn).ifPresent(this::start);
    }
    for (Job job; underWay.size() < atOnce && (job = takeNext(queue)) != null; ) {
      start(job);
    }
  }

  private @Nullable Job takeNext(Deque<Job> jobs) {
    for (Iterator<Job> each = jobs.iterator(); each.hasNext(); ) {
      Job job = each.next();
      if (underWay.add(job.story())) {
        each.remove();
        return job;
      }
    }
    return null;
  }

  private void start(Job job) {
    Interrupted earlier = interrupted.remove(originOf(job));
    Gathered begun = earlier == null ? null : earlier.gathered();
    context.readInBulk(
        disk -> {
          long own = PackedStories.digestOf(disk, context.shards(), job.story());
          if (own != 0 && own == job.digest()) {
            return Optional.<Gathered>empty();
          }
          return Optional.of(
              begun != null && begun.ownDigest == own
                  ? begun
                  : gather(own, StoredStories.savedVersion(disk, job.story())));
        },
        gathered -> {
          if (begun != null && !gathered.equals(Optional.of(begun))) {
            begun.loan.close();
          }
          gathered.ifPresentOrElse(it -> ask(job, it), () -> end(job, NoWrite.NOTHING_NEW));
        });
  }

  private Gathered gather(long ownDigest, Version has) {
    return new Gathered(
        ownDigest, has.within(Protocol.MAX_OPEN_VERSION_BYTES), new HeapLoan(heapBudget));
  }

  private void ask(Job job, Gathered gathered) {
    if (!job.isWanted().getAsBoolean()) {
      interrupt(job, gathered);
      return;
    }
    links
        .apply(job.source())
        .fetch(
            job.shard(),
            new Wanted.Lacking(job.story(), gathered.has, gathered.nextPlace),
            job.equals(hasTheTurn) ? Protocol.MAX_RANGE_BYTES : LITTLE_BYTES,
            range -> onRange(job, gathered, range),
            () -> interrupt(job, gathered));
  }

  private void onRange(Job job, Gathered gathered, ClusterReply.Range range) {
    if (!job.isWanted().getAsBoolean()
        || range.stories().size() != 1
        || !range.stories().getFirst().story().equals(job.story())) {
      interrupt(job, gathered);
      return;
    }
    job.shard().onClaim(job.source().name(), range.completeness());
    StoredStory stretch = range.stories().getFirst();
    if (stretch.sizeBytes() > FEW_KEYS_BYTES) {
      atOnce = LEAST_AT_ONCE;
    }
    if (stretch.extent() == Extent.MISSING) {
      end(job, gathered, NoWrite.NOT_NOW);
    } else if (stretch.extent() == Extent.BUSY) {
      end(job, gathered, NoWrite.MUST_BE_LOADED);
    } else if (!tryAdd(gathered, stretch)) {
      end(job, gathered, NoWrite.NOT_NOW);
    } else if (stretch.extent() == Extent.TO_THE_END) {
      write(job, gathered, range);
    } else if (gathered.bytes <= LITTLE_BYTES || tryTakeTheTurn(job)) {
      ask(job, gathered);
    } else {
      keep(job, gathered);
      underWay.remove(job.story());
      awaitingTheTurn.add(job);
      starting.runSoon();
    }
  }

  private boolean tryTakeTheTurn(Job job) {
    if (hasTheTurn == null && awaitingTheTurn.isEmpty()) {
      hasTheTurn = job;
    }
    return job.equals(hasTheTurn);
  }

  /// Room is borrowed twice over, for what the merge makes of it. A story that needs more than the
  /// share must still move.
  private boolean tryAdd(Gathered gathered, StoredStory stretch) {
    gathered.parts.addAll(stretch.parts());
    gathered.omitted = gathered.omitted.union(stretch.omitted());
    gathered.hasChanged |= gathered.digest != 0 && gathered.digest != stretch.digest();
    gathered.digest = stretch.digest();
    gathered.nextPlace = stretch.nextPlace();
    gathered.bytes += stretch.sizeBytes();
    long bytes = Math.min(2 * gathered.bytes, heapBudget.copyingBytes());
    while (!gathered.loan.tryGrowTo(bytes)) {
      if (interrupted.isEmpty()) {
        return false;
      }
      forgetTheSmallest();
    }
    return true;
  }

  private void write(Job job, Gathered gathered, ClusterReply.Range range) {
    var story =
        new StoredStory(
            job.story(), gathered.digest, Extent.TO_THE_END, gathered.parts, gathered.omitted, 0);
    writer.write(
        new RangeWriter.Delivery(
            job.shard(),
            job.generation(),
            job.source(),
            range.completeness(),
            List.of(story),
            false),
        left -> {
          NoWrite why = left.getOrDefault(job.story(), NoWrite.NOTHING_NEW);
          gathered.loan.close();
          if (gathered.hasChanged && (why == NoWrite.MUST_COME_WHOLE || why == NoWrite.DAMAGED)) {
            end(job, NoWrite.MUST_BE_LOADED);
          } else if (why == NoWrite.MUST_COME_WHOLE) {
            ask(job, gather(gathered.ownDigest, Version.EMPTY));
          } else {
            end(job, why);
          }
        });
  }

  private void interrupt(Job job, Gathered gathered) {
    keep(job, gathered);
    end(job, NoWrite.NOT_NOW);
  }

  private void keep(Job job, Gathered gathered) {
    if (gathered.nextPlace == 0) {
      return;
    }
    Origin origin = originOf(job);
    long now = context.clock().nowMillis();
    forget(origin);
    interrupted.put(origin, new Interrupted(gathered, now));
    while (interrupted.size() > 1
        && 2 * interrupted.values().stream().mapToLong(it -> it.gathered().bytes).sum()
            > heapBudget.copyingBytes() / 4) {
      forgetTheSmallest();
    }
    context
        .clock()
        .schedule(
            KEPT_MILLIS,
            () -> {
              Interrupted kept = interrupted.get(origin);
              if (kept != null && kept.atMillis() == now) {
                forget(origin);
              }
            });
  }

  private void forgetTheSmallest() {
    interrupted.entrySet().stream()
        .min(Comparator.comparingLong(it -> it.getValue().gathered().bytes))
        .ifPresent(it -> forget(it.getKey()));
  }

  private void forget(Origin origin) {
    Optional.ofNullable(interrupted.remove(origin)).ifPresent(it -> it.gathered().loan.close());
  }

  private void end(Job job, Gathered gathered, NoWrite why) {
    gathered.loan.close();
    end(job, why);
  }

  private void end(Job job, NoWrite why) {
    underWay.remove(job.story());
    atOnce = why == NoWrite.NOT_NOW ? LEAST_AT_ONCE : Math.min(atOnce + 1, MOST_AT_ONCE);
    if (job.equals(hasTheTurn)) {
      hasTheTurn = null;
    }
    if (why == NoWrite.NOTHING_NEW) {
      // What came from the other source before a break is of no more use.
      List.copyOf(interrupted.keySet()).stream()
          .filter(it -> it.story().equals(job.story()))
          .forEach(this::forget);
    }
    starting.runSoon();
    job.done().accept(why);
  }

  private static Origin originOf(Job job) {
    return new Origin(job.source(), job.story());
  }
}
