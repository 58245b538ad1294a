package org.quillhouse.node.put;

import java.security.SecureRandom;
import java.time.InstantSource;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Stalls;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.History;
import tools.jackson.databind.JsonNode;

/// Answers the GET and the PATCH of a story's fields. For requests' threads.
final class FieldRoutes {
  /// Names the ledger of their turns, so that they wait for no long write of a text.
  static final String TURNS = "fields";

  private final long cluster;
  private final NodeWriteTarget.Ports ports;
  private final MemoryLoans loans;
  private final Stalls stalls;
  private final EmbargoClock clock;
  private final SecureRandom random = new SecureRandom();

  FieldRoutes(
      NodeWriteTarget.Ports ports,
      MemoryLoans loans,
      Stalls stalls,
      EmbargoClock clock,
      long cluster) {
    this.cluster = cluster;
    this.ports = ports;
    this.loans = loans;
    this.stalls = stalls;
    this.clock = clock;
  }

  ApiResponse get(ApiRequest request) throws InterruptedException, CoreBusyException {
    ReadResult<History> read =
        ports
            .core()
            .await(it -> ports.reads().readHistoryFor(request.user(), request.name("story"), it));
    return answerWith(
        TextRenderer.contentOf(read)
            .filter(it -> StoryExistence.exists(TextSnapshot.of(it)))
            .orElseThrow(() -> HttpProblem.notFound("There is no such story.")));
  }

  ApiResponse patch(ApiRequest request) throws InterruptedException {
    var changes = new FieldChanges(request.json(JsonNode.class));
    var write =
        new FieldWrite(
            request,
            changes,
            new Author(request.user(), random.nextLong()),
            () -> stalls.refuseIfHeldUp(request),
            clock);
    try (var loan = loans.open(request.user())) {
      var target = new NodeWriteTarget(ports, WriteCaller.of(request), TURNS, loan);
      return answerWith(new TurnTaker(target, cluster, InstantSource.system()).land(write).story());
    }
  }

  private static ApiResponse answerWith(History saved) {
    return ApiResponse.json(FieldChanges.viewOf(Embargoes.fieldsOf(saved)))
        .with("ETag", FieldChanges.tagOf(saved));
  }
}
