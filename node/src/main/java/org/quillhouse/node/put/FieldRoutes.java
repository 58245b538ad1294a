package org.quillhouse.node.put;

import java.security.SecureRandom;
import java.time.Instant;
import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Stalls;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;
import tools.jackson.databind.JsonNode;

/// Answers the GET and the PATCH of a story's fields. For requests' threads.
final class FieldRoutes {
  private final NodeWriteTarget.Ports ports;
  private final MemoryLoans loans;
  private final Stalls stalls;
  private final EmbargoClock clock;
  private final SecureRandom random = new SecureRandom();

  FieldRoutes(NodeWriteTarget.Ports ports, MemoryLoans loans, Stalls stalls, EmbargoClock clock) {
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
            .orElseThrow(() -> HttpProblem.notFound("There is no such story.")));
  }

  /// A field's last value wins, so this needs no turn, and is safe to repeat.
  ApiResponse patch(ApiRequest request) throws InterruptedException {
    var changes = new FieldChanges(request.json(JsonNode.class));
    try (var loan = loans.open(request.user())) {
      var target = new NodeWriteTarget(ports, WriteCaller.of(request), Section.BODY, loan);
      History saved = target.read();
      SortedMap<String, String> present = Embargoes.fieldsOf(saved);
      SortedMap<String, String> wanted = changes.against(present);
      String embargo = present.getOrDefault(Embargoes.FIELD, "");
      if (changes.body().has(Embargoes.FIELD) && couldShorten(request, saved, embargo)) {
        // Setting it again ends the tag, which an abandoned request may have too.
        wanted.putIfAbsent(Embargoes.FIELD, embargo);
      }
      if (saved.steps() == 0) {
        throw HttpProblem.notFound("There is no such story.");
      } else if (wanted.isEmpty()) {
        return answerWith(saved);
      }
      String next = wanted.get(Embargoes.FIELD);
      if (next != null && isShortened(embargo, next, request)) {
        checkMayShorten(request);
        wanted.putAll(Embargoes.conditionOn(Objects.requireNonNull(saved.field(Embargoes.FIELD))));
      }
      if (Conditions.of(request).failsIfMatch(FieldChanges.tagOf(saved))) {
        throw new HttpProblem(412, "Nothing was changed: the fields have changed since that tag.");
      }
      if (!Collections.disjoint(wanted.keySet(), saved.fields().keySet())) {
        stalls.refuseIfHeldUp(request);
      }
      var author = new Author(request.user(), random.nextLong());
      return answerWith(target.offer(FieldChanges.editsFor(wanted, saved, author, Instant.now())));
    }
  }

  private boolean couldShorten(ApiRequest request, History saved, String embargo) {
    Conditions conditions = Conditions.of(request);
    return hasTag(conditions)
        && !conditions.failsIfMatch(FieldChanges.tagOf(saved))
        && request.may(UserAction.SIGN_OFF)
        && Embargoes.isShortened(embargo, "", clock.millis());
  }

  private static boolean hasTag(Conditions conditions) {
    return !conditions.ifMatch().isEmpty() && !conditions.wantsAny();
  }

  private boolean isShortened(String embargo, String next, ApiRequest request)
      throws InterruptedException {
    clock.catchUp(request.raw().arrivedNanos());
    return Embargoes.isShortened(embargo, next, clock.millis());
  }

  /// A request with no tag may have been held up for any time, so it cannot make an embargo
  /// earlier.
  private static void checkMayShorten(ApiRequest request) {
    if (!request.may(UserAction.SIGN_OFF)) {
      throw new HttpProblem(403, "Nothing was changed: " + Embargoes.RULE + ".");
    } else if (!hasTag(Conditions.of(request))) {
      throw new HttpProblem(
          428, "To shorten or clear an embargo, send the ETag of the fields in If-Match.");
    }
  }

  private static ApiResponse answerWith(History saved) {
    return ApiResponse.json(FieldChanges.viewOf(Embargoes.fieldsOf(saved)))
        .with("ETag", FieldChanges.tagOf(saved));
  }
}
