package org.quillhouse.node.put;

import java.util.List;
import java.util.SortedSet;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.ninjs.FileKinds;
import org.quillhouse.node.ninjs.NinjsReader;
import org.quillhouse.node.ninjs.NinjsWriter;
import org.quillhouse.node.ninjs.WholeStory;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.feature.StoryReads;
import tools.jackson.databind.JsonNode;

/// Answers the PUT and the GET of a whole story, in ninjs. For requests' threads.
record WholeStoryRoutes(StoryReads reads, TextRenderer renderer) {
  /// For the tree of JSON and its bytes, in which a control character takes six.
  private static final int BYTES_A_UNIT = 12;

  private record Imported(boolean changed, SortedSet<String> dropped) {}

  ApiResponse get(ApiRequest request) throws InterruptedException, CoreBusyException {
    String id = request.name("story");
    return renderer
        .savedHistory(
            request.user(),
            id,
            (history, text) -> {
              StoryAccess access = StoryAccess.in(id, history, reads.lastLossOf(id));
              boolean isArchived = !request.may(UserAction.FIND);
              if (access.isClosed() && isArchived) {
                // Nobody confirms its list, so it stays for admins alone.
                access =
                    StoryAccess.of(id, List.of(AccessRecord.FOR_UNREADABLE_LIST), LossStamp.NONE);
              } else if (access.isClosed() && request.may(UserAction.ADMINISTER)) {
                // Its list may be out of date, and an import would put that in force.
                throw HttpProblem.notNow(
                    "Not now, because " + AccessPolicy.AwaitsConfirm.REASON + ".");
              }
              WholeStory story = StoryExport.of(id, history, text, access);
              String html = renderer.answers().htmlOf(text, story.body());
              var _ =
                  text.reserving(
                      (long) BYTES_A_UNIT * (html.length() + story.body().text().length()));
              return ApiResponse.json(NinjsWriter.write(story, html));
            })
        .orElseThrow(() -> HttpProblem.notFound("There is no such story."));
  }

  static ApiResponse put(ApiRequest request, Planner planner, TurnTaker turns)
      throws InterruptedException {
    if (!Conditions.of(request).ifMatch().isEmpty()) {
      throw HttpProblem.badRequest("This request only creates a story, and takes no If-Match.");
    }
    FileKinds.nameInPlaceOfJson(request.body())
        .ifPresent(kind -> {
          throw HttpProblem.badRequest("This is " + kind + ". Convert it to ninjs 3.1.");
        });
    // Jackson would guess at other encodings.
    TextFile.checkIsText(request.body());
    JsonNode json = request.json(Json.MAPPER, JsonNode.class, planner.memory()::reserveForParsing);
    NinjsReader.Read read = NinjsReader.read(json, planner.memory()::reserveForOrder);
    if (read.story().state() == StoryState.SPIKED) {
      request.require(UserAction.ANNOTATE_AS_EDITOR);
    }
    boolean isNew = turns.create(new StoryImport(read.story(), request.access().lists(), planner));
    return ApiResponse.json(new Imported(isNew, read.dropped())).withStatus(isNew ? 201 : 200);
  }
}
