package org.quillhouse.node.put;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.TableCrossings;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Makes all of a [Suggestion]'s changes. It takes a turn like a script's write, and does nothing
/// if any user has made it already. So two acceptances through two nodes insert the words once.
///
/// The edit is made on the version that its user saw, so a card opens if it meets another. It is
/// refused if any passage has changed, in that version or since.
final class Acceptance implements ScriptWrite {
  record Request(@Nullable String suggestion, @Nullable String version) {}

  /// The editor writes no more than this in a part.
  private static final int MAX_RUN_BYTES = 4_000;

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
  public Id opening() {
    return planner.opening();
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
    refuseOldLabels(suggestion, suggestion.placedIn(now).orElseThrow(Acceptance::changed), now);
    if (plan.isEmpty()) {
      TextSnapshot then =
          Optional.of(version)
              .filter(now.version()::covers)
              .flatMap(now::at)
              .orElseThrow(
                  () -> new HttpProblem(409, "That version has edits that are not saved yet."));
      var accepted =
          new AcceptedText(
              suggestion.placedIn(then).orElseThrow(Acceptance::changed), planner.author());
      List<IntFunction<Edit>> lastSteps =
          SuggestedStyles.marksFor(accepted, then, planner.author());
      addNotesOfCopies(accepted, lastSteps);
      lastSteps.add(number -> claim(suggestion, number));
      plan =
          new PlanBuilder(planner.view(history, version), record, planner)
              .build(accepted.splices(), lastSteps);
    }
    return plan;
  }

  /// Suggested cells have the rows and columns that their table had when the suggestion was begun.
  private static void refuseOldLabels(
      Suggestion suggestion, List<SuggestedPart.Placed> parts, TextSnapshot now) {
    List<TableCrossings.Change> changes =
        parts.stream()
            .map(SuggestedPart.Placed::change)
            .map(it ->
                new TableCrossings.Change(
                    it.at(), Math.toIntExact(it.end()), it.inserted().contains("\t")))
            .toList();
    if (!changes.isEmpty()
        && TableCrossings.haveLabelsChanged(
            now, changes, Suggestion.parseId(suggestion.thread()))) {
      throw new HttpProblem(
          409, "The table's rows, headings or columns have changed since this was suggested.");
    }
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

  /// By these, comments follow the words that a suggestion moves. The editor checks what they say.
  private void addNotesOfCopies(AcceptedText accepted, List<IntFunction<Edit>> lastSteps) {
    for (int index = 0; index < accepted.parts().size(); index++) {
      int part = index;
      int stepsBefore = lastSteps.size();
      JsonNode runs = accepted.parts().get(part).part().runs();
      if (runs == null || runs.toString().getBytes(UTF_8).length > MAX_RUN_BYTES) {
        continue;
      }
      lastSteps.add(number -> {
        String first = StoryState.spell(accepted.firstNewCharacterOf(part, number - stepsBefore));
        return annotation(number, event("copy").put("first", first).set("runs", runs));
      });
    }
  }

  private Edit claim(Suggestion suggestion, int number) {
    return annotation(
        number,
        event("accept").put("thread", suggestion.thread()).put("wording", id).put("seen", 0));
  }

  private ObjectNode event(String kind) {
    return Json.MAPPER
        .createObjectNode()
        .put("comment", kind)
        .put("at", 1000 * planner.epochSeconds());
  }

  private Edit annotation(int number, JsonNode body) {
    return new Edit.Annotation(planner.author(), number, null, false, body.toString());
  }

  private static HttpProblem changed() {
    return new HttpProblem(409, "Those words have changed since this was suggested.");
  }
}
