package org.quillhouse.node.signoff.item;

import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.item.WireEntry.Ended;
import org.quillhouse.node.signoff.item.WireEntry.Refused;
import org.quillhouse.node.signoff.item.WireEntry.Taken;
import org.quillhouse.node.token.ClockSkew;
import org.quillhouse.sync.DeskFields;

/// Says which entry comes next in a story's ledger. Each method gives one, and is asked again once
/// the ledger has grown, until it gives none.
///
/// - A request has one verdict. Words are taken only if they follow their item's latest sign-off.
/// - A first release that asks to be its story's only item is refused beside a live one.
/// - A new take gets the next number ([Takes]).
/// - A hold or a kill goes after whatever is latest. On a killed item it changes nothing.
/// - Words leave an embargo by an entry of their own. Whatever was taken under the embargo, and
///   comes before that entry, withdraws them.
/// - Customers hear of a hold or a kill only if they may have had the item. After a loss, that is
///   any item from before it.
/// - After a loss, an older item's next revision is above any that can have been lost.
/// - Words from before a loss stay in, unless they are recorded as out. What refused or stopped
///   them may be what was lost.
/// - A request from before a loss that has no verdict gets 410. A hold or a kill is also repeated
///   under a new id.
///
/// @param loss the latest that may have taken entries from this ledger
public record WireRules(Rebuilds.Loss loss, Instant now) {
  /// The seconds from here to a loss are more than any revision before it, and fit an int until
  /// 2088.
  private static final Instant REVISION_EPOCH = Instant.parse("2020-01-01T00:00:00Z");

  private static final List<String> LABELS =
      List.of("slug", "headline", DeskFields.LANGUAGE, SignOffRecord.PROVIDER, Takes.NUMBER);

  /// For a ledger in a backup, all of which is from before the loss.
  public static WireRules afterRestore(Instant now) {
    return new WireRules(new Rebuilds.Loss(Long.MAX_VALUE, now), now);
  }

  /// The next entry on the way to a verdict on a request that is in the feed's log. If it is a hold
  /// or a kill that [#hasLostVerdict], its [#repeatOf] must be decided first.
  public Optional<WireEntry> decide(SignOffs signOffs, SignOffRecord filed) {
    if (!hasLostVerdict(signOffs, filed)) {
      return decideAsNew(signOffs, filed);
    }
    String detail =
        filed.kind().hasWords()
            ? "It goes to no more customers, so look at its item, %s.".formatted(filed.uri())
            : "It has been repeated under a new id.";
    var problem =
        new HttpProblem(
            410, "The answer to this sign-off was lost with two disks, or in a restore. " + detail);
    return Optional.of(Refused.of(filed.key(), filed.by(), problem));
  }

  /// The same for a request that no ledger can have decided before the loss.
  public Optional<WireEntry> decideAsNew(SignOffs signOffs, SignOffRecord filed) {
    if (!needsVerdict(signOffs, filed)) {
      return Optional.empty();
    }
    ItemHistory item = signOffs.history(filed.origin().id());
    return Optional.of(
        objectionTo(filed.kind(), filed.follows(), item)
            .filter(_ -> filed.kind().hasWords())
            .or(() -> objectionToSecondItem(signOffs, filed))
            .or(() -> Takes.objectionTo(signOffs, filed, loss))
            .<WireEntry>map(it -> Refused.of(filed.key(), filed.by(), it))
            .orElseGet(() -> place(item, Takes.numbered(signOffs, filed, loss))));
  }

  /// Whether the loss may have taken this request's verdict, which is then never guessed.
  public boolean hasLostVerdict(SignOffs signOffs, SignOffRecord filed) {
    return filed.rebuild() < loss.rebuild() && needsVerdict(signOffs, filed);
  }

  /// A new request for a hold or a kill that [#hasLostVerdict]. It is the same on every node.
  ///
  /// @param rebuild the latest of the cluster in which it is to be filed
  public SignOffRecord repeatOf(SignOffRecord stop, long rebuild) {
    return stop.filedAgain(
        SignOffRecord.hashOf(List.of(stop.id(), loss.at())), revisionAboveLost(), rebuild);
  }

  private static boolean needsVerdict(SignOffs signOffs, SignOffRecord filed) {
    if (signOffs.verdictOn(filed.id()).or(() -> signOffs.verdictOn(filed.key())).isPresent()) {
      return false;
    }
    ItemHistory item = signOffs.history(filed.origin().id());
    return filed.kind().hasWords()
        || !item.isKilled()
        || (filed.kind() == SignOffKind.KILL && mustRepeatStop(item));
  }

  /// Ends the wait of one of these sign-offs, if its embargo is over.
  public Optional<WireEntry> letOut(SignOffs signOffs, Collection<String> ids) {
    return waiting(signOffs, ids)
        .filter(it -> !it.isEmbargoedAt(now))
        .findFirst()
        .map(it -> end(signOffs.history(it.origin().id()), it));
  }

