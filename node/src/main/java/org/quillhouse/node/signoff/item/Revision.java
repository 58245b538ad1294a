package org.quillhouse.node.signoff.item;

import static java.util.Comparator.comparingInt;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// An [EarlierRecord] in its place among those of one item. They form a tree, since two editors
/// could follow the same one. Whether one stopped another depends on those two and their ancestors
/// alone. Immutable.
final class Revision {
  /// Among sign-offs with words, the greater replaces the lesser, and equals both stand. Lifting a
  /// hold replaces all that was made unaware of the hold.
  static final Comparator<Revision> PRECEDENCE =
      comparingInt((Revision it) -> it.lift == null ? 0 : it.lift.number())
          .thenComparingInt(Revision::number)
          .thenComparing(it -> it.signOff.kind() == SignOffKind.CORRECTION);

  final SignOffRecord signOff;
  private final EarlierRecord firstAttempt;
  private final @Nullable Revision parent;

  /// When the last attempt at its request was taken.
  private final @Nullable Instant lastTakenAt;

  /// The nearest of this one and its ancestors that brought words after a hold.
  private final @Nullable Revision lift;

  /// The end of its embargo, or [Instant#MIN].
  private final Instant embargo;

  /// The latest end of an embargo among this one and its ancestors.
  private final Instant lastEmbargo;

  /// @param attempts at one request, which differ only in when they were taken
  Revision(List<EarlierRecord> attempts, @Nullable Revision parent) {
    List<EarlierRecord> timed =
        attempts.stream()
            .filter(it -> it.takenAt() != null)
            .sorted(Comparator.comparing(it -> Objects.requireNonNull(it.takenAt())))
            .toList();
    firstAttempt = timed.isEmpty() ? attempts.getFirst() : timed.getFirst();
    lastTakenAt = timed.isEmpty() ? null : timed.getLast().takenAt();
    signOff = firstAttempt.inTodaysForm();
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

  /// The one that decided the state of this item.
  static Revision latestOf(List<Revision> item) {
    Comparator<Revision> order =
        Comparator.comparing((Revision it) -> it.signOff.kind() == SignOffKind.KILL)
            .thenComparing(PRECEDENCE)
            .thenComparing(Revision::id);
    List<Revision> stops = item.stream().filter(it -> !it.hasWords()).toList();
    // Only the greatest words decide, since they would stop whatever followed any others.
    Optional<Revision> greatest = item.stream().filter(Revision::hasWords).max(PRECEDENCE);
    List<Revision> words =
        item.stream()
            .filter(it -> it.hasWords() && PRECEDENCE.compare(it, greatest.orElseThrow()) == 0)
            .toList();
    return words.stream()
        .filter(it -> stops.stream().allMatch(it::hasLifted))
        .max(order)
        .or(() ->
            stops.stream()
                .filter(
                    stop -> words.isEmpty() || !words.stream().allMatch(it -> it.hasLifted(stop)))
                .max(order))
        .orElseThrow();
  }

  String id() {
    return signOff.id();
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

  /// Whether `other`, of the same item, keeps this one from going out, if it has not yet.
  boolean isStoppedBy(Revision other) {
    Instant takenAt =
        other.firstAttempt.latestTakenAt(
            Optional.ofNullable(other.parent).flatMap(it -> it.signOff.embargo()));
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
  private boolean hasLifted(Revision hold) {
    if (lift == null || hold.signOff.kind() != SignOffKind.HOLD || hold.number() >= lift.number()) {
      return false;
    }
    // Another attempt at either may be saved at any time, and must never undo a withdrawal.
    Instant heldAt = hold.lastTakenAt;
    Instant liftedAt = lift.firstAttempt.takenAt();
    return (heldAt != null && liftedAt != null && heldAt.isBefore(liftedAt))
        || lift.descendsFrom(hold);
  }

  private boolean descendsFrom(Revision ancestor) {
    Revision earlier = parent;
    while (earlier != null && earlier.number() > ancestor.number()) {
      earlier = earlier.parent;
    }
    return earlier != null && earlier.id().equals(ancestor.id());
  }
}
