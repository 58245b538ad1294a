package org.quillhouse.node.put;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;

/// Records stories in which a PUT's diff puts a colleague's simultaneous words in the wrong place.
/// The editor's `misplaced-words.test.ts` reads them, and checks that each has a card.
class MisplacedWordsTest {
  private static final Path RECORDED =
      Path.of(
          System.getProperty("quillhouse.root"), "trials/src/test/resources/misplaced-words.jsonl");
  private static final String NOTE = " (recount)";
  private static final String ALIBI = "Smith was not at the bank on Monday. Ends";

  /// @param row the sentence as the colleague had it, with her `note`
  /// @param batches every edit of the story, in base64
  private record Case(String name, String note, String row, List<String> batches) {}

  @Test
  void theRecordedStoriesAreWhatAPutMakes() throws IOException {
    List<String> lines = cases().stream().map(Json.MAPPER::writeValueAsString).toList();
    if (Boolean.getBoolean("record")) {
      Files.write(RECORDED, lines);
    }

    assertThat(lines.equals(Files.readAllLines(RECORDED)))
        .as("%s is current. If the change is meant, run this with -Drecord", RECORDED)
        .isTrue();
  }

  private static List<Case> cases() {
    return List.of(
        merged(
            "rows that change places",
            "Ohio: 12\nUtah: 11\n",
            "Utah: 15\nOhio: 13\n",
            "Ohio",
            ": 12"),
        merged(
            "rows with no name of their own",
            "Lee: 5 2\nLee: 7 3\n",
            "Lee: 7 3\nLee: 9 4\n",
            "Lee",
            ": 5 2"),
        merged(
            "the other such row", "Lee: 5 2\nLee: 7 3\n", "Lee: 7 3\nLee: 9 4\n", "Lee", ": 7 3"),
        merged(
            "rows that take on their neighbours' phrases",
            """
            Ohio: 77606 63330 called for Lee
            Iowa: 363 41785 too close to call
            Utah: 42391 2874 called for Lee
            """,
            """
            Ohio: 49084 90419 still counting
            Iowa: 62756 27041 called for Lee
            Utah: 7157 77751 too close to call
            """,
            "Iowa",
            ": 363 41785 too close to call"),
        merged(
            "a long table of numbered rows",
            table(2_000, row -> "Ward " + row + (row == 500 ? ": Kim 1" : ": Lee 1")),
            table(2_000, row -> "Ward " + row + (row == 501 ? ": Kim 2" : ": Lee 2")),
            "Ward 500",
            ": Kim 1"),
        merged(
            "over 50,000 new figures",
            table(1_500, row -> "Ward " + row + ":" + " 1".repeat(40)),
            table(1_500, row -> "Ward " + row + ":" + " 2".repeat(40)),
            "Ward 1400",
            ":" + " 1".repeat(40)),
        merged(
            "a reworded sentence, after one that shares more of its words",
            ALIBI,
            "Jones was at the bank on Monday. Smith says that he stayed away. Ends",
            "Smith was not",
            " at the bank on Monday."),
        merged(
            "a reworded sentence, before one that shares more of its words",
            ALIBI,
            "Later Smith said that he stayed away. Jones was at the bank on Monday. Ends",
            "Smith was not",
            " at the bank on Monday."),
        merged(
            "a reworded sentence that keeps none of its words",
            ALIBI,
            "Jones was at the bank on Monday. The accused says that he stayed away. Ends",
            "Smith was not",
            " at the bank on Monday."),
        merged(
            "a name that moves to a new sentence",
            "Police said 12 people died in the fire on Monday in Leeds.\nEnds",
            "Officials said 12 people died in the fire on Monday."
                + " Police in Leeds have opened an inquiry into its cause.\nEnds",
            "Police",
            " said 12 people died in the fire on Monday in Leeds."));
  }

  /// Ana types her note between `before` and `after`, unaware of a robot's PUT of `wanted`.
  private static Case merged(String name, String old, String wanted, String before, String after) {
    var story = new Replica();
    story.insert(new Author("robot", 1), 0, old, 0);
    var robot = new Author("robot", 2);
    String tag = new WriteCount(0, 0).tag(TextHash.sha256(old));
    var planner = new Planner(robot, 600, new PutMemory(0, _ -> {}));
    List<Edit> plan =
        Plans.of(
            new Replacement(
                Section.BODY, wanted, new Conditions(List.of(tag), List.of()), false, planner),
            story.history().frozen());
    story.insert(new Author("ana", 1), old.indexOf(before + after) + before.length(), NOTE, 600);
    story.apply(new Edit.Field(robot, 0, null, PutField.NAME, ""));
    plan.forEach(story::apply);
    String batch = Base64.getEncoder().encodeToString(story.snapshot());
    return new Case(name, NOTE, before + NOTE + after, List.of(batch));
  }

  private static String table(int rows, IntFunction<String> row) {
    return IntStream.range(0, rows).mapToObj(row).collect(joining("\n", "", "\n"));
  }
}
