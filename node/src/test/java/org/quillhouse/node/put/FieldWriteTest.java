package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.http.RacingRequests.Calls;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.SourceFields;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

class FieldWriteTest {
  private final MemoryTarget desk = new MemoryTarget();

  @BeforeEach
  void fileUnderArts() {
    desk.statusOf(desk.put("robot", "Dead: 12"));
    assertThat(set("{'desk':'arts'}")).isEqualTo(200);
  }

  @Test
  void anImportsUriCanBeClearedButNotSet() {
    desk.story.setField(new Author("ana", 9), SourceFields.URI, "https://a.example/jane-doe", 0);

    assertThat(set("{'uri':'urn:a:1'}", desk.fieldsTag())).isEqualTo(400);
    assertThat(set("{'uri':null}")).isEqualTo(428);
    assertThat(set("{'uri':null}", desk.fieldsTag())).isEqualTo(200);

    assertThat(desk.read().fields()).containsEntry(SourceFields.URI, "");
  }

  @Test
  void aPatchWhoseNodeDiedInItsTurnNeitherUndoesNorRefusesTheNext() {
    String tag = desk.fieldsTag();
    FieldWrite dying = desk.setFields("eve", "{'desk':'sport'}", tag);
    List<Edit> lost = desk.takeTurnAndDie(dying, MemoryTarget.CLUSTER, Long.MAX_VALUE);

    assertThat(set("{'desk':'world'}", tag)).isEqualTo(200);

    assertThat(desk.offer(lost).fieldChanges())
        .extracting(Edit.Field::value)
        .contains("world")
        .doesNotContain("sport");
  }

  @Test
  void aPatchWithNoTagChangesOnlyFieldsThatNeverHadAValue() {
    assertThat(set("{'desk':'arts','slug':'QUAKE','subjects':['15000000']}")).isEqualTo(200);
    assertThat(set("{'slug':''}", desk.fieldsTag())).isEqualTo(200);
    String version = desk.version();

    assertThat(set("{'desk':'sport','byline':'Ana'}")).isEqualTo(428);
    assertThat(set("{'desk':'sport'}", "*")).isEqualTo(428);
    assertThat(set("{'slug':'QUAKE'}")).as("a field that was cleared").isEqualTo(428);
    assertThat(set("{'subjects':['15000000','11000000']}")).as("one more").isEqualTo(428);
    assertThat(set("{'desk':'arts','slug':''}")).as("what is there").isEqualTo(200);

    assertThat(desk.version()).isEqualTo(version);
  }

  @Test
  void aPatchThatChangesNothingCallsOffAnEarlierOneAndSeldomAddsToTheStory() {
    for (int repeats = 0; repeats < 300; repeats++) {
      String tag = desk.fieldsTag();
      assertThat(set("{}", tag)).isEqualTo(200);
      assertThat(set("{'urgency':'1'}", tag)).isEqualTo(412);
    }

    assertThat(desk.openings()).as("two changes, and two new ledgers").hasSize(4);
    assertThat(set("{'urgency':'1'}", desk.fieldsTag())).isEqualTo(200);
  }

  @Test
  void callingOffAPatchDoesNotBeatAnEmbargoThatAnOfflineLaptopHasSet() {
    var laptop = Replica.load(List.of(desk.story.snapshot()));
    laptop.setField(new Author("ana", 1), "embargo", "2099-01-01T00:00:00Z", 0);

    assertThat(set("{'embargo':''}", desk.fieldsTag())).isEqualTo(200);

    laptop.history().lacking(desk.read().version(), Integer.MAX_VALUE).forEach(desk.story::apply);
    assertThat(Embargoes.fieldsOf(desk.read())).containsEntry("embargo", "2099-01-01T00:00:00Z");
  }

  @Test
  void aScriptHandsAStoryInAndTakesBackEveryHandIn() {
    assertThat(set("{'state':'ready'}")).isEqualTo(200);
    assertThat(StoryState.of(desk.read())).isEqualTo(StoryState.READY);
    String before = desk.fieldsTag();
    desk.story.setField(new Author("ana", 1), "state", "ready", 0);

    assertThat(set("{'state':'draft'}")).isEqualTo(428);
    assertThat(set("{'state':'draft'}", before)).isEqualTo(412);
    assertThat(set("{'state':'spiked'}", desk.fieldsTag())).isEqualTo(409);
    assertThat(set("{'state':'draft'}", desk.fieldsTag())).isEqualTo(200);

    assertThat(StoryState.of(desk.read())).isEqualTo(StoryState.DRAFT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'desk':'sport'}", "{'state':'ready','subjects':['15000000']}", "{}"})
  void aRepeatedPatchGetsItsOwnTagAndNotThatOfARival(String json) {
    for (Runnable rival :
        List.<Runnable>of(
            () -> desk.statusOf(desk.setFields("bob", "{'slug':'QUAKE'}", desk.fieldsTag())),
            () -> desk.statusOf(desk.setFields("bob", "{}", desk.fieldsTag())),
            () -> desk.story.setField(new Author("ana", 1), "byline", "Ana", 0))) {
      String before = desk.fieldsTag();
      String own = tagAfter(json, before);
      assertThat(own).isEqualTo(desk.fieldsTag());
      assertThat(tagAfter(json, before)).isEqualTo(own);

      rival.run();

      assertThat(tagAfter(json, before)).isEqualTo(own);
      assertThat(set("{'slug':'OTHER','byline':'Eve'}", own)).isEqualTo(412);
    }
  }

  private String tagAfter(String json, String ifMatch) {
    FieldWrite write = desk.setFields("eve", json, ifMatch);
    return write.tagAfter(desk.land(write, Calls.DIRECT));
  }

  private int set(String json, String... ifMatch) {
    return desk.statusOf(desk.setFields("eve", json, ifMatch));
  }
}
