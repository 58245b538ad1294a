package org.quillhouse.node.put;

import java.security.SecureRandom;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.History;
import tools.jackson.databind.JsonNode;

/// Answers the GET and the PATCH of a story's fields. For requests' threads.
final class FieldRoutes {
  private final NodeWriteTarget.Ports ports;
  private final MemoryLoans loans;
  private final EmbargoClock clock;
  private final SecureRandom random = new SecureRandom();

  FieldRoutes(NodeWriteTarget.Ports ports, MemoryLoans loans, EmbargoClock clock) {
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
    return answerWith(saved, ports.counts().countOf(story, Part.FIELDS, saved.fieldChanges()));
  }

  ApiResponse patch(ApiRequest request) throws InterruptedException {
    var write =
        new FieldWrite(
            new FieldChanges(request.json(JsonNode.class)),
            Conditions.of(request),
            new Author(request.user(), random.nextLong()),
            () -> request.may(UserAction.SIGN_OFF),
            clock,
            request.raw().arrivedNanos());
    try (var loan = loans.open(request.user())) {
      TurnTaker.Done done = ports.turnsAt(Part.FIELDS, WriteCaller.of(request), loan).land(write);
      return answerWith(done.story(), done.count());
    }
  }

  private static ApiResponse answerWith(History saved, WriteCount count) {
    return ApiResponse.json(FieldChanges.viewOf(saved))
        .with("ETag", FieldChanges.tagOf(saved, count));
  }
}
