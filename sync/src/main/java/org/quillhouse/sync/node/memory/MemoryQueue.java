package org.quillhouse.sync.node.memory;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.replica.HeapReservation;
import org.quillhouse.sync.protocol.Need;

/// The stories that wait for room in the `HeapBudget`, to be read from disk or downloaded.
///
/// A story goes ahead of any with a lower [Need], and evicts those.
///
/// Among equals, rank decides. A story is of use only once several nodes have it in memory. If each
/// let in whatever came first, all could be full of stories that wait for the others. So all nodes
/// rank stories alike, and the first in rank evicts idle stories of later rank. The ranks are drawn
/// anew twice a minute, so each story has its turn. Clocks that disagree cost only time.
public final class MemoryQueue {
  private static final long TURN_MILLIS = 30_000;

  /// A story evicts one of lower need that has been quiet for this long, if no other will do.
  private static final int SHORT_QUIET_MILLIS = 1_000;

  /// What waits for memory.
  ///
  /// @param isWanted false once the wait is to end without a call of `go`
  public record Entry(
      String story,
      HeapReservation reservation,
      BooleanSupplier isWanted,
      Supplier<Need> need,
      Runnable go) {}

  /// A story that is in memory, and may have to make room.
  public interface Resident {
    String id();

    boolean isBig();

    /// Who is waiting for the story, here or on a node that follows this one.
    Need need();

    /// Leaves memory to make room, unless it has loaded, saved or downloaded lately.
    void dropIfQuietFor(int quietMillis);
  }

  private record Place(Entry entry, Need need, long rank) {}

  private final Clock clock;
  private final Collection<? extends Resident> loaded;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Long> tooLarge = new TreeMap<>();

  /// @param loaded a view of the stories in memory
  public MemoryQueue(Clock clock, Collection<? extends Resident> loaded) {
    this.clock = clock;
    this.loaded = loaded;
  }

  /// Runs the entry's `go` once its reservation has what it was denied.
  public void await(Entry entry) {
    entries.add(entry);
    entry
        .reservation()
        .heapNeeded()
        .ifPresent(bytes -> tooLarge.merge(entry.story(), bytes, Math::max));
  }

  /// The story has been read from disk, so it is not too large.
  public void onLoaded(String story) {
    tooLarge.remove(story);
  }

  /// The stories for which this heap can never have room, each with about the heap that it needs.
  public Map<String, Long> tooLarge() {
    return Collections.unmodifiableMap(tooLarge);
  }

  public void tick() {
    if (entries.isEmpty()) {
      return;
    }
    long turn = clock.epochMillis() / TURN_MILLIS;
    List<Place> due =
        entries.stream()
            .map(it -> new Place(it, it.need().get(), rank(it.story(), turn)))
            .sorted(comparing(Place::need).reversed().thenComparingLong(Place::rank))
            .toList();
    entries.clear();
    boolean mayPush = true;
    Need unmet = Need.NONE;
    for (Place place : due) {
      Entry entry = place.entry();
      if (!entry.isWanted().getAsBoolean()) {
        continue;
      }
      // One that can never fit must neither evict others nor keep them waiting.
      if (entry.reservation().heapNeeded().isPresent()
          || (unmet.isAbove(place.need()) && entry.reservation().wasDeniedAsBig())) {
        entries.add(entry);
      } else if (entry.reservation().tryAgain() || (mayPush && pushIn(place, turn))) {
        tooLarge.remove(entry.story());
        entry.go().run();
      } else {
        mayPush = false;
        unmet = unmet.max(place.need());
        entries.add(entry);
      }
    }
  }

  private boolean pushIn(Place place, long turn) {
    Map<Need, List<Resident>> byNeed =
        loaded.stream()
            .filter(story -> story.isBig() && !story.id().equals(place.entry().story()))
            .sorted(comparingLong((Resident story) -> rank(story.id(), turn)).reversed())
            .collect(groupingBy(Resident::need));
    for (Need need : Need.values()) {
      List<Resident> lesser = byNeed.getOrDefault(need, List.of());
      if (place.need().isAbove(need)
          && (evictFor(place, lesser, Residency.QUIET_MILLIS)
              || evictFor(place, lesser, SHORT_QUIET_MILLIS))) {
        return true;
      }
    }
    List<Resident> later =
        byNeed.getOrDefault(place.need(), List.of()).stream()
            .filter(story -> rank(story.id(), turn) > place.rank())
            .toList();
    return evictFor(place, later, Residency.QUIET_MILLIS);
  }

  private static boolean evictFor(Place place, List<Resident> stories, int quietMillis) {
    for (Resident story : stories) {
      story.dropIfQuietFor(quietMillis);
      if (place.entry().reservation().tryAgain()) {
        return true;
      }
    }
    return false;
  }

  private static long rank(String story, long turn) {
    return Shards.hash(turn + " " + story);
  }
}
