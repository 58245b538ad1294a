package org.quillhouse.sync.node.memory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.quillhouse.sync.quota.Quota;

/// Charges each user for the memory of the stories that they have open here, each story once.
///
/// What is left is what the node really has left, so stories that a user opens through other nodes
/// count against them too, although this node is not told whose they are. A story's size is known
/// only once it has loaded, and may grow. So sizes are taken anew each second, and a user who then
/// has far too much loses subscriptions. A user's largest story never counts against them, since
/// everybody may work in one, and it takes its turns in the [MemoryQueue].
public final class StoryMemoryQuota {
  /// A user with less than this part of the whole is not the one who has filled it.
  private static final int MODEST_PART = 16;

  private static final class Holding {
    final Set<StorySubscription> subscriptions = new LinkedHashSet<>(2);
    long bytes;
  }

  private final Quota quota;
  private final ToLongFunction<String> bytesOfStory;
  private final Map<String, Map<String, Holding>> byUser = new LinkedHashMap<>();

  public StoryMemoryQuota(Quota quota, ToLongFunction<String> bytesOfStory) {
    this.quota = quota;
    this.bytesOfStory = bytesOfStory;
  }

  public boolean tryAdd(StorySubscription subscription) {
    String user = subscription.caller();
    Holding holding = byUser.getOrDefault(user, Map.of()).get(subscription.storyId());
    if (holding == null) {
      long bytes = bytesOfStory.applyAsLong(subscription.storyId());
      if (!quota.hasRoom(user, bytes) && !isModest(user)) {
        return false;
      }
      holding = new Holding();
      resize(user, holding, bytes);
      byUser
          .computeIfAbsent(user, _ -> new LinkedHashMap<>(2))
          .put(subscription.storyId(), holding);
    }
    holding.subscriptions.add(subscription);
    return true;
  }

  public void remove(StorySubscription subscription) {
    Map<String, Holding> holdings = Objects.requireNonNull(byUser.get(subscription.caller()));
    Holding holding = Objects.requireNonNull(holdings.get(subscription.storyId()));
    holding.subscriptions.remove(subscription);
    if (holding.subscriptions.isEmpty()) {
      resize(subscription.caller(), holding, 0);
      holdings.remove(subscription.storyId());
      byUser.remove(subscription.caller(), Map.of());
    }
  }

  /// Those who have a story open here.
  public List<String> users() {
    return List.copyOf(byUser.keySet());
  }

  /// Takes the sizes of the user's stories anew, and returns the subscriptions that must go.
  public List<StorySubscription> sweep(String user) {
    Map<String, Holding> holdings = byUser.getOrDefault(user, Map.of());
    holdings.forEach((story, holding) -> resize(user, holding, bytesOfStory.applyAsLong(story)));
    long allowed = Math.max(2 * (quota.capacity() - quota.used()), modestBytes());
    // Each byte given up also frees one, which raises the allowance by two: hence the 3.
    if (quota.heldBy(user) <= allowed) {
      return List.of();
    }
    Holding largest = largestOf(user);
    long over = (quota.heldBy(user) - largest.bytes - allowed) / 3;
    var excess = new ArrayList<StorySubscription>();
    for (Holding latest : List.copyOf(holdings.values()).reversed()) {
      if (over > 0 && latest != largest) {
        over -= latest.bytes;
        excess.addAll(latest.subscriptions);
      }
    }
    return excess;
  }

  private boolean isModest(String user) {
    return quota.heldBy(user) - largestOf(user).bytes < modestBytes();
  }

  private Holding largestOf(String user) {
    return byUser.getOrDefault(user, Map.of()).values().stream()
        .max(Comparator.comparingLong(it -> it.bytes))
        .orElseGet(Holding::new);
  }

  private long modestBytes() {
    return quota.capacity() / MODEST_PART;
  }

  private void resize(String user, Holding holding, long bytes) {
    if (bytes != holding.bytes) {
      quota.add(user, bytes - holding.bytes);
      holding.bytes = bytes;
    }
  }
}
