package org.quillhouse.sync.node.memory;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.memory.Place.Priority;
import org.quillhouse.sync.node.replica.HeapReservation;

/// Chooses which stories leave memory for those that wait in the [MemoryQueue], during one tick.
/// Those go first whose leaving costs least:
///
/// 1. Stories that nobody needs and in which nobody types, the big ones first.
/// 2. For a home's own story, guests' copies, busy or not. Their laptops can go to a home.
/// 3. Busy stories that have had their turn: at once if they are a [HeavyWriters]', and otherwise
///    for a story that has waited for a second. An internal story waits for no turn.
/// 4. Stories that are held up by other nodes, and are later in the order of [Place]s.
///
/// So the first story in that order gets into the memory of every node, and then has its turn.
final class Evictions {
  /// A story that nobody needs leaves after being quiet for this long, if no other will do.
  private static final int SHORT_QUIET_MILLIS = 1_000;

  private static final int PATIENCE_MILLIS = 1_000;

  /// A story that other nodes have held up for this long, with no progress, loses its place.
  private static final int STUCK_MILLIS = 10_000;

  /// The story for which room is made.
  ///
  /// @param waitedMillis 0 unless it is needed
  record Claimant(
      String story, HeapReservation reservation, boolean isHome, Place place, long waitedMillis) {
    /// It may then evict a busy story, and those who wait for it are told why they do.
    boolean isOverdue() {
      return waitedMillis >= PATIENCE_MILLIS;
    }
  }

  private record Candidate(Resident resident, Place place, boolean isHeldUp, boolean isHeavy) {
    LoadedStory story() {
      return resident.loaded();
    }

    boolean isNeeded() {
      return place.priority().isNeeded();
    }

    boolean isQuietFor(int millis) {
      return story().residency().isQuietFor(millis);
    }

    boolean hasHadItsTurn() {
      return isHeldUp
          ? story().reservation().isBig() && isQuietFor(STUCK_MILLIS)
          : story().residency().isTurnOver();
    }
  }

  /// By rank at the last, so that a story's homes give up the same one.
  private static final Comparator<Candidate> CHEAPEST_FIRST =
      comparing((Candidate it) -> it.story().isHome())
          .thenComparing(it -> !it.isHeavy())
          .thenComparing(it -> it.resident().hasCrowd())
          .thenComparing(Candidate::place, Place.ORDER.reversed());

  private final Collection<? extends Resident> loaded;
  private final StoryWaits waits;
  private final HeavyWriters heavyWriters;
  private final long epochMillis;

  // Made when first needed, since there may be tens of thousands of small ones.
  private @Nullable List<Candidate> big;
  private @Nullable List<Candidate> small;

  /// What the stories that have begun to leave will give back.
  private long leavingBytes;

  Evictions(
      Collection<? extends Resident> loaded,
      StoryWaits waits,
      HeavyWriters heavyWriters,
      long epochMillis) {
    this.loaded = loaded;
    this.waits = waits;
    this.heavyWriters = heavyWriters;
    this.epochMillis = epochMillis;
    loaded.forEach(it -> countIfLeaving(it.loaded()));
  }

  /// Has stories leave until there is room, or soon will be. Says whether the claimant has its
  /// room.
  boolean makeRoomFor(Claimant claimant) {
    if (leavingBytes < claimant.reservation().lackingBytes()) {
      var _ = evictIdle(claimant) || evictBusy(claimant);
    }
    return claimant.reservation().tryAgain();
  }

  private boolean evictIdle(Claimant claimant) {
    Priority priority = claimant.place().priority();
    Predicate<Candidate> isLater = it -> !it.isNeeded() && claimant.place().isBefore(it.place());
    Predicate<Candidate> isLesser =
        it -> !it.isNeeded() && it.place().priority().compareTo(priority) < 0;
    return evict(claimant, big(), isLater.and(it -> it.isQuietFor(Residency.QUIET_MILLIS)))
        || evict(claimant, big(), isLesser.and(it -> it.isQuietFor(SHORT_QUIET_MILLIS)))
        || (priority != Priority.WATCHED
            && evict(
                claimant,
                smallFor(claimant),
                isLesser.and(it -> it.isQuietFor(SHORT_QUIET_MILLIS))));
  }

