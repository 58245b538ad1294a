package org.quillhouse.node.put;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.RacingRequests.Calls;
import org.quillhouse.node.http.WriteOracle;
import org.quillhouse.node.http.WriteOracle.Answer;
import org.quillhouse.node.http.WriteOracle.Kind;
import org.quillhouse.node.http.WriteOracle.Request;
import org.quillhouse.node.http.WriteOracle.Verb;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

class LinearizableWritesTest {
  private static final Author TYPIST = new Author("typist", 1);
  private static final Answer SAVED = Answer.of(200, WriteOracle.NO_TAG);

  @Test
  void putsAndPatchesOfATextFitOneOrderHoweverTheyAreDelayedRepeatedOrStranded() {
    WriteOracle.check(
        Kind.TEXT,
        random -> {
          MemoryTarget desk = newStory(random);
          return (request, calls) -> ofText(desk, request, calls);
        });
  }

  @Test
  void patchesOfAFieldFitOneOrderHoweverTheyAreDelayedRepeatedOrStranded() {
    WriteOracle.check(
        Kind.FIELD,
        random -> {
          MemoryTarget desk = newStory(random);
          return (request, calls) -> ofField(desk, request, calls);
        });
  }

  /// Its ledgers are so short that many races meet the beginning of a new one.
  private static MemoryTarget newStory(Random random) {
    var desk = new MemoryTarget();
    desk.turnsALedger = 1 + random.nextInt(6);
    desk.story.insert(TYPIST, Section.HEADLINE, 0, "Quake", 0);
    return desk;
  }

  private static Answer ofText(MemoryTarget desk, Request request, Calls calls) {
    String user = request.user();
    return switch (request.verb()) {
      case GET -> {
        History story = calls.make(desk::read);
        WriteLog log = desk.logOf(Part.BODY, user, story, calls);
        String text = TextSnapshot.of(story).text();
        String version = VersionName.of(story.version(), log.ownUnchanged());
        yield new Answer(200, log.count().tag(TextHash.sha256(text)), text, version);
      }
      case TYPE -> {
        desk.story.insert(TYPIST, 0, request.value() + "x", 0);
        desk.story.delete(TYPIST, request.value().length(), desk.story.length(), 0);
        yield SAVED;
      }
      case PUT -> {
        Replacement put = desk.put(user, request.value(), tagsIn(request));
        yield Answer.of(200, put.tagAt(desk.land(put, calls).count()));
      }
      case PATCH -> {
        desk.land(desk.patch(user, request.names(), new Splice(0, 1, request.value())), calls);
        yield SAVED;
      }
      case EMPTY_PATCH -> {
        desk.land(desk.patch(user, request.names()), calls);
        yield SAVED;
      }
    };
  }

  private static Answer ofField(MemoryTarget desk, Request request, Calls calls) {
    if (request.verb() == Verb.GET) {
      History story = calls.make(desk::read);
      WriteLog log = desk.logOf(Part.FIELDS, request.user(), story, calls);
      return new Answer(
          200, FieldChanges.tagOf(story, log.count()), story.fields().getOrDefault("desk", ""), "");
    } else if (request.verb() == Verb.TYPE) {
      desk.story.setField(TYPIST, "desk", request.value(), 0);
      return SAVED;
    }
    String body = "{'desk':'" + request.value() + "'}";
    FieldWrite write = desk.setFields(request.user(), body, tagsIn(request));
    return Answer.of(200, write.tagAfter(desk.land(write, calls)));
  }

  private static String[] tagsIn(Request request) {
    return request.tags().toArray(String[]::new);
  }
}
