package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.format.Style;

class AcceptanceTest {
  private static final String DRAFT = "Of 12 men, 12 died";
  private static final String SUGGESTION = "0000000000000001:0:ben";

  private final MemoryTarget desk = new MemoryTarget();
  private BiFunction<Integer, String, String> damage = (_, body) -> body;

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

  @Test
  void aMoveIsMadeWholeAndOnce() {
    String move = suggestMove();

    assertThat(accept("cleo", move)).isEqualTo(200);
    assertThat(accept("dev", move)).isEqualTo(200);

    assertThat(desk.story.text()).isEqualTo("Of 12 died 12 men,");
  }

  /// A colleague has typed in the words that it takes, or where it puts them.
  @ParameterizedTest
  @CsvSource({"5, 'Of 120 men, 12 died'", "18, 'Of 12 men, 12 died0'"})
  void aMoveIsRefusedWholeIfEitherEndHasChanged(int at, String left) {
    String move = suggestMove();
    desk.story.insert(new Author("ana", 1), at, "0", 0);

    assertThat(accept("cleo", move)).isEqualTo(409);

    assertThat(desk.story.text()).isEqualTo(left);
  }

  @Test
  void halfOfAMoveCannotBeAccepted() {
    suggestMove();

    assertThat(accept("cleo", "0000000000000001:0:ben")).isEqualTo(404);
    assertThat(accept("cleo", "0000000000000001:1:ben")).isEqualTo(404);
  }

  @Test
  void aWordingCannotNameAColleaguesPartOrOneTwiceOrNone() {
    suggestMove();
    String part = "0000000000000001:0:ben";

    assertThat(accept("cleo", wording("mallory", part))).isEqualTo(404);
    assertThat(accept("cleo", wording("ben", part, part))).isEqualTo(409);
    assertThat(accept("cleo", wording("ben"))).isEqualTo(404);
    assertThat(accept("cleo", wording("ben", "0000000000000001:99:ben"))).isEqualTo(404);

    assertThat(desk.story.text()).isEqualTo(DRAFT);
  }

  @Test
  void eachPartGetsItsOwnStyles() {
    desk.story.insert(new Author("ana", 1), 0, DRAFT, 0);
    var raised = new HashMap<>(part("part", 2, 6, 1, 3, "1😀6"));
    raised.put(
        "spans", List.of(Map.of("from", 3, "to", 4, "style", "superscript", "value", Style.ON)));
    var bold = new HashMap<>(part("part", 10, 14, 1, 3, "7"));
    bold.put("spans", List.of(Map.of("from", 0, "to", 1, "style", "bold", "value", Style.ON)));

    accept("cleo", wording("ben", annotate("ben", bold), annotate("ben", raised)));

    FormattedText saved = FormattedText.of(TextSnapshot.of(desk.story.history()));
    assertThat(saved.text()).isEqualTo("Of 1😀6 men, 7 died");
    assertThat(saved.spans())
        .containsExactlyInAnyOrder(
            new Span(5, 6, Style.SUPERSCRIPT, Style.ON), new Span(12, 13, Style.BOLD, Style.ON));
  }

  @Test
  void aDamagedWordingOrPartIsRefusedOrMadeOnceAndNeverFails() {
    long seed = Long.getLong("seed", 1);
    var random = new Random(seed);
    for (int round = 0; round < 2_000; round++) {
      var other = new AcceptanceTest();
      int victim = random.nextInt(3);
      other.damage =
          (step, body) -> {
            int at = random.nextInt(body.length());
            char letter = "0129,:\"[]{}-e".charAt(random.nextInt(13));
            return step == victim ? body.substring(0, at) + letter + body.substring(at + 1) : body;
          };
      String move = other.suggestMove();

      int status = other.accept("cleo", move);
      String text = other.desk.story.text();
      other.accept("dev", move);

      assertThat(status).as("seed %d, round %d", seed, round).isIn(200, 404, 409);
      assertThat(status == 200 || text.equals(DRAFT)).isTrue();
      assertThat(other.desk.story.text()).as("seed %d, round %d", seed, round).isEqualTo(text);
    }
  }

  /// Of "12 men," to the end.
  private String suggestMove() {
    desk.story.insert(new Author("ana", 1), 0, DRAFT, 0);
    var paste = new HashMap<>(part("part", 13, 18, 5, 5, " 12 men,"));
    paste.put("runs", List.of(List.of(0, "0000000000000001:2:ana", 8)));
    return wording("ben", annotate("ben", part("part", 0, 11, 2, 10, "")), annotate("ben", paste));
  }

  /// As releases up to 0.3 wrote it.
  private void suggest(int start, int end, int from, int to, String words) {
    desk.story.insert(new Author("ana", 1), 0, DRAFT, 0);
    annotate("ben", part("start", start, end, from, to, words));
  }

  private static Map<String, Object> part(
      String kind, int start, int end, int from, int to, String words) {
    return Map.ofEntries(
        Map.entry("comment", kind),
        Map.entry("first", "0000000000000001:" + start + ":ana"),
        Map.entry("last", "0000000000000001:" + (end - 1) + ":ana"),
        Map.entry("quote", DRAFT.substring(start, end)),
        Map.entry("text", words),
        Map.entry("from", from),
        Map.entry("to", to));
  }

  private String wording(String user, String... parts) {
    return annotate(user, Map.of("comment", "wording", "parts", List.of(parts)));
  }

  private String annotate(String user, Map<String, Object> members) {
    var author = new Author(user, 1);
    int step = desk.story.history().count(author);
    String body = damage.apply(step, Json.MAPPER.writeValueAsString(new TreeMap<>(members)));
    desk.story.apply(new Edit.Annotation(author, step, null, false, body));
    return "0000000000000001:" + step + ":" + user;
  }

  private int accept(String user) {
    return accept(user, SUGGESTION);
  }

  private int accept(String user, String wording) {
    var request = new Acceptance.Request(wording, desk.version());
    return desk.statusOf(new Acceptance(request, desk.plannerFor(user)));
  }
}
