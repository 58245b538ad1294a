package org.quillhouse.sync.node.story;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.cluster.Cluster;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.NodeContext;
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
    final Set<Subscriber> subscribers = new LinkedHashSet<>(2);
    List<String> homes = List.of();
    long bytes;
  }

  private final NodeContext context;
  private final Cluster cluster;
  private final StoryCache stories;
  private final long capacity;
  private final Map<Holder, Holding> holdings = new LinkedHashMap<>();
  private final Map<Account, Long> heldBytes = new HashMap<>();

  /// @param capacity this node's `story_bytes`
  GuestStoryQuota(NodeContext context, Cluster cluster, StoryCache stories, long capacity) {
    this.context = context;
    this.cluster = cluster;
    this.stories = stories;
    this.capacity = capacity;
  }

  public boolean hasRoomFor(Subscriber subscriber) {
    Holder holder = holderOf(subscriber);
    return holdings.containsKey(holder)
        || fits(holder.user(), homesOf(holder.story()), bytesOf(holder.story()));
  }

  public void add(Subscriber subscriber) {
    Holder holder = holderOf(subscriber);
    Holding holding = holdings.computeIfAbsent(holder, _ -> new Holding());
    holding.subscribers.add(subscriber);
    measure(holder, holding);
  }

  public void remove(Subscriber subscriber) {
    Holder holder = holderOf(subscriber);
    Holding holding = Objects.requireNonNull(holdings.get(holder));
    holding.subscribers.remove(subscriber);
    if (holding.subscribers.isEmpty()) {
      set(holder, holding, List.of(), 0);
      holdings.remove(holder);
    }
  }

  /// Takes the sizes anew, since a story's is known only once it has loaded. Returns the latest
  /// subscriptions of those who now have too much. O(open stories).
  public List<Subscriber> sweep() {
    holdings.forEach(this::measure);
    var excess = new ArrayList<Subscriber>();
    if (heldBytes.entrySet().stream()
        .anyMatch(it -> it.getValue() > allowedBytes(it.getKey().home()))) {
      for (Holder holder : List.copyOf(holdings.keySet()).reversed()) {
        Holding holding = Objects.requireNonNull(holdings.get(holder));
        if (!fits(holder.user(), holding.homes, 0)) {
          set(holder, holding, List.of(), 0);
          excess.addAll(holding.subscribers);
        }
      }
    }
    return excess;
  }

  /// Those of the stories in memory that nobody has open, and that there is no room to keep.
  ///
  /// @param latestFirst in the order in which they are worth keeping
  Set<HostedStory> thatMayNotLinger(List<HostedStory> latestFirst) {
    var lingeringBytes = new HashMap<String, Long>();
    var excess = new LinkedHashSet<HostedStory>();
    long allowed = ownPartBytes() / 2;
    for (HostedStory story : latestFirst) {
      if (!story.audience.isWaiting() && !Names.isInternal(story.id)) {
        for (String home : homesOf(story.id)) {
          if (lingeringBytes.merge(home, bytesOf(story.id), Long::sum) > allowed) {
            excess.add(story);
          }
        }
      }
    }
    return excess;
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
    return homes.stream()
        .allMatch(home ->
            heldBytes.getOrDefault(new Account(user, home), 0L) + moreBytes <= allowedBytes(home));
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

  private long bytesOf(String id) {
    HostedStory story = stories.find(id);
    return story == null || story.usedBytes() > HeapBudget.SMALL_BYTES
        ? HeapReservation.EMPTY_BYTES
        : story.usedBytes();
  }

  private static Holder holderOf(Subscriber subscriber) {
    return new Holder(subscriber.caller(), subscriber.storyId());
  }
}