  /// Ends the wait of one of those that were taken before the loss, and then notes the gaps. That
  /// of an item which is out can wait for its hold or kill.
  public Optional<WireEntry> keepIn(SignOffs signOffs) {
    return waiting(signOffs, signOffs.ids())
        .filter(it -> it.rebuild() < loss.rebuild())
        .findFirst()
        .map(it -> end(signOffs.history(it.origin().id()), it))
        .or(() ->
            signOffs.histories().stream()
                .filter(it -> !it.mayBeOut())
                .flatMap(it -> gapIn(it).stream())
                .findFirst());
  }

  /// The oldest builds recorded nothing as out. So in a backup, an [EarlierRecord] that nothing
  /// stopped counts as out if its embargo had ended by the time at which the backup's feed was
  /// complete.
  public static Optional<WireEntry> letOutEarlierRecord(SignOffs signOffs, Instant completeAt) {
    return waiting(signOffs, signOffs.ids())
        .filter(it -> it.cameBeforeLedgers() && !it.isEmbargoedAt(completeAt))
        .findFirst()
        .map(it -> new Ended(it.id(), it.origin().id(), Fate.OUT));
  }

  /// Whether this may have been offered before `loss`, which may then have taken what outbid it. A
  /// gap is always true, and a refusal has no date.
  public static boolean mayBeOlderThan(Rebuilds.Loss loss, WireEntry offer, SignOffs signOffs) {
    return switch (offer) {
      case Taken it -> it.signOff().rebuild() < loss.rebuild();
      case Ended it ->
          signOffs.find(it.id()).filter(words -> words.rebuild() >= loss.rebuild()).isEmpty();
      case Refused _ -> true;
      case WireEntry.Gap _ -> false;
    };
  }

  /// For a verdict that was reached outside these rules: a refusal, or a copy of one that was lost.
  public static Optional<WireEntry> unlessDecided(
      SignOffs signOffs, String name, WireEntry verdict) {
    return Optional.of(verdict).filter(_ -> signOffs.verdictOn(name).isEmpty());
  }

  /// New requests, to be published, that repeat each hold or kill which has met another branch of
  /// its item. Customers may have that branch, with a higher revision.
  public static List<SignOffRecord> stopsToRepeat(SignOffs signOffs) {
    return signOffs.histories().stream()
        .filter(WireRules::mustRepeatStop)
        .map(item -> {
          List<String> ids = item.all().stream().map(Taken::id).sorted().toList();
          return item.latest().orElseThrow().signOff().repeated(SignOffRecord.hashOf(ids));
        })
        .toList();
  }

  /// Why words of this kind cannot follow `followed`, one of these sign-offs, now or ever.
  public static Optional<HttpProblem> objectionTo(
      SignOffs signOffs, SignOffKind kind, SignOffRecord followed) {
    return objectionTo(kind, followed.id(), signOffs.history(followed.origin().id()));
  }

  /// The revision of whatever comes next in the item of `earlier`.
  public int revisionAfter(SignOffs signOffs, SignOffRecord earlier) {
    return nextRevisionIn(signOffs.history(earlier.origin().id()));
  }

  private static Optional<HttpProblem> objectionTo(
      SignOffKind kind, @Nullable String follows, ItemHistory item) {
    Taken latest = item.latest().orElse(null);
    if (item.isKilled()) {
      return refusal("This item has been killed. Send new words as a new release.");
    } else if (!Objects.equals(follows, latest == null ? null : latest.id())) {
      return refusal(
          "This item has reached revision %d since. Look at that, and follow it."
              .formatted(item.lastRevision()));
    }
    // Words that were kept in after a loss stand for a hold, but earlier ones can be updated.
    return Optional.ofNullable(latest)
        .filter(it -> !(item.staysIn(it) && kind == SignOffKind.UPDATE && item.isUsable()))
        .map(it -> item.staysIn(it) ? SignOffKind.HOLD : it.kind())
        .filter(earlier -> !kind.mayFollow(earlier))
        .flatMap(
            earlier -> refusal("No %s can follow this %s.".formatted(kind.word(), earlier.word())));
  }

  private static Optional<HttpProblem> objectionToSecondItem(
      SignOffs signOffs, SignOffRecord filed) {
    boolean isSecond =
        Boolean.TRUE.equals(filed.onlyItem())
            && signOffs.histories().stream().anyMatch(it -> !it.all().isEmpty() && !it.isKilled());
    return isSecond
        ? refusal("A colleague has just sent this story. Look at that item first.")
        : Optional.empty();
  }

  private static Optional<HttpProblem> refusal(String detail) {
    return Optional.of(new HttpProblem(422, detail));
  }

