package org.quillhouse.node.put;

import java.util.function.Consumer;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;
import tools.jackson.databind.JsonNode;

/// Answers the GET and the PATCH of a story's fields. For requests' threads.
final class FieldRoutes {
  private final NodeWriteTarget.Ports ports;
  private final MemoryLoans loans;
  private final EmbargoClock clock;
  private final ScriptAuthors authors;

  FieldRoutes(
      NodeWriteTarget.Ports ports, MemoryLoans loans, EmbargoClock clock, ScriptAuthors authors) {
    this.authors = authors;
    this.ports = ports;
    this.loans = loans;
    this.clock = clock;
  }

  ApiResponse get(ApiRequest request) throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    ReadResult<History> read =
        ports.core().await(it -> ports.reads().readHistoryFor(request.user(), story, it));
    History saved =
        TextRenderer.contentOf(read)
            .filter(it -> StoryExistence.exists(TextSnapshot.of(it)))
            .orElseThrow(() -> HttpProblem.notFound("There is no such story."));
    WriteCount count = ports.counts().countOf(story, Part.FIELDS, saved.fieldChanges());
    return answerWith(saved, FieldChanges.tagOf(saved, count));
  }

  ApiResponse patch(ApiRequest request) throws InterruptedException {
    var changes = new FieldChanges(request.json(JsonNode.class));
    Conditions conditions = Conditions.of(request);
    var writer = new ScriptAuthors.Writer(request.name("story"), request.user(), Part.FIELDS);
    // A tab of release 0.4.0 applies an embargo's condition to all of its author's changes.
    boolean keepsAuthor = !changes.body().has(Embargoes.FIELD);
    Consumer<Id> onAuthorFree = keepsAuthor ? it -> authors.giveBack(writer, it) : _ -> {};
    var write =
        new FieldWrite(
            changes,
            conditions,
            keepsAuthor ? authors.take(writer) : authors.fresh(request.user()),
            () -> request.may(UserAction.SIGN_OFF),
            clock,
            request.raw().arrivedNanos());
    try (var loan = loans.open(request.user())) {
      TurnTaker.Done done =
          ports.turnsAt(Part.FIELDS, WriteCaller.of(request), loan, onAuthorFree).land(write);
      return answerWith(done.story(), write.tagAfter(done));
    }
  }

  private static ApiResponse answerWith(History saved, String tag) {
    return ApiResponse.json(FieldChanges.viewOf(saved)).with("ETag", tag);
  }
}
