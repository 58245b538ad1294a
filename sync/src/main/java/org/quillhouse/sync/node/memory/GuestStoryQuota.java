package org.quillhouse.sync.node.memory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.cluster.Cluster;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.Slices;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapReservation;

/// Bounds the memory that one user can make a home hold by way of this node, its guest.
///
/// A story that is in memory here is in memory on its three homes, and they are not told for whom.
/// So each guest allows a user only its own part of a sixth of a home's `story_bytes`, taking that
/// to be the same as here. Stories that nobody has open may linger within half as much. Through all
/// guests together that is a quarter, which big stories always leave free: they are for the
/// [MemoryQueue] to share out, and count here as empty ones.
///
/// Among many guests that part is small. So while a home says that its stories fill less than half
/// of what they may, a user may have a quarter of the rest of that half instead. For the node's
/// thread.
public final class GuestStoryQuota {
  private static final int PART_OF_A_HOME = 6;
  private static final long LEAST_BYTES = 2 * HeapBudget.SMALL_BYTES;

  private record Holder(String user, String story) {}

  private record Account(String user, String home) {}

  private static final class Holding {
    final Set<StorySubscription> subscriptions = new LinkedHashSet<>(2);
    List<String> homes = List.of();
    long bytes;
  }

  private final NodeContext context;
  private final Cluster cluster;
  private final ToLongFunction<String> bytesOfStory;
  private final long capacity;
  private final Map<Holder, Holding> holdings = new LinkedHashMap<>();
  private final Map<Account, Long> heldBytes = new HashMap<>();
  private boolean hasSomebodyTooMuch;

  /// @param capacity this node's `story_bytes`
  public GuestStoryQuota(
      NodeContext context, Cluster cluster, ToLongFunction<String> bytesOfStory, long capacity) {
    this.context = context;
    this.cluster = cluster;
    this.bytesOfStory = bytesOfStory;
    this.capacity = capacity;
  }

  public boolean hasRoomFor(StorySubscription subscription) {
    Holder holder = holderOf(subscription);
    return holdings.containsKey(holder)
        || fits(holder.user(), homesOf(holder.story()), bytesOf(holder.story()));
  }

  public void add(StorySubscription subscription) {
    Holder holder = holderOf(subscription);
    Holding holding = holdings.computeIfAbsent(holder, _ -> new Holding());
    holding.subscriptions.add(subscription);
    measure(holder, holding);
  }

  public void remove(StorySubscription subscription) {
    Holder holder = holderOf(subscription);
    Holding holding = Objects.requireNonNull(holdings.get(holder));
    holding.subscriptions.remove(subscription);
    if (holding.subscriptions.isEmpty()) {
      set(holder, holding, List.of(), 0);
      holdings.remove(holder);
    }
  }

  /// Takes the sizes anew within `millis`, since a story's is known only once it has loaded. Those
  /// who then have too much lose their latest subscriptions.
  public void sweep(int millis) {
    Slices.walk(
        context.clock(),
        List.copyOf(holdings.keySet()),
        millis,
        holder -> {
          Holding holding = holdings.get(holder);
          if (holding != null) {
            measure(holder, holding);
            hasSomebodyTooMuch |= !fits(holder.user(), holding.homes, 0);
          }
        },
        this::declineExcess);
  }

  private void declineExcess() {
    if (!hasSomebodyTooMuch) {
      return;
    }
    hasSomebodyTooMuch = false;
    var excess = new ArrayList<StorySubscription>();
    for (Holder holder : List.copyOf(holdings.keySet()).reversed()) {
      Holding holding = Objects.requireNonNull(holdings.get(holder));
      if (!fits(holder.user(), holding.homes, 0)) {
        set(holder, holding, List.of(), 0);
        excess.addAll(holding.subscriptions);
      }
    }
    excess.forEach(StorySubscription::declineAsGuest);
  }

  /// The room for stories that nobody has open, during one sweep. Add those most worth keeping
  /// first.
  public final class Lingering {
    private final Map<String, Long> bytesByHome = new HashMap<>();
    private final long allowedBytes = ownPartBytes() / 2;

    /// Whether there is still room to keep `story`.
    public boolean tryAdd(String story) {
      boolean fits = true;
      for (String home : Names.isInternal(story) ? List.<String>of() : homesOf(story)) {
        fits &= bytesByHome.merge(home, bytesOf(story), Long::sum) <= allowedBytes;
      }
      return fits;
    }
  }

  private long allowedBytes(String home) {
    long spareBytes = capacity / 2 / 8 * (8 - cluster.peer(home).fullEighths());
    return Math.max(ownPartBytes(), spareBytes / 4);
  }

  private long ownPartBytes() {
    int guests = Math.max(1, cluster.peers().members().size() - 3);
    return Math.max(LEAST_BYTES, capacity / PART_OF_A_HOME / guests);
  }

  private boolean fits(String user, List<String> homes, long moreBytes) {
    for (int i = 0; i < homes.size(); i++) {
      String home = homes.get(i);
      if (heldBytes.getOrDefault(new Account(user, home), 0L) + moreBytes > allowedBytes(home)) {
        return false;
      }
    }
    return true;
  }

  private void measure(Holder holder, Holding holding) {
    set(holder, holding, homesOf(holder.story()), bytesOf(holder.story()));
  }

  private void set(Holder holder, Holding holding, List<String> homes, long bytes) {
    if (bytes != holding.bytes || !homes.equals(holding.homes)) {
      count(holder.user(), holding.homes, -holding.bytes);
      holding.homes = homes;
      holding.bytes = bytes;
      count(holder.user(), homes, bytes);
    }
  }

  private void count(String user, List<String> homes, long change) {
    for (String home : homes) {
      heldBytes.merge(new Account(user, home), change, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  /// None if this node is one of them, since [StoryMemoryQuota] then has the story in hand.
  private List<String> homesOf(String story) {
    Shard shard = cluster.shard(context.shards().of(story));
    return shard.isHome() ? List.of() : shard.placement().names();
  }

  private long bytesOf(String story) {
    long bytes = bytesOfStory.applyAsLong(story);
    return bytes > HeapBudget.SMALL_BYTES ? HeapReservation.EMPTY_BYTES : bytes;
  }

  private static Holder holderOf(StorySubscription subscription) {
    return new Holder(subscription.caller(), subscription.storyId());
  }
}
