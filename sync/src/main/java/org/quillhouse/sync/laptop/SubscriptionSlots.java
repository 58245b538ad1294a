package org.quillhouse.sync.laptop;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.laptop.connection.NodeConnection;

/// Gives each copy a link on the current connection.
///
/// A connection carries only so many. A robot with more stories than that is still served: those
/// without a link take turns with those that are idle, so each is at most a few seconds old.
final class SubscriptionSlots {
  private static final long TURN_MILLIS = 500;
  private static final int SWAPS_PER_TURN = 256;

  private final Clock clock;
  private final Collection<LocalStory> localStories;
  private final Predicate<LocalStory> isAwaited;
  private final SequencedSet<LocalStory> subscribed = new LinkedHashSet<>();
  private final SequencedSet<LocalStory> queued = new LinkedHashSet<>();

  private @Nullable NodeConnection session;
  private boolean turnScheduled;
  private boolean hurrying;

  /// @param localStories a view of all that are in memory
  /// @param isAwaited whether somebody is waiting for a copy to open
  SubscriptionSlots(
      Clock clock, Collection<LocalStory> localStories, Predicate<LocalStory> isAwaited) {
    this.clock = clock;
    this.localStories = localStories;
    this.isAwaited = isAwaited;
  }

  /// The connection before `next` has ended.
  void moveTo(@Nullable NodeConnection next) {
    subscribed.forEach(localStory -> localStory.unsubscribe(false));
    subscribed.clear();
    queued.clear();
    session = next;
    localStories.stream()
        .filter(LocalStory::isLoaded)
        .sorted(Comparator.comparing(localStory -> !isUrgent(localStory)))
        .forEach(this::subscribe);
  }

  void subscribe(LocalStory localStory) {
    if (session == null) {
      return;
    }
    if (session.isFull()) {
      queued.add(localStory);
      hurry();
    } else {
      subscribed.add(localStory);
      localStory.subscribe(session);
    }
  }

  /// `localStory` has left memory.
  void remove(LocalStory localStory) {
    localStory.unsubscribe(true);
    queued.remove(localStory);
    if (subscribed.remove(localStory) && !queued.isEmpty()) {
      subscribe(queued.removeFirst());
    }
  }

  /// A copy without a link may have become urgent.
  void hurry() {
    if (!queued.isEmpty() && !hurrying) {
      hurrying = true;
      clock.schedule(
          0,
          () -> {
            hurrying = false;
            swap(this::isUrgent);
          });
    }
  }

  private void swap(Predicate<LocalStory> entitled) {
    List<LocalStory> coming = queued.stream().filter(entitled).limit(SWAPS_PER_TURN).toList();
    List<LocalStory> going =
        subscribed.stream().filter(c -> c.isLive() && !isUrgent(c)).limit(coming.size()).toList();
    for (int i = 0; i < going.size(); i++) {
      going.get(i).unsubscribe(true);
      subscribed.remove(going.get(i));
      queued.add(going.get(i));
      queued.remove(coming.get(i));
      subscribe(coming.get(i));
    }
    if (!queued.isEmpty() && !turnScheduled) {
      turnScheduled = true;
      clock.schedule(
          TURN_MILLIS,
          () -> {
            turnScheduled = false;
            swap(_ -> true);
          });
    }
  }

  private boolean isUrgent(LocalStory localStory) {
    return localStory.hasEditsToSend() || isAwaited.test(localStory);
  }
}
