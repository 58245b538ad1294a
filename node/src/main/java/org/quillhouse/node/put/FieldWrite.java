package org.quillhouse.node.put;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// One try of a PATCH of a story's fields. It takes a turn, or one that was given up could come
/// back from a failed node's disk, and win over a later one.
final class FieldWrite implements ScriptWrite {
  private final ApiRequest request;
  private final FieldChanges changes;
  private final Author author;
  private final Runnable refuseIfHeldUp;
  private final EmbargoClock clock;

  /// The values that it found while it was surely not held up, and so may replace however long its
  /// turn takes.
  private final Set<Edit> replaceable = new HashSet<>();

  FieldWrite(
      ApiRequest request,
      FieldChanges changes,
      Author author,
      Runnable refuseIfHeldUp,
      EmbargoClock clock) {
    this.request = request;
    this.changes = changes;
    this.author = author;
    this.refuseIfHeldUp = refuseIfHeldUp;
    this.clock = clock;
  }

  @Override
  public void notice(History saved) {
    checkMayReplace(changes.against(Embargoes.fieldsOf(saved)).keySet(), saved);
  }

  @Override
  public List<Edit> planFor(History saved) throws InterruptedException {
    SortedMap<String, String> present = Embargoes.fieldsOf(saved);
    SortedMap<String, String> wanted = changes.against(present);
    String embargo = present.getOrDefault(Embargoes.FIELD, "");
    if (changes.body().has(Embargoes.FIELD)
        && (Embargoes.isUnfinishedAmong(saved.fieldChanges()) || couldShorten(saved, embargo))) {
      // Setting it again ends half of a date, and the tag, which an abandoned request may have too.
      wanted.putIfAbsent(Embargoes.FIELD, embargo);
    }
    if (!StoryExistence.exists(TextSnapshot.of(saved))) {
      throw HttpProblem.notFound("There is no such story.");
    } else if (wanted.isEmpty()) {
      return List.of();
    }
    String next = wanted.get(Embargoes.FIELD);
    if (next != null && isShortened(embargo, next)) {
      checkMayShorten();
      wanted.putAll(Embargoes.conditionOn(Objects.requireNonNull(saved.field(Embargoes.FIELD))));
    }
    if (Conditions.of(request).failsIfMatch(FieldChanges.tagOf(saved))) {
      throw new HttpProblem(412, "Nothing was changed: the fields have changed since that tag.");
    }
    checkMayReplace(wanted.keySet(), saved);
    return FieldChanges.editsFor(wanted, saved, author, Instant.now());
  }

  private void checkMayReplace(Set<String> names, History saved) {
    List<Edit.Field> values =
        names.stream().flatMap(it -> Stream.ofNullable(saved.field(it))).toList();
    if (replaceable.addAll(values) && !hasTag(Conditions.of(request))) {
      refuseIfHeldUp.run();
    }
  }

  private boolean couldShorten(History saved, String embargo) {
    Conditions conditions = Conditions.of(request);
    return hasTag(conditions)
        && !conditions.failsIfMatch(FieldChanges.tagOf(saved))
        && request.may(UserAction.SIGN_OFF)
        && Embargoes.isShortened(embargo, "", clock.millis());
  }

  private static boolean hasTag(Conditions conditions) {
    return !conditions.ifMatch().isEmpty() && !conditions.wantsAny();
  }

  private boolean isShortened(String embargo, String next) throws InterruptedException {
    clock.catchUp(request.raw().arrivedNanos());
    return Embargoes.isShortened(embargo, next, clock.millis());
  }

  /// A request with no tag may have been held up for any time, so it cannot make an embargo
  /// earlier.
  private void checkMayShorten() {
    if (!request.may(UserAction.SIGN_OFF)) {
      throw new HttpProblem(403, "Nothing was changed: " + Embargoes.RULE + ".");
    } else if (!hasTag(Conditions.of(request))) {
      throw new HttpProblem(
          428, "To shorten or clear an embargo, send the ETag of the fields in If-Match.");
    }
  }
}
