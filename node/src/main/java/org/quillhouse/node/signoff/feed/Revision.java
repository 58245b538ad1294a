package org.quillhouse.node.signoff.feed;

import static java.util.Comparator.comparingInt;

import java.time.Instant;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/// A sign-off in its place among those of one item. They form a tree, since two editors may follow
/// the same one. Whether one stops another depends on those two and their ancestors alone, so no
/// later sign-off undoes it, and the order in which a node got them does not matter. Immutable.
final class Revision {
  /// Among sign-offs with words, the greater replaces the lesser, and equals both stand. Lifting a
  /// hold replaces all that was made unaware of the hold.
  static final Comparator<Revision> PRECEDENCE =
      comparingInt((Revision it) -> it.lift == null ? 0 : it.lift.number())
          .thenComparingInt(Revision::number)
          .thenComparing(it -> it.signOff.kind() == SignOffKind.CORRECTION);

  final String id;
  final SignOffRecord signOff;
  private final @Nullable Revision parent;

  /// When the last attempt at its request was taken. The record has the first.
  private final @Nullable Instant lastTakenAt;

  /// The nearest of this one and its ancestors that brought words after a hold.
  private final @Nullable Revision lift;

  /// The end of its embargo, or [Instant#MIN].
  private final Instant embargo;

  /// The latest end of an embargo among this one and its ancestors.
  private final Instant lastEmbargo;

  Revision(
      String id, SignOffRecord signOff, @Nullable Instant lastTakenAt, @Nullable Revision parent) {
    this.lastTakenAt = lastTakenAt;
    this.id = id;
    this.signOff = signOff;
    this.parent = parent;
    embargo = signOff.embargo().orElse(Instant.MIN);
    if (parent == null) {
      lift = null;
      lastEmbargo = embargo;
    } else {
      lift = hasWords() && parent.signOff.kind() == SignOffKind.HOLD ? this : parent.lift;
      lastEmbargo = embargo.isAfter(parent.lastEmbargo) ? embargo : parent.lastEmbargo;
    }
  }

  int number() {
    return signOff.revision();
  }

  boolean hasWords() {
    return signOff.kind().hasWords();
  }

  /// Whether any sign-off could ever stop this one.
  boolean canBeStopped() {
    return hasWords() && !lastEmbargo.equals(Instant.MIN);
  }

  boolean followsEmbargoAt(Instant time) {
    return time.isBefore(lastEmbargo);
  }

  /// Whether `other`, of the same item, keeps this one from going out, if it has not yet.
  boolean isStoppedBy(Revision other) {
    Instant takenAt =
        other.signOff.latestTakenAt(other.parent == null ? null : other.parent.signOff);
    if (!hasWords() || takenAt == null || !takenAt.isBefore(lastEmbargo)) {
      return false;
    }
    boolean wasEmbargoed = takenAt.isBefore(embargo);
    if (other.hasWords()) {
      return wasEmbargoed && PRECEDENCE.compare(other, this) > 0;
    }
    // An update that ends the embargo early does not escape a hold or a kill that it crossed.
    return !hasLifted(other) && (wasEmbargoed || !other.descendsFrom(this));
  }

  /// Lifting one hold lifts all that came before, so two holds that crossed are lifted together.
  boolean hasLifted(Revision hold) {
    if (lift == null || hold.signOff.kind() != SignOffKind.HOLD || hold.number() >= lift.number()) {
      return false;
    }
    // Another attempt at either may be saved at any time, and must never undo a withdrawal.
    Instant heldAt = hold.lastTakenAt;
    Instant liftedAt = lift.signOff.takenAt();
    return (heldAt != null && liftedAt != null && heldAt.isBefore(liftedAt))
        || lift.descendsFrom(hold);
  }

  private boolean descendsFrom(Revision ancestor) {
    Revision earlier = parent;
    while (earlier != null && earlier.number() > ancestor.number()) {
      earlier = earlier.parent;
    }
    return earlier != null && earlier.id.equals(ancestor.id);
  }
}
