package org.quillhouse.node.search;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.peer.ArchivingTable;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.node.search.index.WireFilter;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireItem;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.codec.MalformedException;

/// Says which stories may have an item in some state, so that a list by `wire` reads only those.
/// **It may name too many, and never too few**: bits are only set, and the disk has the last word.
///
/// The first such list has all ledgers read once, on a thread of its own. After that only those
/// that were written are. It takes 4 MB from then on. Any thread may call it.
final class WireCandidates {
  private static final int BITS = 1 << 23;
  private static final int MAX_WRITTEN = 20_000;
  private static final int PATIENCE_MILLIS = 300;
  private static final List<WireItem.State> ANY_STATE = List.of(WireItem.State.values());

  private final Shards shards;
  private final IntFunction<Stream<String>> storedInShard;
  private final Function<String, List<WireItem.State>> statesInLedger;
  private final Supplier<ArchivingTable> archivings;
  private final Set<String> written = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean mustReadAll = new AtomicBoolean(true);
  private final Map<WireFilter, AtomicLongArray> bits = new ConcurrentHashMap<>();
  private final Executor reader =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("search-wire").daemon().factory());

  /// For the reader's thread.
  private ArchivingTable marked = ArchivingTable.EMPTY;

  /// A catch-up that has not begun, which later questions can share.
  private @Nullable CompletableFuture<Boolean> next;

  /// @param storedInShard gives the ids on this disk, internal ones too
  /// @param statesInLedger gives each state that a ledger's items are in or will come to, and
  ///   throws if it is damaged
  WireCandidates(
      Shards shards,
      IntFunction<Stream<String>> storedInShard,
      Function<String, List<WireItem.State>> statesInLedger,
      Supplier<ArchivingTable> archivings) {
    this.shards = shards;
    this.storedInShard = storedInShard;
    this.statesInLedger = statesInLedger;
    this.archivings = archivings;
  }

  /// Call it for each story that the disk has taken.
  void onWritten(String story) {
    if (story.startsWith(SignOffs.PREFIX) && !mustReadAll.get()) {
      written.add(story);
      if (written.size() > MAX_WRITTEN) {
        mustReadAll.set(true);
      }
    }
  }

  /// A test of a story's [StoryCount#digestOf]. There is none until the ledgers have been read.
  Optional<IntPredicate> of(WireFilter filter) {
    if (filter == WireFilter.ANY
        || filter == WireFilter.NONE
        || !catchUpSoon()
            .copy()
            .completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
            .join()) {
      return Optional.empty();
    }
    AtomicLongArray words = bitsOf(filter);
    return Optional.of(digest -> (words.get(wordOf(digest)) & 1L << digest) != 0);
  }

  private synchronized CompletableFuture<Boolean> catchUpSoon() {
    if (next == null) {
      next =
          CompletableFuture.supplyAsync(this::catchUp, reader)
              .exceptionally(_ -> {
                mustReadAll.set(true);
                return false;
              });
    }
    return next;
  }

  private boolean catchUp() {
    synchronized (this) {
      next = null;
    }
    if (mustReadAll.getAndSet(false)) {
      for (int shard = 0; shard < shards.count(); shard++) {
        storedInShard.apply(shard).filter(it -> it.startsWith(SignOffs.PREFIX)).forEach(this::read);
      }
    }
    for (String ledger : List.copyOf(written)) {
      written.remove(ledger);
      read(ledger);
    }
    // A successor has the ledger of its line's first story.
    ArchivingTable now = archivings.get();
    now.rowsChangedSince(marked).forEach(row -> mark(row.story(), ANY_STATE));
    marked = now;
    return !mustReadAll.get();
  }

  private void read(String ledger) {
    List<WireItem.State> states;
    try {
      states = statesInLedger.apply(ledger);
    } catch (MalformedException _) {
      // The list reads it too, and reports the damage.
      states = ANY_STATE;
    }
    mark(SignOffs.storyOf(ledger), states);
  }

  private void mark(String story, List<WireItem.State> states) {
    int digest = StoryCount.digestOf(story);
    for (WireFilter filter : WireFilter.values()) {
      if (filter != WireFilter.ANY && filter != WireFilter.NONE && filter.admits(states)) {
        bitsOf(filter).accumulateAndGet(wordOf(digest), 1L << digest, (old, bit) -> old | bit);
      }
    }
  }

  private AtomicLongArray bitsOf(WireFilter filter) {
    return bits.computeIfAbsent(filter, _ -> new AtomicLongArray(BITS / Long.SIZE));
  }

  /// By the digest's high bits, since its lowest are the story's position, and a node has few.
  private static int wordOf(int digest) {
    return digest >>> Integer.numberOfLeadingZeros(BITS / Long.SIZE - 1);
  }
}
