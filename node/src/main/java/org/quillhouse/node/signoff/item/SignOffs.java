package org.quillhouse.node.signoff.item;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.item.WireEntry.Ended;
import org.quillhouse.node.signoff.item.WireEntry.Refused;
import org.quillhouse.node.signoff.item.WireEntry.Taken;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.text.edit.Edit;

/// What one story's ledger adds up to: a verdict on each request, and the history of each item. All
/// that an editor or a customer is told comes from here.
///
/// The ledger is an internal story, in the shard of the story that it is about. This is immutable,
/// and is made in O(entries) without decoding any sign-off but the [EarlierSignOffs].
public final class SignOffs {
  /// Starts the id of every internal story that is [#storedAs] this.
  public static final String PREFIX = storedAs("");

  /// What an entry's three statements take, however short it is.
  private static final int ENTRY_WEIGHT = 600;

  /// The statements of an embargo's end if 32 nodes each claim it twice, and offer it.
  private static final int RACED_END_WEIGHT = 24 << 10;

  private final String story;
  private final long weight;
  private final List<WireEntry> entries = new ArrayList<>();
  private final Map<String, WireEntry> verdictsByKey = new HashMap<>();
  private final Map<String, Taken> byId = new LinkedHashMap<>();
  private final Map<String, ItemHistory> items = new LinkedHashMap<>();
  private final SignOffWeights signOffWeights = new SignOffWeights();
  private final SignOffWeights refusalWeights = new SignOffWeights();

  public SignOffs(String story, Ledger ledger) {
    this.story = story;
    EarlierSignOffs.entriesIn(ledger.otherStatements()).forEach(this::add);
    ledger.entries().forEach(it -> add(WireEntry.parse(it.view())));
    List<Taken> waiting =
        byId.values().stream().filter(it -> history(it.item()).fateOf(it) == Fate.WAITING).toList();
    waiting.forEach(it -> signOffWeights.add(it.user(), RACED_END_WEIGHT));
    weight = ledger.weight() - refusalWeights.total() + (long) RACED_END_WEIGHT * waiting.size();
  }

  /// Reads the statements of an internal story that is [#storedAs] a ledger.
  public static SignOffs in(String stored, List<Edit.SignOff> edits) {
    return new SignOffs(
        storyOf(stored), new Ledger(edits.stream().map(Edit.SignOff::statement).toList()));
  }

  /// The id of the internal story that holds the ledger of `story`.
  public static String storedAs(String story) {
    return Names.attachedTo(story, "signoffs");
  }

  /// The reverse of [#storedAs].
  public static String storyOf(String stored) {
    return stored.substring(PREFIX.length());
  }

  private void add(WireEntry entry) {
    entries.add(entry);
    switch (entry) {
      case Taken it -> {
        byId.putIfAbsent(it.id(), it);
        verdictsByKey.merge(it.key(), it, (first, _) -> first instanceof Taken ? first : it);
        items.computeIfAbsent(it.item(), _ -> new ItemHistory()).add(it);
        signOffWeights.add(it.user(), (long) ENTRY_WEIGHT + it.json().length());
      }
      case Refused it -> {
        verdictsByKey.putIfAbsent(it.key(), it);
        refusalWeights.add(it.user(), (long) ENTRY_WEIGHT + it.detail().length());
      }
      case Ended it ->
          items.computeIfAbsent(it.item(), _ -> new ItemHistory()).advance(it.id(), it.fate());
      case WireEntry.Gap it -> items.computeIfAbsent(it.item(), _ -> new ItemHistory()).noteGap();
    }
  }

  public String story() {
    return story;
  }

  /// The same on every node, earliest first.
  public List<WireEntry> entries() {
    return Collections.unmodifiableList(entries);
  }

  /// About the bytes of all that is stored but the refusals. Nothing may refuse the end of an
  /// embargo, so its room is counted from the start.
  public long weight() {
    return weight;
  }

  public SignOffWeights signOffWeights() {
    return signOffWeights;
  }

  public SignOffWeights refusalWeights() {
    return refusalWeights;
  }

