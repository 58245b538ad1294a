package org.quillhouse.sync.laptop;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;

/// Gives each copy a link on the current connection.
///
/// A connection carries only so many. A robot with more stories than that is still served: those
/// without a link take turns with those that are idle, so each is at most a few seconds old.
final class Turns {
  private static final long TURN_MILLIS = 500;
  private static final int SWAPS_PER_TURN = 256;

  private final Clock clock;
  private final Collection<Copy> copies;
  private final Predicate<Copy> isAwaited;
  private final SequencedSet<Copy> linked = new LinkedHashSet<>();
  private final SequencedSet<Copy> queued = new LinkedHashSet<>();

  private @Nullable Session session;
  private boolean turnScheduled;
  private boolean hurrying;

  /// @param copies a view of all that are in memory
  /// @param isAwaited whether somebody is waiting for a copy to open
  Turns(Clock clock, Collection<Copy> copies, Predicate<Copy> isAwaited) {
    this.clock = clock;
    this.copies = copies;
    this.isAwaited = isAwaited;
  }

  /// The connection before `next` has ended.
  void moveTo(@Nullable Session next) {
    linked.forEach(copy -> copy.unlink(false));
    linked.clear();
    queued.clear();
    session = next;
    copies.stream()
        .filter(Copy::isLoaded)
        .sorted(Comparator.comparing(copy -> !isUrgent(copy)))
        .forEach(this::link);
  }

  void link(Copy copy) {
    if (session == null) {
      return;
    }
    if (session.isFull()) {
      queued.add(copy);
      hurry();
    } else {
      linked.add(copy);
      copy.linkTo(session);
    }
  }

  /// `copy` has left memory.
  void remove(Copy copy) {
    copy.unlink(true);
    queued.remove(copy);
    if (linked.remove(copy) && !queued.isEmpty()) {
      link(queued.removeFirst());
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

  private void swap(Predicate<Copy> entitled) {
    List<Copy> coming = queued.stream().filter(entitled).limit(SWAPS_PER_TURN).toList();
    List<Copy> going =
        linked.stream().filter(c -> c.isLive() && !isUrgent(c)).limit(coming.size()).toList();
    for (int i = 0; i < going.size(); i++) {
      going.get(i).unlink(true);
      linked.remove(going.get(i));
      queued.add(going.get(i));
      queued.remove(coming.get(i));
      link(coming.get(i));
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

  private boolean isUrgent(Copy copy) {
    return copy.hasEditsToSend() || isAwaited.test(copy);
  }
}
