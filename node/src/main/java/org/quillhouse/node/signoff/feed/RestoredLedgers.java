package org.quillhouse.node.signoff.feed;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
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

  /// By the internal story of each ledger that needs more, the lines of the log that it lacks.
  private final Map<String, List<FeedLine>> toAmend = new TreeMap<>();

  private final List<SignOffRecord> held = new ArrayList<>();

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
          .forEach(line -> lackedBy(SignOffs.storedAs(line.story())).add(line));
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

  /// The internal stories that still need [#statementsFor]. The backup need not have them.
  public Set<String> stories() {
    return Collections.unmodifiableSet(toAmend.keySet());
  }

  /// What to add to one of [#stories], which has `edits` in the backup.
  public List<String> statementsFor(String stored, List<Edit.SignOff> edits) {
    List<FeedLine> lacked = Objects.requireNonNull(toAmend.remove(stored));
    var statements = new ArrayList<>(edits.stream().map(Edit.SignOff::statement).toList());
    extend(stored, statements, it -> nextKnownVerdict(it, lacked));
    held.addAll(extend(stored, statements, it -> nextInDoubt(it, lacked)).heldAfterLoss());
    return statements.subList(edits.size(), statements.size());
  }

  /// The words whose items now wait for an editor.
  public List<SignOffRecord> held() {
    return List.copyOf(held);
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

  private static Optional<WireEntry> nextKnownVerdict(SignOffs signOffs, List<FeedLine> lacked) {
    var copies = new ArrayList<WireEntry>();
    var refusals = new ArrayList<WireEntry>();
    for (FeedLine line : lacked) {
      switch (line) {
        case FeedLine.Verdict it ->
            WireRules.unlessDecided(signOffs, it.id(), it.entry()).ifPresent(copies::add);
        case FeedLine.Filed it ->
            WireRules.refuseIfOvertaken(signOffs, it.signOff()).ifPresent(refusals::add);
      }
    }
    return copies.stream().findFirst().or(() -> refusals.stream().findFirst());
  }

  private Optional<WireEntry> nextInDoubt(SignOffs signOffs, List<FeedLine> lacked) {
    return lacked.stream()
        .filter(FeedLine.Filed.class::isInstance)
        .map(line -> ((FeedLine.Filed) line).signOff())
        .sorted(WireRules.ORDER_OF_REQUESTS)
        .flatMap(it -> rules.decide(signOffs, it).stream())
        .findFirst()
        .or(() -> WireRules.letOutEarlierRecord(signOffs, copiedAfter))
        .or(() -> rules.keepIn(signOffs));
  }
}
