package org.quillhouse.node.put;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// Makes a [Suggestion]'s change. It takes a turn like a script's write, and does nothing if any
/// user has made it already. So two acceptances through two nodes insert the words once.
///
/// The edit is made on the version that its user saw, so a card opens if it meets another. It is
/// refused if the passage has changed, in that version or since.
final class Acceptance implements ScriptWrite {
  record Request(@Nullable String suggestion, @Nullable String version) {}

  private final String id;
  private final Version version;
  private final Planner planner;
  private final WriteRecord record;
  private List<Edit> plan = List.of();

  Acceptance(Request request, Planner planner) {
    String suggestion = request.suggestion();
    String seen = request.version();
    if (suggestion == null || seen == null) {
      throw HttpProblem.badRequest("It needs a suggestion and a version.");
    }
    id = suggestion;
    version = VersionName.parse(seen);
    this.planner = planner;
    record = new WriteRecord(Part.BODY, WriteRecord.hashOfRequest(Stream.of("accept", id)), "");
  }

  @Override
  public Author author() {
    return planner.author();
  }

  @Override
  public Verdict judge(History history, WriteLog log) {
    List<Edit> edits = planFor(history);
    return edits.isEmpty() ? new Verdict.Done(log.count()) : new Verdict.Change(edits);
  }

  private List<Edit> planFor(History history) {
    Suggestion suggestion =
        Suggestion.find(id, history)
            .orElseThrow(() -> HttpProblem.notFound("There is no such suggestion."));
    TextSnapshot now = TextSnapshot.of(history).borrowingFrom(planner.memory()::reserveForOrder);
    if (AcceptanceProof.isMadeByAny(claimants(history), suggestion, history, now)) {
      return List.of();
    }
    if (suggestion.placedIn(now).isEmpty()) {
      throw changed();
    }
    if (plan.isEmpty()) {
      TextSnapshot then =
          Optional.of(version)
              .filter(now.version()::covers)
              .flatMap(now::at)
              .orElseThrow(
                  () -> new HttpProblem(409, "That version has edits that are not saved yet."));
      Splice change = suggestion.placedIn(then).orElseThrow(Acceptance::changed);
      List<IntFunction<Edit>> lastSteps =
          suggestion.styles().marksFor(change, then, planner.author());
      lastSteps.add(this::annotation);
      plan =
          new PlanBuilder(planner.view(history, version), record, planner)
              .build(List.of(change), lastSteps);
    }
    return plan;
  }

  /// The authors whose record says that they have accepted it. Any laptop may write one.
  private List<Author> claimants(History history) {
    String done = record.spelled();
    return history.fieldChanges().stream()
        .filter(it -> it.name().equals(PutField.NAME) && it.value().equals(done))
        .map(Edit::author)
        .distinct()
        .toList();
  }

  private Edit annotation(int number) {
    String body =
        Json.MAPPER
            .createObjectNode()
            .put("comment", "accept")
            .put("at", 1000 * planner.epochSeconds())
            .put("thread", id)
            .put("seen", 0)
            .toString();
    return new Edit.Annotation(planner.author(), number, null, false, body);
  }

  private static HttpProblem changed() {
    return new HttpProblem(409, "Those words have changed since this was suggested.");
  }
}
