package org.quillhouse.node.signoff.item;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.item.WireEntry.Taken;

/// One item's entries: a first release, and all that followed it. They form a chain, unless entries
/// were lost or a returned disk has brought another branch. It does not change once its [SignOffs]
/// is made.
final class ItemHistory {
  private final Map<String, Taken> signOffs = new LinkedHashMap<>();
  private final Map<String, Fate> fates = new HashMap<>();
  private final Map<String, List<String>> followers = new HashMap<>();
  private final Set<String> replaced = new HashSet<>();
  private final Set<String> tooLate = new TreeSet<>();
  private final Set<String> stopsBeforeWords = new HashSet<>();
  private boolean hasGap;
  private int lastRevision;
  private boolean isKilled;

  void add(Taken taken) {
    if (signOffs.putIfAbsent(taken.id(), taken) == null) {
      if (hasGap && !taken.kind().hasWords() && all().stream().noneMatch(this::mayBeWordsOut)) {
        stopsBeforeWords.add(taken.id());
      }
      replaced.addAll(taken.replaces());
      if (taken.follows() != null) {
        followers.computeIfAbsent(taken.follows(), _ -> new ArrayList<>()).add(taken.id());
      }
    }
    advance(taken.id(), taken.fate());
    taken.withdraws().forEach(id -> advance(id, Fate.KEPT_IN));
    tooLate.addAll(taken.tooLate());
    lastRevision = Math.max(lastRevision, taken.revision());
    isKilled |= taken.kind() == SignOffKind.KILL;
  }

  void advance(String id, Fate fate) {
    fates.merge(id, fate, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  void noteGap() {
    hasGap = true;
  }

  /// See [WireEntry.Gap].
  boolean hasGap() {
    return hasGap;
  }

  boolean beganBefore(Rebuilds.Loss loss) {
    return all().stream().limit(1).anyMatch(it -> it.signOff().cameBefore(loss));
  }

  /// Whether customers hear of this hold or kill only because of a gap. The item may well be still
  /// secret, so they learn no more than which item it is.
  boolean hidesReasonOf(Taken stop) {
    return stopsBeforeWords.contains(stop.id());
  }

  /// Whether these are words that some customer may have had.
  boolean mayBeWordsOut(Taken signOff) {
    return signOff.kind().hasWords() && fateOf(signOff).compareTo(Fate.IN_DOUBT) >= 0;
  }

  Optional<Taken> lastWordsOut() {
    return all().stream()
        .filter(it -> it.kind().hasWords() && fateOf(it) == Fate.OUT)
        .max(Comparator.comparingInt(Taken::revision));
  }

  Optional<Taken> lastWords() {
    return all().stream()
        .filter(it -> it.kind().hasWords())
        .max(Comparator.comparingInt(Taken::revision));
  }

  /// The [SignOffRecord#draft] of a hold or a kill of this item, which repeats its headline.
  @Nullable String draftOr(@Nullable String ifNoWords) {
    Optional<Taken> words = lastWordsOut().or(this::lastWords);
    return words.isPresent() ? words.get().signOff().draft() : ifNoWords;
  }

  Collection<Taken> all() {
    return signOffs.values();
  }

  Optional<Taken> find(@Nullable String id) {
    return Optional.ofNullable(signOffs.get(id));
  }

  Fate fateOf(Taken signOff) {
    return Objects.requireNonNull(fates.get(signOff.id()));
  }

  List<String> followersOf(@Nullable String id) {
    return followers.getOrDefault(id, List.of());
  }

  int lastRevision() {
    return lastRevision;
  }

  boolean isKilled() {
    return isKilled;
  }

  /// Whether customers may know of it.
  boolean mayBeOut() {
    return fates.containsValue(Fate.OUT) || fates.containsValue(Fate.IN_DOUBT);
  }

  /// Those that nothing has replaced. A chain has one.
  List<Taken> ends() {
    return all().stream().filter(this::isEnd).toList();
  }

  /// The one that decides the state. Between branches, a kill wins, and then a hold.
  Optional<Taken> latest() {
    return all().stream()
        .max(
            Comparator.comparing((Taken it) -> it.kind() == SignOffKind.KILL)
                .thenComparing(this::isEnd)
                .thenComparing(it -> it.kind() == SignOffKind.HOLD)
                .thenComparingInt(Taken::revision)
                .thenComparing(it -> fateOf(it) == Fate.OUT)
                .thenComparing(it -> it.kind() == SignOffKind.CORRECTION)
                .thenComparing(Taken::id));
  }

  /// Whether these are words that no more customers get.
  boolean staysIn(Taken signOff) {
    Fate fate = fateOf(signOff);
    return signOff.kind().hasWords() && (fate == Fate.KEPT_IN || fate == Fate.IN_DOUBT);
  }

  /// Whether the last that customers have been sent is words.
  boolean isUsable() {
    return all().stream()
        .filter(it -> fateOf(it) == Fate.OUT)
        .max(Comparator.comparingInt(Taken::revision))
        .filter(it -> it.kind().hasWords())
        .isPresent();
  }

  WireItem stateAt(String story, Instant now) {
    Taken latest = latest().orElseThrow();
    WireItem.State state =
        switch (latest.kind()) {
          case KILL -> WireItem.State.KILLED;
          case HOLD -> WireItem.State.HELD;
          case RELEASE, UPDATE, CORRECTION -> stateOfWords(latest, now);
        };
    var late = new TreeSet<>(tooLate);
    if (!latest.kind().hasWords()) {
      all().stream().filter(it -> fateOf(it) == Fate.IN_DOUBT).forEach(it -> late.add(it.id()));
    }
    return new WireItem(
        Ninjs.uriOf(story, latest.item()),
        latest.id(),
        state,
        state == WireItem.State.EMBARGOED ? latest.embargo() : null,
        List.copyOf(late),
        staysIn(latest));
  }

  private WireItem.State stateOfWords(Taken words, Instant now) {
    if (staysIn(words)) {
      return isUsable() ? WireItem.State.RELEASED : WireItem.State.HELD;
    }
    return words.isEmbargoedAt(now) ? WireItem.State.EMBARGOED : WireItem.State.RELEASED;
  }

  private boolean isEnd(Taken signOff) {
    return !replaced.contains(signOff.id());
  }
}