  /// The answer to the request with this key, if it has one yet.
  ///
  /// @throws HttpProblem if that is a refusal, or has been lost
  public Optional<SignOffSummary> answerTo(String key) {
    return switch (verdictsByKey.get(key)) {
      case Taken it when history(it.item()).fateOf(it) == Fate.IN_DOUBT ->
          throw new HttpProblem(
              410,
              "Whether this sign-off went out was lost with two disks, or in a restore. It goes to no more customers, so look at its item.");
      case Taken it -> Optional.of(summaryOf(it.id()));
      case Refused it -> throw new HttpProblem(it.status(), it.detail().toString());
      case null, default -> Optional.empty();
    };
  }

  /// @param name a sign-off's id, or a request's key
  public Optional<WireEntry> verdictOn(String name) {
    return Optional.ofNullable(verdictsByKey.getOrDefault(name, byId.get(name)));
  }

  /// Of all the sign-offs, earliest first.
  public Set<String> ids() {
    return Collections.unmodifiableSet(byId.keySet());
  }

  public Optional<SignOffRecord> find(String id) {
    return Optional.ofNullable(byId.get(id)).map(Taken::signOff);
  }

  /// The same, but it also finds a [StandInHold] or an [InterimHold].
  public Optional<SignOffRecord> findWithStandIns(String id) {
    return takenOrStandIn(id).map(Taken::signOff);
  }

  /// This id, between those of its [InterimHold] and its [StandInHold], if it can have them.
  public Stream<String> withStandIns(String id) {
    return canHaveStandIn(id)
        ? Stream.concat(
            interimHoldBefore(id).map(Taken::id).stream(), Stream.of(id, StandInHold.idFor(id)))
        : Stream.of(id);
  }

  /// The later revisions of this one's item that are out, and their stand-ins, the highest first.
  public List<String> outAfterWithStandIns(String id) {
    int revision = taken(id).revision();
    return outAfter(id).stream()
        .flatMap(this::withStandIns)
        .map(this::taken)
        .filter(it -> it.revision() > revision)
        .sorted(Comparator.comparingInt(Taken::revision).reversed())
        .map(Taken::id)
        .toList();
  }

  private Optional<Taken> interimHoldBefore(String id) {
    Taken words = taken(id);
    ItemHistory item = history(words.item());
    return InterimHold.before(
        words,
        item,
        it -> it.kind() != SignOffKind.RELEASE && item.fateOf(it) == Fate.OUT && amends(it.id()));
  }

  private boolean canHaveStandIn(String id) {
    Taken words = byId.get(id);
    return words != null
        && words.kind().hasWords()
        && history(words.item()).fateOf(words) == Fate.OUT
        && amends(id);
  }

  public Optional<Fate> fateOf(String id) {
    return Optional.ofNullable(byId.get(id))
        .map(it -> history(it.item()).fateOf(it))
        .or(() -> takenOrStandIn(id).map(Taken::fate));
  }

  /// Whether this sign-off's item is older than `loss`, so that any customer may have had it.
  public boolean isItemOlderThan(String id, Rebuilds.Loss loss) {
    ItemHistory item = history(taken(id).item());
    return item.hasGap() || (!loss.equals(Rebuilds.Loss.NEVER) && item.beganBefore(loss));
  }

  /// Whether the feed lists it. Another node's clock may have let it out a moment early.
  public boolean isListedAt(String id, Instant now) {
    return fateOf(id).equals(Optional.of(Fate.OUT)) && !taken(id).isEmbargoedAt(now);
  }

  /// The known words of this sign-off's item that customers may have had before it.
  public List<SignOffRecord> wordsOutBefore(String id) {
    Taken taken = taken(id);
    ItemHistory item = history(taken.item());
    return item.all().stream()
        .filter(it -> it.revision() < taken.revision() && item.mayBeWordsOut(it))
        .map(Taken::signOff)
        .toList();
  }

  /// The sign-offs of this one's item that are out, up to its revision.
  public List<SignOffRecord> outUpTo(String id) {
    Taken taken = taken(id);
    ItemHistory item = history(taken.item());
    return item.all().stream()
        .filter(it -> it.revision() <= taken.revision() && item.fateOf(it) == Fate.OUT)
        .map(Taken::signOff)
        .toList();
  }

  /// The ids of the later revisions of this one's item that are out, the highest first.
  public List<String> outAfter(String id) {
    Taken taken = taken(id);
    ItemHistory item = history(taken.item());
    return item.all().stream()
        .filter(it -> it.revision() > taken.revision() && item.fateOf(it) == Fate.OUT)
        .sorted(Comparator.comparingInt(Taken::revision).reversed())
        .map(Taken::id)
        .toList();
  }

