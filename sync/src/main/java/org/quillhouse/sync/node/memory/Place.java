package org.quillhouse.sync.node.memory;

import static java.util.Comparator.comparing;

import java.util.Comparator;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.protocol.Need;

/// A story's place in the one order in which all nodes give out memory. A story is of use only once
/// several nodes have it in memory, so if each let in whatever came first, all could be full of
/// stories that wait for the others. Clocks that disagree cost only time.
///
/// @param dueEpochMillis orders the stories that somebody needs, so none is overtaken for ever
/// @param rank orders the rest. It is drawn anew twice a minute.
record Place(Priority priority, long dueEpochMillis, long rank) {
  static final Comparator<Place> ORDER =
      comparing(Place::priority)
          .reversed()
          .thenComparingLong(Place::dueEpochMillis)
          .thenComparingLong(Place::rank);

  private static final long RANK_MILLIS = 30_000;

  /// A laptop goes ahead of the reads and repairs that began up to this long before it.
  private static final long LAPTOPS_LEAD_MILLIS = 3_000;

  enum Priority {
    WATCHED,
    BULK_READ,
    /// An edit, a read, a sign-off or a repair is waiting.
    NEEDED,
    /// The same for a story of the nodes' own, such as the sign-offs to which a kill is added.
    INTERNAL;

    static Priority of(String story, Need need) {
      return switch (need) {
        case NONE -> WATCHED;
        case BULK_READ -> BULK_READ;
        case REQUEST, LAPTOP -> Names.isInternal(story) ? INTERNAL : NEEDED;
      };
    }

    boolean isNeeded() {
      return compareTo(NEEDED) >= 0;
    }
  }

  /// @param sinceEpochMillis when the story began to wait, which counts only if it is needed
  static Place of(String story, Need need, long sinceEpochMillis, long epochMillis) {
    Priority priority = Priority.of(story, need);
    long due = sinceEpochMillis + (need == Need.LAPTOP ? 0 : LAPTOPS_LEAD_MILLIS);
    return new Place(
        priority,
        priority.isNeeded() ? due : 0,
        Shards.hash(epochMillis / RANK_MILLIS + " " + story));
  }

  boolean isBefore(Place other) {
    return ORDER.compare(this, other) < 0;
  }
}