  /// Puts `filed` last in its item, after letting out the words that were due before it came.
  private WireEntry place(ItemHistory item, SignOffRecord filed) {
    List<Taken> ends = item.ends();
    List<Taken> waiting = ends.stream().filter(it -> item.fateOf(it) == Fate.WAITING).toList();
    for (Taken words : waiting) {
      if (!words.isEmbargoedAt(filed.takenAt()) || words.signOff().rebuild() < loss.rebuild()) {
        return end(item, words.signOff());
      }
    }
    // Its editor must be told even if the request was held up on its way to this node.
    Predicate<Taken> wasEmbargoed =
        it -> it.isEmbargoedAt(filed.takenAt()) || it.isEmbargoedAt(filed.signedAt());
    boolean cameUnderEmbargo =
        Stream.concat(ends.stream(), item.find(filed.follows()).stream()).anyMatch(wasEmbargoed);
    List<Taken> tooLate =
        ends.stream()
            .filter(it -> cameUnderEmbargo && it.kind().hasWords() && item.fateOf(it) == Fate.OUT)
            .toList();
    if (filed.kind().hasWords()) {
      Fate fate = filed.isEmbargoedAt(filed.takenAt()) ? Fate.WAITING : Fate.OUT;
      return Taken.of(filed, fate, idsOf(ends), idsOf(waiting), idsOf(tooLate));
    }
    if (item.all().isEmpty() && !item.hasGap()) {
      return new WireEntry.Gap(filed.origin().id());
    }
    Optional<WireEntry> gap = gapIn(item);
    if (gap.isPresent()) {
      return gap.get();
    }
    // If what it follows is lost, customers may have had that.
    boolean isHeard = item.mayBeOut() || item.hasGap() || item.find(filed.follows()).isEmpty();
    SignOffRecord stop =
        filed.placed(
            item.latest().map(Taken::id).orElse(filed.follows()),
            Math.max(filed.revision(), nextRevisionIn(item)),
            labelsOf(item, filed),
            item.draftOr(filed.draft()));
    return Taken.of(
        stop, isHeard ? Fate.OUT : Fate.KEPT_IN, idsOf(ends), idsOf(waiting), idsOf(tooLate));
  }

  /// An item that was alive before the loss may have had an update that went out at once, and to
  /// other customers.
  private Optional<WireEntry> gapIn(ItemHistory item) {
    return item.hasGap() || item.isKilled() || !item.beganBefore(loss)
        ? Optional.empty()
        : item.latest().map(it -> new WireEntry.Gap(it.item()));
  }

  private int nextRevisionIn(ItemHistory item) {
    return Math.max(
        item.beganBefore(loss) ? revisionAboveLost() : 0, Math.incrementExact(item.lastRevision()));
  }

  /// Ask only if there has been a loss.
  public int revisionAboveLost() {
    return Math.toIntExact(
        Math.max(0, loss.at().getEpochSecond() - REVISION_EPOCH.getEpochSecond()));
  }

  /// A hold or a kill goes out at once, so it names its item only by words that are out.
  private static SortedMap<String, String> labelsOf(ItemHistory item, SignOffRecord stop) {
    var labels = new TreeMap<String, String>();
    item.lastWordsOut().ifPresent(it -> labels.putAll(it.signOff().fields()));
    labels.keySet().retainAll(LABELS);
    if (Boolean.TRUE.equals(stop.withoutHeadline())) {
      labels.keySet().removeAll(Set.of("slug", "headline"));
    }
    return labels;
  }

  private WireEntry end(ItemHistory item, SignOffRecord waiting) {
    // Words can be waiting in a stopped item only if a returned disk has brought the stop.
    Fate usual = item.latest().orElseThrow().kind().hasWords() ? Fate.OUT : Fate.KEPT_IN;
    Fate fate = waiting.rebuild() < loss.rebuild() ? fateAfterLoss(waiting) : usual;
    return new Ended(waiting.id(), waiting.origin().id(), fate);
  }

  private Fate fateAfterLoss(SignOffRecord words) {
    return words.isEmbargoedAt(now.plus(ClockSkew.DIFFER_BY_AT_MOST))
        ? Fate.KEPT_IN
        : Fate.IN_DOUBT;
  }

  /// Whether the item is stopped, but not by the last thing that customers hear of it.
  private static boolean mustRepeatStop(ItemHistory item) {
    return item.latest()
        .filter(stop -> !stop.kind().hasWords())
        .filter(stop ->
            !idsOf(item.ends()).equals(List.of(stop.id()))
                || (item.mayBeOut() && item.fateOf(stop) != Fate.OUT))
        .isPresent();
  }

  private static Stream<SignOffRecord> waiting(SignOffs signOffs, Collection<String> ids) {
    return ids.stream()
        .filter(id -> signOffs.fateOf(id).equals(Optional.of(Fate.WAITING)))
        .flatMap(id -> signOffs.find(id).stream());
  }

  private static List<String> idsOf(List<Taken> signOffs) {
    return signOffs.stream().map(Taken::id).toList();
  }
}