  private boolean evictBusy(Claimant claimant) {
    Priority priority = claimant.place().priority();
    if (!priority.isNeeded()) {
      return false;
    }
    Predicate<Candidate> isGuestCopy = it -> !it.story().isHome();
    Predicate<Candidate> isServed = it -> !it.isNeeded() && !it.resident().isHeldUp();
    if (claimant.isHome()
        && evict(claimant, big(), isGuestCopy.and(isServed.or(Candidate::hasHadItsTurn)))) {
      return true;
    }
    if (evict(claimant, big(), it -> it.isHeavy() && it.hasHadItsTurn())) {
      return true;
    }
    if (priority == Priority.INTERNAL) {
      Predicate<Candidate> yields = it -> claimant.place().isBefore(it.place());
      return evict(claimant, big(), yields) || evict(claimant, smallFor(claimant), yields);
    }
    if (!claimant.isOverdue()) {
      return false;
    }
    // A guest's copy first waits for the turn of any other copy to end.
    boolean evictsHomes =
        claimant.isHome() || claimant.waitedMillis() >= PATIENCE_MILLIS + Residency.TURN_MILLIS;
    Predicate<Candidate> isDone = it -> it.hasHadItsTurn() && (evictsHomes || !it.story().isHome());
    Predicate<Candidate> isHeldUpBehind =
        it ->
            it.isHeldUp()
                && claimant.place().isBefore(it.place())
                && it.isQuietFor(SHORT_QUIET_MILLIS);
    return evict(claimant, big(), isDone)
        || evict(claimant, smallFor(claimant), isDone)
        || evict(claimant, big(), isHeldUpBehind)
        || evict(claimant, smallFor(claimant), isHeldUpBehind);
  }

  /// Says whether the claimant has its room, or enough is on its way.
  private boolean evict(Claimant claimant, List<Candidate> candidates, Predicate<Candidate> which) {
    for (Candidate candidate : candidates) {
      if (mayLeaveFor(claimant, candidate) && which.test(candidate)) {
        if (!candidate.isHeldUp() || candidate.hasHadItsTurn()) {
          waits.end(candidate.story().id());
        }
        candidate.resident().leave();
        countIfLeaving(candidate.story());
        if (claimant.reservation().tryAgain()
            || leavingBytes >= claimant.reservation().lackingBytes()) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean mayLeaveFor(Claimant claimant, Candidate candidate) {
    LoadedStory story = candidate.story();
    return !story.id().equals(claimant.story())
        && !story.isDropped()
        && !story.residency().isLeaving();
  }

  private void countIfLeaving(LoadedStory story) {
    if (story.residency().isLeaving()) {
      leavingBytes += story.reservation().heldBytes();
    }
  }

  private List<Candidate> big() {
    if (big == null) {
      big = candidates(it -> it.reservation().isBig(), CHEAPEST_FIRST);
    }
    return big;
  }

  /// The largest first, so that few have to go. None if only the big stories' share is full.
  private List<Candidate> smallFor(Claimant claimant) {
    if (!claimant.reservation().gainsFromSmallStories()) {
      return List.of();
    }
    if (small == null) {
      small =
          candidates(
              it -> !it.reservation().isBig() && !Names.isInternal(it.id()),
              comparingLong(it -> -it.story().reservation().heldBytes()));
    }
    return small;
  }

  private List<Candidate> candidates(Predicate<LoadedStory> which, Comparator<Candidate> order) {
    return loaded.stream()
        .filter(it -> which.test(it.loaded()))
        .map(this::candidateOf)
        .sorted(order)
        .toList();
  }

  private Candidate candidateOf(Resident resident) {
    LoadedStory story = resident.loaded();
    Demand demand = resident.demand();
    boolean isHeldUp =
        Priority.of(story.id(), demand.need()).isNeeded()
            && (demand.isHeldUp() || resident.isHeldUp());
    long since = isHeldUp ? waits.note(story.id(), demand) : epochMillis;
    return new Candidate(
        resident,
        Place.of(story.id(), demand.need(), since, epochMillis),
        isHeldUp,
        heavyWriters.wroteMostOf(story));
  }
}
