package org.quillhouse.sync.node;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.wire.Request;

/// The stories in memory. They load when asked for and [Memory] has room, and leave when nobody has
/// a use for them.
final class Stories {
  private record Waiter(BooleanSupplier isWanted, Consumer<Story> user) {}

  final WaitingList waitingList;
  private final StoryServices services;
  private final NodeContext context;
  private final Memory memory;
  private final Map<String, Story> loaded = new LinkedHashMap<>();
  private final Map<String, List<Waiter>> loading = new HashMap<>();
  private final Set<Story> watched = new LinkedHashSet<>();
  private Set<String> heavyWriters = Set.of();

  Stories(StoryServices services) {
    this.services = services;
    context = services.context();
    memory = services.memory();
    waitingList = new WaitingList(context.clock(), loaded.values());
  }

  long largest(ToLongFunction<StoryUsage.Account> measure) {
    return loaded.values().stream()
        .map(story -> story.copy.usage().total())
        .mapToLong(measure)
        .max()
        .orElse(0);
  }

  /// Whether the user has written more than a fair share of the big stories that are in memory.
  boolean isHeavyWriter(String user) {
    return heavyWriters.contains(user);
  }

  int size() {
    return loaded.size();
  }

  @Nullable Story find(String id) {
    return loaded.get(id);
  }

  /// A new link for `caller`, which does nothing until it is told to load its story.
  Link newLink(Request.Open open, Link.Caller caller) {
    return new Link(open, caller, context, services.quotas(), this);
  }

  /// Tells this node's laptops that have the story open that it has a new sign-off.
  void tellSignedOff(String id) {
    Story story = loaded.get(id);
    if (story != null) {
      story.audience.tellSignedOff();
    }
  }

  /// Hands over the story now if it is in memory, and otherwise once it is.
  void with(String id, Consumer<Story> user) {
    with(id, () -> true, user);
  }

  /// The same, but a wait for memory ends in silence once the story is no longer wanted.
  void with(String id, BooleanSupplier isWanted, Consumer<Story> user) {
    Story story = loaded.get(id);
    if (story != null) {
      user.accept(story);
      return;
    }
    List<Waiter> waiting = loading.computeIfAbsent(id, _ -> new ArrayList<>());
    waiting.add(new Waiter(isWanted, user));
    if (waiting.size() == 1) {
      load(id, new Footprint(memory));
    }
  }

  void remove(Story story) {
    loaded.remove(story.id);
    story.shard.removeListener(story);
  }

  void watch(Story story) {
    watched.add(story);
  }

  void checkInvariants() {
    loaded.values().forEach(story -> story.copy.checkInvariants());
  }

  void tick() {
    waitingList.tick();
    var due = List.copyOf(watched);
    watched.clear();
    for (Story story : due) {
      if (story.tick()) {
        watched.add(story);
      }
    }
  }

  void sweep() {
    boolean memoryIsShort = memory.isShort();
    List.copyOf(loaded.values()).forEach(story -> story.sweep(memoryIsShort));
    var big = new ArrayList<>(loaded.values());
    big.removeIf(story -> !story.footprint.isBig());
    findHeavyWriters(big);
    if (memory.isCrowded()) {
      big.sort(comparingLong(story -> -story.footprint.usedBytes()));
      for (Story story : big) {
        if (memory.isCrowded() && isMostlyByHeavyWriter(story)) {
          story.dropIfQuiet();
        }
      }
    }
    if (memory.isExhausted()) {
      // A guest's copy grows by what other nodes take in. Its laptops can go elsewhere.
      loaded.values().stream()
          .filter(story -> !story.isHome())
          .max(comparingLong(story -> story.footprint.usedBytes()))
          .ifPresent(Story::drop);
    }
  }

  private void findHeavyWriters(List<Story> big) {
    var written = new HashMap<String, Long>();
    for (Story story : big) {
      story.copy.usage().forEachUser((user, bytes) -> written.merge(user, bytes, Long::sum));
    }
    long fairBytes = memory.fairShareBytes();
    written.values().removeIf(bytes -> bytes <= fairBytes);
    heavyWriters = written.keySet();
  }

  private boolean isMostlyByHeavyWriter(Story story) {
    return heavyWriters.stream()
        .anyMatch(
            user -> 2 * story.copy.usage().of(user).savedBytes() > story.footprint.usedBytes());
  }

  private void load(String id, Footprint footprint) {
    Shard shard = services.cluster().shard(Shards.of(id));
    long now = context.clock().nowMillis();
    if (!shard.isSettled()) {
      // A story that was just dropped may have a write under way.
      services.commit().after(() -> load(id, footprint));
      return;
    }
    int generation = shard.generation();
    Consumer<Optional<Stored>> then =
        stored -> {
          if (stored.isEmpty()) {
            awaitRoom(id, footprint);
          } else if (shard.generation() == generation) {
            finish(id, shard, stored.get());
          } else {
            footprint.release();
            load(id, new Footprint(memory));
          }
        };
    if (shard.isStored()) {
      context.read(
          Layout.storyPrefix(id),
          entries -> Stored.read(entries, context.checksum(), footprint, now),
          then);
    } else {
      then.accept(Stored.read(Collections.emptyIterator(), context.checksum(), footprint, now));
    }
  }

  private void awaitRoom(String id, Footprint footprint) {
    waitingList.await(
        id,
        footprint,
        () -> {
          List<Waiter> waiting = Objects.requireNonNull(loading.get(id));
          waiting.removeIf(waiter -> !waiter.isWanted().getAsBoolean());
          return !loading.remove(id, List.of());
        },
        () -> load(id, footprint));
  }

  private void finish(String id, Shard shard, Stored stored) {
    var story = new Story(id, shard, stored, services, this);
    loaded.put(id, story);
    shard.addListener(story);
    story.voice.reconsider();
    var waiting = loading.remove(id);
    if (waiting != null) {
      waiting.forEach(waiter -> waiter.user().accept(story));
    }
  }
}
