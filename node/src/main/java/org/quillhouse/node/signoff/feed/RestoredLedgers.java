package org.quillhouse.node.signoff.feed;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireEntry;
import org.quillhouse.node.signoff.item.WireRules;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.text.edit.Edit;

/// Brings a backup's ledgers up to date with its feed log, and keeps in all words that are not
/// recorded as out, since they may have been killed after the backup. It is [FeedRepair]'s work for
/// a cluster whose nodes have not started. It must see the whole backup first. For one thread.
public final class RestoredLedgers {
  private final WireRules rules;
  private final RandomGenerator random;
  private final DecidedRequests decided = new DecidedRequests();

  /// By the internal story of each ledger that needs more, the lines of the log that it lacks. By
  /// each volume of the log, its holds and kills among those, which may have to be filed again.
  private final Map<String, List<FeedLine>> toAmend = new TreeMap<>();

  private final List<SignOffRecord> held = new ArrayList<>();
  private final Map<String, SignOffRecord> dropped = new LinkedHashMap<>();

  /// The ids of the requests whose verdicts only the log has.
  private final Set<String> copied = new HashSet<>();

  /// The feed log was copied after this time.
  private Instant copiedAfter = Instant.EPOCH;

  public RestoredLedgers(Instant now, RandomGenerator random) {
    this.random = random;
    rules = WireRules.afterRestore(now);
  }

  /// Whether [#see] wants this story.
  public static boolean isToSee(String stored) {
    return stored.startsWith(SignOffs.PREFIX) || stored.startsWith(FeedLog.PREFIX);
  }

  /// The ledgers should come before the feed log, as in a backup, or it keeps all of that.
  public void see(String stored, List<Edit.SignOff> edits) {
    if (!stored.startsWith(SignOffs.PREFIX)) {
      FeedLine.allIn(edits).stream()
          .filter(line -> !decided.has(line.id()))
          .forEach(line -> seeLacked(line, stored));
      return;
    }
    SignOffs signOffs = SignOffs.in(stored, edits);
    decided.addAllIn(signOffs);
    if (rules.keepIn(signOffs).isPresent()) {
      lackedBy(stored);
    }
    for (String id : signOffs.ids()) {
      Instant takenAt = signOffs.find(id).orElseThrow().takenAt();
      copiedAfter = takenAt.isAfter(copiedAfter) ? takenAt : copiedAfter;
    }
  }

  private void seeLacked(FeedLine line, String volume) {
    lackedBy(SignOffs.storedAs(line.story())).add(line);
    switch (line) {
      case FeedLine.Verdict it -> copied.add(it.id());
      case FeedLine.Filed it when !it.signOff().kind().hasWords() -> lackedBy(volume).add(line);
      case FeedLine.Filed _ -> {}
    }
  }

  /// The internal stories that still need [#statementsFor]. The backup need not have them.
  public Set<String> stories() {
    return Collections.unmodifiableSet(toAmend.keySet());
  }

  /// What to add to one of [#stories], which has `edits` in the backup.
  public List<String> statementsFor(String stored, List<Edit.SignOff> edits) {
    List<FeedLine> lacked = Objects.requireNonNull(toAmend.remove(stored));
    if (!stored.startsWith(SignOffs.PREFIX)) {
      return repeatsOf(requestsIn(lacked)).map(SignOffRecord::encode).toList();
    }
    requestsIn(lacked).stream()
        .filter(it -> it.kind().hasWords() && hasNoVerdict(it))
        .forEach(it -> dropped.put(it.id(), it));
    var statements = new ArrayList<>(edits.stream().map(Edit.SignOff::statement).toList());
    held.addAll(extend(stored, statements, it -> nextEntry(it, lacked)).heldAfterLoss());
    return statements.subList(edits.size(), statements.size());
  }

  /// The words whose items now wait for an editor.
  public List<SignOffRecord> held() {
    return List.copyOf(held);
  }

  /// The requests for words that have no verdict in the backup. Customers may have those words.
  public List<SignOffRecord> dropped() {
    return List.copyOf(dropped.values());
  }

  private List<FeedLine> lackedBy(String stored) {
    return toAmend.computeIfAbsent(stored, _ -> new ArrayList<>());
  }

  /// Adds to `statements` until `rule` gives no entry, and returns what they then come to.
  private SignOffs extend(
      String stored, List<String> statements, Function<SignOffs, Optional<WireEntry>> rule) {
    while (true) {
      var ledger = new Ledger(statements);
      var signOffs = new SignOffs(SignOffs.storyOf(stored), ledger);
      Optional<WireEntry> next = rule.apply(signOffs);
      if (next.isEmpty()) {
        return signOffs;
      }
      statements.addAll(ledger.statementsToAdd(next.get().encode(), random.nextLong()));
    }
  }

  /// The copies of verdicts come first. Any other request's verdict is lost.
  private Optional<WireEntry> nextEntry(SignOffs signOffs, List<FeedLine> lacked) {
    List<SignOffRecord> requests = requestsIn(lacked);
    Stream<Optional<WireEntry>> copies =
        lacked.stream()
            .filter(FeedLine.Verdict.class::isInstance)
            .map(FeedLine.Verdict.class::cast)
            .map(it -> WireRules.unlessDecided(signOffs, it.id(), it.entry()));
    Stream<Optional<WireEntry>> repeats =
        repeatsOf(requests).map(it -> rules.decideAsNew(signOffs, it));
    Stream<Optional<WireEntry>> refusals = requests.stream().map(it -> rules.decide(signOffs, it));
    return Stream.concat(copies, Stream.concat(repeats, refusals))
        .flatMap(Optional::stream)
        .findFirst()
        .or(() -> WireRules.letOutEarlierRecord(signOffs, copiedAfter))
        .or(() -> rules.keepIn(signOffs));
  }

  private Stream<SignOffRecord> repeatsOf(List<SignOffRecord> requests) {
    return requests.stream()
        .filter(it -> !it.kind().hasWords() && hasNoVerdict(it))
        .map(it -> rules.repeatOf(it, Rebuilds.NONE));
  }

  private boolean hasNoVerdict(SignOffRecord request) {
    return !decided.has(request.id()) && !copied.contains(request.id());
  }

  private static List<SignOffRecord> requestsIn(List<FeedLine> lines) {
    return lines.stream()
        .filter(FeedLine.Filed.class::isInstance)
        .map(line -> ((FeedLine.Filed) line).signOff())
        .toList();
  }
}
