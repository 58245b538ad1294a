package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;
import org.quillhouse.trials.KnownBug;

/// Promise 21: a tag stays good until its text changes, or a request with that tag is made.
class CallOffTest {
  private final Replica story = new Replica();

  @Test
  @KnownBug("It is not the text that the request expects")
  void aPatchWithNoChangesLeavesAColleaguesTagGood() throws InterruptedException {
    story.insert(new Author("desk", 1), 0, "Dead: 12", 0);
    String tag = logOf("ana").count().tag(TextHash.sha256(story.text()));

    var body = new PatchBody(VersionName.of(story.history().version()), List.of());
    var callOff = new Patch(body, plannerFor("robot"));
    var verdict = (ScriptWrite.Verdict.Unchanged) callOff.judge(story.history(), logOf("robot"));
    story.setField(callOff.author(), PutField.NAME, "", 0);
    logOf("robot")
        .unchangedPlan(verdict.record(), WriteLog.TURNS_A_LEDGER, callOff.opening(), 0)
        .forEach(story::apply);
    assertThat(logOf("robot").latest()).isPresent();

    var conditions = new Conditions(List.of(tag), List.of());
    var put = new Replacement(Section.BODY, "Dead: 13", conditions, false, plannerFor("ana"));
    assertThatCode(() -> put.judge(story.history(), logOf("ana"))).doesNotThrowAnyException();
  }

  private WriteLog logOf(String user) throws InterruptedException {
    return WriteLog.of(story.history(), Part.BODY, user, 0, _ -> List.of());
  }

  private static Planner plannerFor(String user) {
    return new Planner(new Author(user, 1), 0, new PutMemory(0, _ -> {}));
  }
}
