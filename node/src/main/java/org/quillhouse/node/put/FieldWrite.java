package org.quillhouse.node.put;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;

/// One try of a PATCH of a story's fields. It changes the fields whose tag it has. With no tag it
/// may change only those that never had a value. It takes a turn, or one that was given up could
/// come back from a failed node's disk, and win over a later one.
final class FieldWrite implements ScriptWrite {
  private final FieldChanges changes;
  private final Conditions conditions;
  private final Id opening;
  private final BooleanSupplier mayShorten;
  private final EmbargoClock clock;
  private final long arrivedNanos;

  /// Of the fields as the last verdict leaves them.
  private String digest = "";

  /// @param mayShorten whether the user may shorten or clear an embargo
  FieldWrite(
      FieldChanges changes,
      Conditions conditions,
      Id opening,
      BooleanSupplier mayShorten,
      EmbargoClock clock,
      long arrivedNanos) {
    this.changes = changes;
    this.conditions = conditions;
    this.opening = opening;
    this.mayShorten = mayShorten;
    this.clock = clock;
    this.arrivedNanos = arrivedNanos;
  }

  @Override
  public Id opening() {
    return opening;
  }

  /// The tag of the fields as this request left them. It covers no change that came later or at the
  /// same time, so a script that chains tags overwrites nothing that it has not read.
  String tagAfter(TurnTaker.Done done) {
    return done.count().tag(digest);
  }

  @Override
  public Verdict judge(History saved, WriteLog log) throws InterruptedException {
    SortedMap<String, String> present = Embargoes.fieldsOf(saved);
    SortedMap<String, String> wanted = changes.against(present);
    String embargo = present.getOrDefault(Embargoes.FIELD, "");
    if (changes.body().has(Embargoes.FIELD) && Embargoes.isUnfinishedAmong(saved.fieldChanges())) {
      // Setting it again ends half of a date.
      wanted.putIfAbsent(Embargoes.FIELD, embargo);
    }
    if (!StoryExistence.exists(TextSnapshot.of(saved))) {
      throw HttpProblem.notFound("There is no such story.");
    }
    Optional<WriteLog.Made> made =
        log.latest()
            .filter(
                it -> conditions.namesATag() && it.record().request().equals(record().request()));
    if (made.isPresent()) {
      digest = made.get().record().text();
      return new Verdict.Done(made.get().count());
    }
    digest = FieldChanges.digestOf(saved.fieldChanges().stream());
    List<String> states = changes.statesFor(saved);
    String next = wanted.get(Embargoes.FIELD);
    boolean shortens = next != null && isShortened(embargo, next);
    if (shortens && !mayShorten.getAsBoolean()) {
      throw new HttpProblem(403, "Nothing was changed: " + Embargoes.RULE + ".");
    } else if (conditions.failsIfMatch(FieldChanges.tagOf(saved, log.count()))) {
      throw new HttpProblem(412, "Nothing was changed: the fields have changed since that tag.");
    } else if (wanted.isEmpty() && states.isEmpty()) {
      return conditions.namesATag()
          ? new Verdict.Unchanged(record())
          : new Verdict.Done(log.count());
    } else if (!conditions.namesATag()) {
      checkNeverWritten(wanted.keySet(), saved);
      checkNeverWritten(states.isEmpty() ? Set.of() : Set.of(StoryState.FIELD), saved);
    }
    if (shortens) {
      wanted.putAll(Embargoes.conditionOn(Objects.requireNonNull(saved.field(Embargoes.FIELD))));
    }
    CausalStamp stamp = log.nextStamp(author(), Instant.now().getEpochSecond());
    var all = new ArrayList<>(wanted.entrySet());
    states.forEach(it -> all.add(Map.entry(StoryState.FIELD, it)));
    // The edits' ids do not depend on what the record says.
    Stream<Edit.Field> own =
        FieldChanges.editsFor(all, saved, opening, stamp, record()).stream()
            .map(Edit.Field.class::cast);
    digest = FieldChanges.digestOf(Stream.concat(saved.fieldChanges().stream(), own));
    return new Verdict.Change(FieldChanges.editsFor(all, saved, opening, stamp, record()));
  }

  private WriteRecord record() {
    Stream<String> asked =
        Stream.concat(conditions.spelled(), Stream.of(changes.body().toString()));
    return new WriteRecord(Part.FIELDS, WriteRecord.hashOfRequest(asked), digest);
  }

  private static void checkNeverWritten(Set<String> names, History saved) {
    List<String> written =
        saved.fields().keySet().stream().map(FieldChanges::memberOf).distinct().toList();
    for (String name : names) {
      if (written.contains(FieldChanges.memberOf(name))) {
        throw new HttpProblem(
            428,
            "Nothing was changed: \"%s\" has been set before. GET the fields, and send their ETag in If-Match."
                .formatted(FieldChanges.memberOf(name)));
      }
    }
  }

  private boolean isShortened(String embargo, String next) throws InterruptedException {
    clock.catchUp(arrivedNanos);
    return Embargoes.isShortened(embargo, next, clock.millis());
  }
}