  /// What a reader of this sign-off needs in order to have its item right: the last listed one
  /// after it, and the last of those that [#amends].
  public Stream<SignOffRecord> standingAfter(String id, Instant now) {
    List<String> later = outAfter(id).stream().filter(it -> isListedAt(it, now)).toList();
    return Stream.concat(later.stream().limit(1), later.stream().filter(this::amends).limit(1))
        .distinct()
        .map(it -> taken(it).signOff());
  }

  /// The revision of `other` if that is an earlier one of this sign-off's item, or else 0.
  public int revisionIfBefore(String id, String other) {
    Taken taken = taken(id);
    return takenOrStandIn(other)
        .filter(it -> it.item().equals(taken.item()))
        .map(Taken::revision)
        .filter(it -> it < taken.revision())
        .orElse(0);
  }

  /// Whether it corrects, holds, kills or lifts a hold, or replaces a sign-off that would have, and
  /// is not out.
  public boolean amends(String id) {
    var toSee = new ArrayDeque<>(List.of(taken(id)));
    while (!toSee.isEmpty()) {
      Taken next = toSee.remove();
      if (next.follows() != null && next.kind() != SignOffKind.UPDATE) {
        return true;
      }
      next.replaces().stream()
          .filter(it -> fateOf(it).orElse(Fate.OUT) != Fate.OUT)
          .map(this::taken)
          .forEach(toSee::add);
    }
    return false;
  }

  /// Whether the item of this sign-off, one of these, is killed.
  public boolean isKilled(String id) {
    return history(taken(id).item()).isKilled();
  }

  /// The state of the item of this sign-off: one of these, or a lost first release that one stops.
  public WireItem itemOf(String id, Instant now) {
    return history(byId.containsKey(id) ? taken(id).item() : id).stateAt(story, now);
  }

  /// All of the item of this sign-off: one of these, or a lost first release.
  public List<String> idsInItemOf(String id) {
    return history(byId.containsKey(id) ? taken(id).item() : id).all().stream()
        .map(Taken::id)
        .toList();
  }

  /// The id of the first release that `uri` names, if that can be an item of this story.
  public Optional<String> firstReleaseIn(String uri) {
    String id = uri.substring(uri.lastIndexOf(':') + 1);
    return Optional.of(id)
        .filter(_ -> id.matches("[0-9a-f]{32}") && uri.equals(Ninjs.uriOf(story, id)));
  }

  /// The items that give the story its state, in the order of their first releases. One with no
  /// known words does not: after a loss, any editor can stop an item that may be made up.
  public List<WireItem> itemsWithWords(Instant now) {
    return items.values().stream()
        .filter(item -> item.all().stream().anyMatch(it -> it.kind().hasWords()))
        .map(item -> item.stateAt(story, now))
        .toList();
  }

  /// The [WireFingerprint] of the last words of the live item that was signed last, among those
  /// whose last words were the whole story.
  public Optional<String> lastSentWhole() {
    return items.values().stream()
        .filter(item -> !item.isKilled())
        .flatMap(item -> item.latest().stream())
        .sorted(Comparator.comparing((Taken latest) -> latest.signOff().signedAt()).reversed())
        .map(latest -> history(latest.item()))
        .flatMap(item ->
            item.all().stream()
                .filter(it -> it.kind().hasWords() && !(item.staysIn(it) && item.isUsable()))
                .reduce((_, last) -> last)
                .stream())
        .map(Taken::signOff)
        .filter(it -> it.excerpt() == null)
        .findFirst()
        .map(it -> WireFingerprint.of(Objects.requireNonNull(it.words()), it.fields()));
  }

  /// The `uri` of each item that is not killed, and whose last words, signed or out, are such.
  public List<String> itemsStandingOn(Predicate<SignOffRecord> isSuch) {
    return items.values().stream()
        .filter(item -> !item.isKilled())
        .flatMap(item -> Stream.concat(uncorrectedWordsOut(item), item.lastWords().stream()))
        .map(Taken::signOff)
        .filter(isSuch)
        .map(SignOffRecord::uri)
        .distinct()
        .toList();
  }

