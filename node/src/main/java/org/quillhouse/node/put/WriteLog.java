package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// The writes that scripts have made to one [Part], as one user finds them. **Every write counts in
/// the tag, even one that changes nothing**, so no earlier request can land after it.
///
/// A write that changes something has its [WriteRecord] in the story. A robot may send its
/// unchanged file all day, which would fill the story, so most such writes are only a
/// [Turn.Unchanged] in the ledger. One is recorded in the story in two cases:
///
/// - The ledger is full, or is the part's first. The write then begins a new one. So no request
///   reads a long ledger, and a GET reads none while the first is in use.
/// - Its user has no record since this ledger began. So the story shows which ledger can have a
///   user's latest write.
///
/// Immutable. See journal/decisions/every-write-counts.md.
final class WriteLog {
  /// Each write reads its ledger five times, and each new ledger costs a step in the story.
  static final int TURNS_A_LEDGER = 256;

  /// @param count what the write left
  record Made(WriteRecord record, WriteCount count) {}

  private final Part part;
  private final String user;
  private final long cluster;
  private final WriteRecords records;
  private final int ledger;

  /// The ledger that was in use at the user's last record.
  private final int ownLedger;

  private final List<Turn> turns;

  /// The user's, since their last record.
  private final List<Made> ownUnchanged = new ArrayList<>();

  /// @param records the user's, of a story that was read before this call
  WriteLog(Part part, String user, WriteRecords records, long cluster, TurnLedgers ledgers)
      throws InterruptedException {
    this.part = part;
    this.user = user;
    this.cluster = cluster;
    this.records = records;
    ledger = records.ledger();
    ownLedger = records.own().ledger();
    turns = ledgers.turnsIn(ledger);
    if (ownLedger > 0) {
      findOwnUnchanged(ownLedger == ledger ? turns : ledgers.turnsIn(ownLedger));
    }
  }

  /// The log of a story that was read before this call.
  static WriteLog of(History story, Part part, String user, long cluster, TurnLedgers ledgers)
      throws InterruptedException {
    return new WriteLog(part, user, WriteRecords.in(story, part, user), cluster, ledgers);
  }

  int ledger() {
    return ledger;
  }

  Optional<Turn> lastTurn() {
    return turns.reversed().stream().findFirst();
  }

  WriteCount count() {
    long unchanged =
        unchangedIn(turns).stream().filter(it -> it.records() == records.all().count()).count();
    return new WriteCount(records.all().count(), (int) unchanged);
  }

  /// The user's latest write.
  Optional<Made> latest() {
    if (!ownUnchanged.isEmpty()) {
      return Optional.of(ownUnchanged.getLast());
    }
    var count = new WriteCount(records.own().place(), 0);
    return Optional.ofNullable(records.own().record())
        .map(it -> new Made(WriteRecord.parse(part, it.value()), count));
  }

  /// The user's latest write, if this very request made it.
  Optional<Made> retriedBy(WriteRecord request) {
    return latest().filter(it -> it.record().equals(request));
  }

  /// Whether `version` has all of the user's records.
  boolean hasOwnRecordsIn(Version version) {
    return version.covers(records.ownEnds());
  }

  /// How many writes the user has made since their last record. No version of the story shows them.
  int ownUnchanged() {
    return ownUnchanged.size();
  }

  /// The turn that makes a write which changes nothing, unless that must be recorded in the story.
  Optional<Turn> unchangedTurn(WriteRecord write, int turnsALedger) {
    return needsNewLedger(turnsALedger) || ownLedger != ledger
        ? Optional.empty()
        : Optional.of(
            new Turn.Unchanged(
                cluster,
                records.all().count(),
                records.own().count(),
                write.request(),
                write.text(),
                user));
  }

  /// The transaction that records it otherwise.
  List<Edit> unchangedPlan(WriteRecord write, int turnsALedger, Id opening, long epochSeconds) {
    Author author = opening.author();
    int first = opening.number() + 1;
    if (!needsNewLedger(turnsALedger)) {
      return List.of(
          new Edit.Field(
              author, first, nextStamp(author, epochSeconds), PutField.NAME, write.spelled()));
    }
    CausalStamp both = nextStamp(author, epochSeconds).covering(2);
    return List.of(
        new Edit.Field(author, first, both, PutField.NAME, PutField.newLedger(part.spelled())),
        new Edit.Field(author, first + 1, null, PutField.NAME, write.spelled()));
  }

  /// `plan`, which changes something, and which also begins a new ledger if this one is full.
  List<Edit> changingPlan(List<Edit> plan, int turnsALedger) {
    if (turns.size() < turnsALedger || plan.size() >= Protocol.MAX_TRANSACTION_RANGES) {
      return plan;
    }
    var first = (Edit.Field) plan.getFirst();
    int end = plan.getLast().end();
    CausalStamp stamp = Objects.requireNonNull(first.stamp()).covering(end + 1 - first.number());
    var longer = new ArrayList<>(plan);
    longer.set(
        0, new Edit.Field(first.author(), first.number(), stamp, first.name(), first.value()));
    longer.add(
        new Edit.Field(
            first.author(), end, null, PutField.NAME, PutField.newLedger(part.spelled())));
    return longer;
  }

  /// Puts a step after all of the part's records.
  CausalStamp nextStamp(Author author, long epochSeconds) {
    return new CausalStamp(
        epochSeconds,
        Stream.ofNullable(records.all().record())
            .filter(it -> !it.author().equals(author))
            .map(it -> new Id(it.author(), it.number()))
            .toList());
  }

  private boolean needsNewLedger(int turnsALedger) {
    return ledger == 0 || turns.size() >= turnsALedger;
  }

  private void findOwnUnchanged(List<Turn> entries) {
    var count = new WriteCount(0, 0);
    for (Turn.Unchanged turn : unchangedIn(entries)) {
      count =
          (turn.records() == count.recorded() ? count : new WriteCount(turn.records(), 0))
              .afterUnchanged();
      if (turn.user().equals(user) && turn.ownRecords() == records.own().count()) {
        ownUnchanged.add(new Made(new WriteRecord(part, turn.request(), turn.text()), count));
      }
    }
  }

  /// A backup's ledger can be ahead of its story, and would count writes that are yet to be made.
  private List<Turn.Unchanged> unchangedIn(List<Turn> entries) {
    return entries.stream()
        .filter(it -> it instanceof Turn.Unchanged && it.cluster() == cluster)
        .map(Turn.Unchanged.class::cast)
        .toList();
  }
}
