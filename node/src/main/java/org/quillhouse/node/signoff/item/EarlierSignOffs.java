package org.quillhouse.node.signoff.item;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.node.signoff.item.WireEntry.Refused;
import org.quillhouse.node.signoff.item.WireEntry.Taken;

/// Reads what releases up to 0.1.0 stored for a story, as the entries that come before its ledger.
/// No node adds such statements any more, so every node makes the same entries of them.
///
/// A statement is an [EarlierRecord], or `vote NAME ROUND OUTCOME`. An item's records form a tree
/// of [Revision]s. The votes on a sign-off's id decided whether it went out, and those on
/// `ID.entry` whether a request that was refused became a sign-off all the same.
final class EarlierSignOffs {
  private static final String ENTRY = ".entry";

  /// A vote in this round says only that other votes may have been lost.
  private static final int DOUBT_ROUND = -2;

  private final Map<String, Revision> revisions = new HashMap<>();
  private final Set<String> inDoubt = new HashSet<>();

  /// For each name and round, whether all its votes were for going out.
  private final Map<String, NavigableMap<Integer, Boolean>> votes = new TreeMap<>();

  private EarlierSignOffs() {}

  /// At worst O(n²) comparisons for an item that had an embargo, and O(n) for any other.
  static List<WireEntry> entriesIn(List<String> statements) {
    return statements.isEmpty() ? List.of() : new EarlierSignOffs().read(statements);
  }

  private List<WireEntry> read(List<String> statements) {
    var attemptsById = new TreeMap<String, List<EarlierRecord>>();
    for (String statement : new LinkedHashSet<>(statements)) {
      if (EarlierRecord.isSpelledBy(statement)) {
        EarlierRecord attempt = EarlierRecord.decode(statement);
        attemptsById.computeIfAbsent(attempt.id(), _ -> new ArrayList<>()).add(attempt);
      } else {
        addVote(statement.split(" ", -1));
      }
    }
    var items = new HashMap<String, List<Revision>>();
    attemptsById.values().stream()
        .sorted(Comparator.comparingInt(it -> it.getFirst().revision()))
        .forEachOrdered(attempts -> {
          var revision = new Revision(attempts, revisions.get(attempts.getFirst().follows()));
          revisions.put(revision.id(), revision);
          items
              .computeIfAbsent(revision.signOff.origin().id(), _ -> new ArrayList<>())
              .add(revision);
        });
    Map<String, Taken> taken =
        items.values().stream()
            .flatMap(this::entriesOf)
            .collect(Collectors.toMap(Taken::id, it -> it));
    Stream<Taken> signOffs =
        revisions.values().stream()
            .sorted(
                Comparator.comparing((Revision it) -> it.signOff.signedAt())
                    .thenComparingInt(Revision::number)
                    .thenComparing(Revision::id))
            .map(it -> taken.get(it.id()));
    return Stream.<WireEntry>concat(signOffs, refusals()).toList();
  }

  private void addVote(String[] words) {
    int round = Integer.parseInt(words[2]);
    if (round == DOUBT_ROUND) {
      inDoubt.add(words[1]);
    } else {
      votes
          .computeIfAbsent(words[1], _ -> new TreeMap<>())
          .merge(round, words[3].equals("out"), Boolean::logicalAnd);
    }
  }

  /// What the votes chose, or would have if they had gone on. Empty if there were none.
  private Optional<Boolean> isVotedOut(String name) {
    return Optional.ofNullable(votes.get(name)).map(rounds -> rounds.lastEntry().getValue());
  }

  private Stream<Refused> refusals() {
    return votes.keySet().stream()
        .filter(name -> name.endsWith(ENTRY) && !isVotedOut(name).orElseThrow())
        .map(name -> name.substring(0, name.length() - ENTRY.length()))
        .filter(id -> !revisions.containsKey(id))
        .map(id -> new Refused(id, 0, 422, "This sign-off has been refused."));
  }

  /// @param item lowest revision first
  private Stream<Taken> entriesOf(List<Revision> item) {
    Revision latest = Revision.latestOf(item);
    Set<Revision> stopped =
        item.stream()
            .filter(it -> it.canBeStopped() && item.reversed().stream().anyMatch(it::isStoppedBy))
            .collect(Collectors.toSet());
    var fates = new HashMap<Revision, Fate>();
    item.stream()
        .filter(Revision::hasWords)
        .forEach(it -> fates.put(it, fateOf(it, stopped.contains(it), latest)));
    boolean mayBeOut =
        fates.isEmpty() || fates.containsValue(Fate.OUT) || fates.containsValue(Fate.IN_DOUBT);
    List<String> replaced =
        item.stream()
            .filter(it -> !it.equals(latest) && fates.get(it) != Fate.WAITING)
            .map(Revision::id)
            .toList();
    return item.stream()
        .map(it -> {
          Fate fate = fates.getOrDefault(it, mayBeOut ? Fate.OUT : Fate.KEPT_IN);
          boolean isTooLate = stopped.contains(it) && fate != Fate.KEPT_IN;
          return Taken.of(
              it.signOff,
              fate,
              it.equals(latest) ? replaced : List.of(),
              List.of(),
              isTooLate ? List.of(it.id()) : List.of());
        });
  }

  private Fate fateOf(Revision words, boolean isStopped, Revision latest) {
    Optional<Boolean> isVotedOut = isVotedOut(words.id());
    if (!isVotedOut.orElse(!isStopped)) {
      return inDoubt.contains(words.id()) ? Fate.IN_DOUBT : Fate.KEPT_IN;
    }
    // What has been replaced without being stopped was replaced after its embargo.
    boolean stands = latest.hasWords() && Revision.PRECEDENCE.compare(words, latest) == 0;
    return isVotedOut.isEmpty() && stands && words.signOff.isEmbargoedAt(words.signOff.takenAt())
        ? Fate.WAITING
        : Fate.OUT;
  }
}
