package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

class AcceptanceTest {
  private static final String DRAFT = "Of 12 men, 12 died";
  private static final String SUGGESTION = "0000000000000001:0:ben";

  private final MemoryTarget desk = new MemoryTarget();

  @ParameterizedTest
  @CsvSource({
    "10, 14, 1, 3, 11, 'Of 12 men, 11 died'",
    "10, 18, 1, 4, '', 'Of 12 men, died'",
    "0, 3, 0, 0, FLASH:, 'FLASH:Of 12 men, 12 died'",
    "13, 18, 5, 5, ., 'Of 12 men, 12 died.'"
  })
  void aSecondAcceptanceChangesNothing(
      int start, int end, int from, int to, String words, String wanted) {
    suggest(start, end, from, to, words);

    assertThat(accept("cleo")).isEqualTo(200);
    assertThat(accept("dev")).isEqualTo(200);

    assertThat(desk.story.text()).isEqualTo(wanted);
  }

  /// The claim comes with no change, with other words, or with the right words elsewhere.
  @ParameterizedTest
  @CsvSource({"'', 'Of 12 men, 11 died'", "20, 'Of 20 men, 11 died'", "11, 'Of 11 men, 11 died'"})
  void aFalseRecordDoesNotStopATrueAcceptance(String firstFigure, String wanted) {
    suggest(10, 14, 1, 3, "11");
    var forger = new Author("mallory", 1);
    String request = WriteRecord.hashOfRequest(Stream.of("accept", SUGGESTION));
    desk.story.setField(
        forger, PutField.NAME, new WriteRecord(Part.BODY, request, "").spelled(), 0);
    if (!firstFigure.isEmpty()) {
      desk.story.delete(forger, 3, 5, 0);
      desk.story.insert(forger, 3, firstFigure, 0);
    }

    assertThat(accept("cleo")).isEqualTo(200);

    assertThat(desk.story.text()).isEqualTo(wanted);
  }

  @ParameterizedTest
  @CsvSource({"0, 3, 0", "13, 18, 5"})
  void wordsThatHaveComeAtThatEndOfTheStoryAreAChangeToThePassage(int start, int end, int at) {
    suggest(start, end, at, at, "!");
    desk.story.insert(new Author("ana", 1), start + at, "0", 0);

    assertThat(accept("cleo")).isEqualTo(409);
  }

  private void suggest(int start, int end, int from, int to, String words) {
    desk.story.insert(new Author("ana", 1), 0, DRAFT, 0);
    var body =
        Map.of(
            "first",
            "0000000000000001:" + start + ":ana",
            "last",
            "0000000000000001:" + (end - 1) + ":ana",
            "quote",
            DRAFT.substring(start, end),
            "text",
            words,
            "from",
            from,
            "to",
            to);
    desk.story.apply(
        new Edit.Annotation(
            new Author("ben", 1), 0, null, false, Json.MAPPER.writeValueAsString(body)));
  }

  private int accept(String user) {
    var request = new Acceptance.Request(SUGGESTION, desk.version());
    return desk.statusOf(new Acceptance(request, desk.plannerFor(user)));
  }
}
