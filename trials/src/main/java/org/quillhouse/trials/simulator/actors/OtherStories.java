package org.quillhouse.trials.simulator.actors;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapReservation;

/// Stands for stories that are not simulated, by taking their room in one node's [HeapBudget].
final class OtherStories {
  /// Small enough to be let in until stories fill half of the heap.
  private static final long BYTES_EACH = HeapBudget.SMALL_BYTES;

  /// A download of up to two pages is let in without taking room.
  private static final long LEAST_BYTES = 270 << 10;

  private final List<HeapReservation> reservations = new ArrayList<>();

  /// Takes room until all stories together fill `totalBytes`.
  OtherStories(HeapBudget budget, long totalBytes) {
    for (long left; (left = totalBytes - budget.storiesBytes()) >= LEAST_BYTES; ) {
      long bytes = left <= BYTES_EACH ? left : LEAST_BYTES;
      var reservation = new HeapReservation(budget);
      if (!reservation.tryExpect((bytes - HeapReservation.EMPTY_BYTES) / 2)) {
        return;
      }
      reservations.add(reservation);
    }
  }

  void leave() {
    reservations.forEach(HeapReservation::release);
  }
}
