package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.Json;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Formatter;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.format.Style;

/// The formatting that a PUT or a PATCH leaves.
class ScriptStylesTest {
  private static final Author ANA = new Author("ana", 1);
  private static final String ADDRESS = "https://police.example/";

  private record Case(
      String name,
      String text,
      List<CaseSpan> spans,
      int from,
      int to,
      String words,
      List<CaseSpan> expected) {}

  private record CaseSpan(int from, int to, String style, String value) {
    Span span() {
      return new Span(from, to, Style.named(style).orElseThrow(), value);
    }
  }

  private MemoryTarget desk = new MemoryTarget();

  @Test
  void replacedWordsGetTheStylesThatTheEditorGivesThem() throws IOException {
    try (var in = Objects.requireNonNull(getClass().getResourceAsStream("/replaced-words.jsonl"))) {
      for (String line : new String(in.readAllBytes(), StandardCharsets.UTF_8).lines().toList()) {
        Case each = Json.MAPPER.readValue(line, Case.class);
        var old = new StyledText(each.text, each.spans.stream().map(CaseSpan::span).toList());

        assertThat(ReplacedWords.stylesOf(old, each.from, each.to, each.words))
            .as(each.name)
            .isEqualTo(each.expected.stream().map(CaseSpan::span).toList());
      }
    }
  }

  @Test
  void aFigureStaysBoldOrRaised() {
    write("😀 Dead: 12 of 106 people.");
    style("12", Style.BOLD);
    style("6", Style.SUPERSCRIPT);

    put("😀 Dead: 13 of 107 people.");
    assertThat(styled()).containsExactly("bold 13", "superscript 7");

    desk.statusOf(
        desk.patch("robot", desk.version(), new Splice(8, 2, "140"), new Splice(16, 1, "8")));
    assertThat(styled()).containsExactly("bold 140", "superscript 8");
  }

  @Test
  void aBoldFigureThatKeepsChangingNeedsNoMoreMarks() {
    write("Dead: 10");
    style("10", Style.BOLD);

    IntStream.range(11, 40).forEach(it -> put("Dead: " + it));

    assertThat(styled()).containsExactly("bold 39");
    assertThat(FormattedText.marksIn(TextSnapshot.of(desk.read()))).hasSize(1);
  }

  @Test
  void aRankingKeepsItsItemsInAnyOrderAndTakesNewOnes() {
    write("Standings\nOake 12\nBirch 9\nElm 7\nMore soon.");
    style("Oake 12\nBirch 9\nElm 7", Style.NUMBER);
    style("Elm", Style.LINK);

    put("Standings\nElm 14\nOake 12\nBirch 9\nMore soon.");
    assertThat(styled())
        .containsExactly("link Elm", "number Elm 14", "number Oake 12", "number Birch 9");

    put("Standings\nAsh 20\nElm 14\nOake 12\nBirch 9\nAsh came late.\nMore soon.");
    assertThat(styled()).startsWith("number Ash 20").endsWith("number Birch 9").hasSize(5);
  }