  /// An update reaches only those who buy it, so the words before it may still be in use.
  private Stream<Taken> uncorrectedWordsOut(ItemHistory item) {
    int correctedAt =
        item.all().stream()
            .filter(it -> it.kind().hasWords() && item.fateOf(it) == Fate.OUT && amends(it.id()))
            .mapToInt(Taken::revision)
            .max()
            .orElse(0);
    return item.all().stream().filter(it -> item.mayBeWordsOut(it) && it.revision() >= correctedAt);
  }

  /// The [SignOffRecord#draft] of a hold or a kill of the item that this first release began.
  public @Nullable String draftOfStop(String item, @Nullable String ifNoWords) {
    return history(item).draftOr(ifNoWords);
  }

  /// The words that were kept in after a loss, in items that no editor has seen to since.
  public List<SignOffRecord> heldAfterLoss() {
    return items.values().stream()
        .flatMap(item -> item.latest().filter(item::staysIn).stream())
        .map(Taken::signOff)
        .toList();
  }

  /// The items that have one of these sign-offs, or an embargo that ends between the two times.
  public List<WireItem> itemsChanged(Set<String> ids, Instant then, Instant now) {
    Predicate<Taken> isChanged =
        it -> ids.contains(it.id()) || it.isEmbargoedAt(then) != it.isEmbargoedAt(now);
    return items.values().stream()
        .filter(item -> item.all().stream().anyMatch(isChanged))
        .map(item -> item.stateAt(story, now))
        .toList();
  }

  /// The sign-offs whose summaries were made or changed by the entries from `first` on.
  public Set<String> changedFrom(int first) {
    var ids = new HashSet<String>();
    for (WireEntry entry : entries.subList(first, entries.size())) {
      switch (entry) {
        case Taken it -> {
          ids.add(it.id());
          ids.addAll(it.replaces());
          ids.addAll(history(it.item()).followersOf(it.follows()));
        }
        case Ended it -> ids.add(it.id());
        case Refused _, WireEntry.Gap _ -> {}
      }
    }
    ids.retainAll(byId.keySet());
    return ids;
  }

  /// About the characters of these sign-offs' summaries.
  public long lengthOf(Set<String> ids) {
    return ids.stream().mapToLong(id -> taken(id).json().length()).sum();
  }

  /// In the ledger's order.
  public List<SignOffSummary> summaries(Set<String> ids) {
    return byId.keySet().stream().filter(ids::contains).map(this::summaryOf).toList();
  }

  public SignOffSummary summaryOf(String id) {
    return summaryOf(taken(id).signOff());
  }

  /// One of these sign-offs, without what customers must not learn from it.
  public SignOffRecord forCustomers(String id) {
    Taken taken = taken(id);
    return history(taken.item()).hidesReasonOf(taken)
        ? taken.signOff().withoutReason()
        : taken.signOff();
  }

  /// @param signOff one of these
  public SignOffSummary summaryOf(SignOffRecord signOff) {
    String id = signOff.id();
    Taken taken = taken(id);
    ItemHistory item = history(taken.item());
    List<String> rivals = byId.containsKey(id) ? item.followersOf(signOff.follows()) : List.of();
    return new SignOffSummary(
        id,
        signOff.story(),
        Ninjs.uriOf(signOff.story(), taken.item()),
        signOff.revision(),
        signOff.kind(),
        signOff.follows(),
        signOff.by(),
        signOff.signedAt(),
        signOff.words(),
        signOff.excerpt(),
        signOff.fields(),
        signOff.reason(),
        List.copyOf(item.followersOf(id)),
        rivals.stream().filter(other -> !other.equals(id)).toList(),
        signOff.kind().hasWords() && item.fateOf(taken) == Fate.KEPT_IN);
  }

  /// An empty one if there is no such item.
  ItemHistory history(String item) {
    return Objects.requireNonNullElseGet(items.get(item), ItemHistory::new);
  }

  Collection<ItemHistory> histories() {
    return items.values();
  }

  private Taken taken(String id) {
    return takenOrStandIn(id).orElseThrow(() -> new NoSuchElementException(id));
  }

  private Optional<Taken> takenOrStandIn(String id) {
    return Optional.ofNullable(byId.get(id))
        .or(() ->
            StandInHold.standsInFor(id)
                .filter(this::canHaveStandIn)
                .map(it -> StandInHold.of(taken(it))))
        .or(() ->
            InterimHold.comesBefore(id).filter(byId::containsKey).flatMap(this::interimHoldBefore));
  }
}
