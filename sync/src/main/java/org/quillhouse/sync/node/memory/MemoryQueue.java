package org.quillhouse.sync.node.memory;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.memory.Evictions.Claimant;
import org.quillhouse.sync.node.memory.Place.Priority;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapReservation;
import org.quillhouse.sync.protocol.Need;

/// The stories that wait for room in the [HeapBudget], to be read from disk or downloaded. Memory
/// is shared by turns: the stories are let in by their [Place]s, and [Evictions] makes room for the
/// first. What that frees is set aside for it. For the node's thread.
public final class MemoryQueue {
  /// By then every story in memory has had its turn, so what the first in line lacks is not theirs.
  private static final int FIRST_MILLIS = 12_000;

  /// It then evicts nobody for this long, and has nothing set aside, so that the others go on.
  private static final int REST_MILLIS = 30_000;

  /// A round looks at every story, so with more than this many it is made only every few ticks.
  private static final int STORIES_A_TICK = 20_000;

  /// What waits for memory.
  ///
  /// @param isWanted false once the wait is to end without a call of `go`
  /// @param onKeptOut runs at each tick, from when the story has been needed for a second
  public record Entry(
      String story,
      boolean isHome,
      HeapReservation reservation,
      BooleanSupplier isWanted,
      Supplier<Demand> demand,
      Consumer<Shortage> onKeptOut,
      Runnable go) {}

  private record Waiting(Entry entry, Claimant claimant) {}

  private final Clock clock;
  private final HeapBudget budget;
  private final HeavyWriters heavyWriters;
  private final Map<String, ? extends Resident> loaded;
  private final StoryWaits waits;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Long> tooLarge = new TreeMap<>();
  private final Map<String, Long> restsUntilMillis = new HashMap<>();

  /// The story that was first in line at the last tick and did not get in, or an empty string.
  private String first = "";

  private long firstSinceMillis;
  private int ticks;

  /// @param loaded a view of the stories in memory
  public MemoryQueue(
      Clock clock,
      HeapBudget budget,
      HeavyWriters heavyWriters,
      Map<String, ? extends Resident> loaded) {
    this.clock = clock;
    this.budget = budget;
    this.heavyWriters = heavyWriters;
    this.loaded = loaded;
    waits = new StoryWaits(clock);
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

  /// If the story was too large, it is read again.
  public void forgetSizeOf(String story) {
    if (tooLarge.remove(story) != null) {
      entries.stream()
          .filter(it -> it.story().equals(story))
          .forEach(it -> it.reservation().forgetDenial());
    }
  }

  /// The stories for which this heap can never have room, each with about the heap that it needs.
  public Map<String, Long> tooLarge() {
    return Collections.unmodifiableMap(tooLarge);
  }

  /// The other stories that have lately been needed for over a second, and had no room.
  public List<String> keptOutLately() {
    return waits.keptOutLately();
  }

  /// What to tell the other homes of a story that is in memory, needed, and held up.
  public Demand demandOfHeldUp(String story, Need need) {
    Demand demand = Demand.of(need);
    return Priority.of(story, need).isNeeded()
        ? new Demand(need, waits.note(story, demand))
        : demand;
  }

  public void tick() {
    if (!entries.isEmpty() && ++ticks <= (entries.size() + loaded.size()) / STORIES_A_TICK) {
      return;
    }
    ticks = 0;
    waits.endThose(this::beginsItsTurn);
    budget.setAside(0);
    restsUntilMillis.values().removeIf(until -> until <= clock.nowMillis());
    String wasFirst = first;
    first = "";
    if (entries.isEmpty()) {
      return;
    }
    List<Waiting> queue =
        entries.stream()
            .map(it -> new Waiting(it, claimantOf(it)))
            .sorted(comparing(it -> it.claimant().place(), Place.ORDER))
            .toList();
    entries.clear();
    var evictions = new Evictions(loaded.values(), waits, heavyWriters, clock.epochMillis());
    boolean isFirst = true;
    for (Waiting waiting : queue) {
      Entry entry = waiting.entry();
      Claimant claimant = waiting.claimant();
      if (!entry.isWanted().getAsBoolean()) {
        continue;
      }
      if (entry.reservation().heapNeeded().isPresent()) {
        // One that can never fit must neither evict others nor keep them waiting.
        keepOut(waiting);
        continue;
      }
      boolean mayEvict = isFirst && !restsUntilMillis.containsKey(entry.story());
      if (entry.reservation().tryAgain() || (mayEvict && evictions.makeRoomFor(claimant))) {
        tooLarge.remove(entry.story());
        noteIfOverdue(claimant);
        entry.go().run();
      } else {
        if (mayEvict && claimant.place().priority() != Priority.WATCHED) {
          holdTheLine(entry, wasFirst);
        }
        isFirst &= !mayEvict;
        noteIfOverdue(claimant);
        keepOut(waiting);
      }
    }
  }

  /// Stories grow after they are let in. Those that are only watched then give the room back, or
  /// pastes would be refused for as long as they stayed open.
  public void evictWatchedWhileExhausted() {
    if (!budget.isExhausted()) {
      return;
    }
    List<? extends Resident> watched =
        loaded.values().stream()
            .filter(it ->
                it.loaded().residency().isQuietFor(Residency.QUIET_MILLIS)
                    && it.demand().need() == Need.NONE)
            .sorted(comparingLong(it -> -it.loaded().reservation().heldBytes()))
            .toList();
    long excessBytes = budget.excessBytes();
    for (int i = 0; i < watched.size() && excessBytes > 0; i++) {
      excessBytes -= watched.get(i).loaded().reservation().heldBytes();
      watched.get(i).leave();
    }
  }

  private void holdTheLine(Entry entry, String wasFirst) {
    long now = clock.nowMillis();
    first = entry.story();
    firstSinceMillis = first.equals(wasFirst) ? firstSinceMillis : now;
    if (now - firstSinceMillis > FIRST_MILLIS) {
      restsUntilMillis.put(first, now + REST_MILLIS);
    }
    entry.reservation().setAsideWhatWasDenied();
  }

  private void keepOut(Waiting waiting) {
    entries.add(waiting.entry());
    if (waiting.claimant().isOverdue()) {
      boolean hasNoTurn =
          waiting.entry().reservation().heapNeeded().isPresent()
              || restsUntilMillis.containsKey(waiting.entry().story());
      waiting.entry().onKeptOut().accept(hasNoTurn ? Shortage.NO_ROOM : Shortage.AWAITS_TURN);
    }
  }

  private void noteIfOverdue(Claimant claimant) {
    if (claimant.isOverdue()) {
      waits.onKeptOut(claimant.story());
    }
  }

  private Claimant claimantOf(Entry entry) {
    Demand demand = entry.demand().get();
    long now = clock.epochMillis();
    long since =
        Priority.of(entry.story(), demand.need()).isNeeded()
            ? waits.note(entry.story(), demand)
            : now;
    // A guest's copy must not hold up the homes' stories while it waits for another copy's turn.
    long placedAt = entry.isHome() ? since : since + Residency.TURN_MILLIS;
    return new Claimant(
        entry.story(),
        entry.reservation(),
        entry.isHome(),
        Place.of(entry.story(), demand.need(), placedAt, now),
        now - since);
  }

  private boolean beginsItsTurn(String story) {
    Resident resident = loaded.get(story);
    if (resident == null
        || resident.loaded().residency().isLeaving()
        || resident.isHeldUp()
        || resident.demand().isHeldUp()) {
      return false;
    }
    resident.loaded().residency().beginTurn();
    return true;
  }
}