  @Test
  void aTableStaysWholeWhateverRowsComeGoOrMove() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      write("Results\nBlue\t12\nRed\t9\nEnd.");
      style("Results", Style.SUBHEAD);
      style("Blue\t12\nRed\t9", Style.ROW);
      style("Blue", Style.LINK);
      for (int round = 0; round < 8; round++) {
        var rows = new ArrayList<String>();
        Stream.of("Blue", "Red", "Green", "Light Grey", "Pink")
            .filter(it -> it.equals("Blue") || random.nextBoolean())
            .forEach(it -> rows.add(it + "\t" + random.nextInt(15)));
        Collections.shuffle(rows, random);

        put("Results\n" + String.join("\n", rows) + "\nEnd.");

        rows.replaceAll(it -> "row " + it);
        rows.addAll(List.of("subhead Results", "link Blue"));
        assertThat(styled()).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(rows);
      }
    }
  }

  @Test
  void boldNamesStayBoldAndFiguresPlainHoweverARankingIsShuffled() {
    var random = new Random(7);
    var names =
        new ArrayList<>(
            IntStream.range(0, 26)
                .mapToObj(it -> "Ward " + Character.toString('a' + it).repeat(6))
                .toList());
    Supplier<String> table =
        () ->
            names.stream()
                .map(it -> it + "\t" + random.nextInt(1_000, 1_020) + "\n")
                .collect(Collectors.joining());
    write(table.get());
    names.forEach(it -> style(it, Style.BOLD));
    for (int round = 0; round < 200; round++) {
      int from = random.nextInt(20);
      Collections.shuffle(names.subList(from, random.nextInt(from, 27)), random);

      put(table.get());

      assertThat(styled()).isEqualTo(names.stream().map(it -> "bold " + it).toList());
    }
  }

  @Test
  void aPatchOfALongStoryBorrowsLittleMoreThanItsText() {
    write("Dead: 10\n" + "Ward: Lee 1200, Kim 1100\n".repeat(40_000) + "Hurt: 7");
    style("10", Style.BOLD);
    style("7", Style.BOLD);
    int length = desk.story.length();
    var memory = new PutMemory(0, bytes -> assertThat(bytes).isLessThan(6L * length));
    var body =
        new PatchBody(
            desk.version(), List.of(new Splice(6, 2, "110"), new Splice(length - 1, 1, "8")));

    desk.statusOf(new Patch(body, new Planner(new Author("robot", 1), 0, memory)));

    assertThat(styled()).containsExactly("bold 110", "bold 8");
  }

  @Test
  void aWhollyNewTextHasNoOldLink() {
    write("The city police said that twelve died.");
    style("city police said", Style.LINK);

    put("The bank will cut its rates today.");

    assertThat(styled()).isEmpty();
  }

  @Test
  void aNewLineIsNoBulletThoughAnOldMarkCoversItsPlace() {
    write("Intro\nFirst\nSecond");
    style("Intro\nFirst\nSecond", Style.BULLET);
    new Formatter(desk.story, ANA, 0).format(new Restyle(0, 5, Style.BULLET, null));

    put("Intro\nMore\nFirst\nBetween\nSecond");

    assertThat(styled()).containsExactly("bullet First", "bullet Between", "bullet Second");
  }

  @Test
  void noPatchChangesTheInlineStyleOfACharacterThatItLeaves() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      var letters =
          IntStream.iterate(0x4e00, it -> it + 1).mapToObj(Character::toString).iterator();
      Supplier<String> words =
          () -> letters.next() + List.of("", " ", "\n").get(random.nextInt(3)) + letters.next();
      write(Stream.generate(words).limit(12).collect(Collectors.joining()));
      for (int round = 0; round < 6; round++) {
        int from = random.nextInt(desk.story.length());
        int to = random.nextInt(from, desk.story.length()) + 1;
        new Formatter(desk.story, ANA, 0)
            .format(new Restyle(from, to, Style.values()[random.nextInt(1, 8)], Style.ON));
        desk.story.insert(ANA, to, words.get(), 0);
        Map<Character, List<Span>> before = stylesOfLetters();
        int at = random.nextInt(desk.story.length() - 6);
        var first = new Splice(at, random.nextInt(3), random.nextBoolean() ? words.get() : "");
        var second = new Splice(at + random.nextInt(2, 4), random.nextInt(3), words.get());

        assertThat(desk.statusOf(desk.patch("robot", desk.version(), first, second)))
            .isEqualTo(200);

        Map<Character, List<Span>> after = stylesOfLetters();
        after.keySet().retainAll(before.keySet());
        assertThat(before).as("seed %d", seed).containsAllEntriesOf(after);
      }
    }
  }

  private Map<Character, List<Span>> stylesOfLetters() {
    FormattedText now = FormattedText.of(TextSnapshot.of(desk.read()));
    var styled = new StyledText(now.text(), now.spans());
    return IntStream.range(0, styled.length())
        .filter(it -> Character.isLetter(styled.at(it)))
        .boxed()
        .collect(Collectors.toMap(now.text()::charAt, it -> styled.spans(it, it + 1)));
  }

  @Test
  void linesThatMoveTogetherNeedOneMarkForTheirOneLink() {
    write("Ash\nBeech\nCedar\nTHE END\n");
    style("Ash\nBeech\nCedar", Style.LINK);

    assertThat(desk.statusOf(moving("Ash\nBeech\nCedar\n", desk.plannerFor("robot"))))
        .isEqualTo(200);

    assertThat(styled()).containsExactly("link Ash\nBeech\nCedar");
    assertThat(FormattedText.marksIn(TextSnapshot.of(desk.read()))).hasSize(2);
  }

  @Test
  void aWriteBorrowsForEachCopyOfAnAddress() {
    List<String> lines = IntStream.range(0, 500).mapToObj(it -> it + "\n").toList();
    String list = String.join("", lines);
    write(list + "THE END\n");
    new Formatter(desk.story, ANA, 0)
        .format(new Restyle(0, list.length() - 1, Style.LINK, ADDRESS + "x".repeat(1_900)));
    var borrowed = new LongAccumulator(Math::max, 0);
    var planner = new Planner(new Author("robot", 1), 0, new PutMemory(0, borrowed::accumulate));

    List<Edit> plan = desk.planOf(moving(String.join("", lines.reversed()), planner));

    assertThat(plan).hasSizeGreaterThan(lines.size());
    assertThat(borrowed.get()).isGreaterThan(2L * plan.stream().mapToLong(Edit::weight).sum());
  }

  /// Replaces the start of the text by `words` at its end.
  private Patch moving(String words, Planner planner) {
    List<Splice> changes =
        List.of(new Splice(0, words.length(), ""), new Splice(desk.story.length(), 0, words));
    return new Patch(new PatchBody(desk.version(), changes), planner);
  }

  private void write(String text) {
    desk = new MemoryTarget();
    desk.story.insert(ANA, 0, text, 0);
  }

  private void style(String words, Style style) {
    String text = desk.story.text();
    int from = text.codePointCount(0, text.indexOf(words));
    new Formatter(desk.story, ANA, 0)
        .format(
            new Restyle(
                from, from + words.length(), style, style == Style.LINK ? ADDRESS : Style.ON));
  }

  private void put(String text) {
    assertThat(desk.statusOf(desk.put("robot", text, desk.tag()))).isEqualTo(200);
    assertThat(desk.story.text()).isEqualTo(text);
  }

  private List<String> styled() {
    return FormattedText.of(TextSnapshot.of(desk.read())).spans().stream()
        .map(it -> it.style().word() + " " + desk.story.text(it.from(), it.to()))
        .toList();
  }
}
