package org.quillhouse.node.put;

import java.io.OutputStream;
import java.util.List;
import java.util.SortedSet;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.config.Heap;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.FairThreads;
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
import org.quillhouse.text.TextSnapshot;
import tools.jackson.databind.JsonNode;

/// Answers the PUT and the GET of a whole story, in ninjs. For requests' threads.
record WholeStoryRoutes(StoryReads reads, TextRenderer renderer, FairThreads readers) {
  /// The pieces that JSON is written in, the answer, and the strings that it is made from.
  private static final int BYTES_A_JSON_BYTE = 4;

  private record Imported(boolean changed, SortedSet<String> dropped) {}

  private record Prepared(StoryImport write, SortedSet<String> dropped) {}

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
              return answerWith(story, text);
            })
        .orElseThrow(() -> HttpProblem.notFound("There is no such story."));
  }

  private ApiResponse answerWith(WholeStory story, TextSnapshot text) {
    TextSnapshot beside = text.reserving(story.fieldsBytes());
    JsonNode item = NinjsWriter.write(story, renderer.answers().htmlOf(beside, story.body()));
    long bytes = story.body().sizeBytes() + BYTES_A_JSON_BYTE * lengthOf(item);
    if (bytes > Heap.bytes() / 2) {
      throw new HttpProblem(
          422, "This story is too large for this node to give as ninjs. Ask for its /text.");
    }
    var _ = beside.reserving(bytes);
    return ApiResponse.json(item);
  }

  /// In JSON a control character takes six bytes.
  private static long lengthOf(JsonNode item) {
    var counter =
        new OutputStream() {
          long count;

          @Override
          public void write(int oneByte) {
            count++;
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            count += length;
          }
        };
    Json.MAPPER.writeValue(counter, item);
    return counter.count;
  }

  ApiResponse put(ApiRequest request, Planner planner, TurnTaker turns)
      throws InterruptedException {
    if (!Conditions.of(request).ifMatch().isEmpty()) {
      throw HttpProblem.badRequest("This request only creates a story, and takes no If-Match.");
    }
    // A large body has a thread of its own already.
    Prepared prepared =
        Thread.currentThread().isVirtual()
            ? readers.run(request.user(), () -> prepare(request, planner))
            : prepare(request, planner);
    boolean isNew = turns.create(prepared.write);
    return ApiResponse.json(new Imported(isNew, prepared.dropped)).withStatus(isNew ? 201 : 200);
  }

  private static Prepared prepare(ApiRequest request, Planner planner) {
    FileKinds.nameInPlaceOfJson(request.body())
        .ifPresent(kind -> {
          throw HttpProblem.badRequest("This is " + kind + ". Convert it to ninjs 3.1.");
        });
    // Jackson would guess at other encodings.
    TextFile.checkIsText(request.body());
    JsonNode json = request.json(Json.MAPPER, JsonNode.class, planner.memory()::reserveForTree);
    NinjsReader.Read read = NinjsReader.read(json, planner.memory()::reserveForReading);
    planner.memory().reserveForReading(read.story().body().sizeBytes());
    if (read.story().state() == StoryState.SPIKED) {
      request.require(UserAction.ANNOTATE_AS_EDITOR);
    }
    return new Prepared(new StoryImport(read.story(), request.access(), planner), read.dropped());
  }
}
