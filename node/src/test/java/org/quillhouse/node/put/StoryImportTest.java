package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.RacingRequests.Calls;
import org.quillhouse.node.ninjs.NinjsReader;
import org.quillhouse.node.ninjs.NinjsWriter;
import org.quillhouse.node.ninjs.WholeStory;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.env.PutPrecondition;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Style;
import org.quillhouse.text.history.History;

class StoryImportTest {
  private static final Author ANA = new Author("ana", 1);
  private static final String TOLL =
      "{'headlines':[{'value':'Toll'}],'versionCreated':'2019-05-01T06:00:00Z','bodies':[{'value':'Dead: 12'}]}";

  private final MemoryTarget desk = new MemoryTarget();

  @Test
  void anyStoryThatIsExportedAndImportedGivesTheSameTextHtmlAndFields() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 1_000); seed++) {
      History first = randomStory(new Random(seed * 0x9E3779B97F4A7C15L));
      String exported = export(first);
      var other = new MemoryTarget();

      NinjsReader.Read read = NinjsReader.read(Json.MAPPER.readTree(exported), _ -> {});
      other.statusOf(new StoryImport(read.story(), StoryAccess.OPEN, other.plannerFor("robot")));

      assertThat(read.dropped()).as("seed %d", seed).isEmpty();
      assertThat(export(other.read())).as("seed %d", seed).isEqualTo(exported);
      assertThat(Embargoes.isUnfinishedAmong(other.read().fieldChanges()))
          .as("seed %d", seed)
          .isEqualTo(Embargoes.isUnfinishedAmong(first.fieldChanges()));
      assertThat(htmlOf(other.read())).as("seed %d", seed).isEqualTo(htmlOf(first));
      assertThat(Embargoes.fieldsOf(TextSnapshot.of(other.read())))
          .as("seed %d", seed)
          .containsAllEntriesOf(withoutMarks(Embargoes.fieldsOf(TextSnapshot.of(first))));
    }
  }

  @Test
  void anExportedTableOfTwoMillionCharactersTakesLittleMemoryToImport() {
    var story = new Replica();
    story.insert(ANA, 0, "Ward 12\t997\t89\t13\t7\t3\n".repeat(90_000), 1_000);
    for (Style style : List.of(Style.ROW, Style.ITALIC)) {
      var whole = new Restyle(0, story.length(), style, Style.ON);
      story.setField(
          ANA,
          Mark.FIELD,
          PlanBuilder.markFor(whole, story::idAt, story.length()).spelled(),
          2_000);
    }

    var bytes = new AtomicLong();

    NinjsReader.Read read =
        NinjsReader.read(Json.MAPPER.readTree(export(story.history())), bytes::set);

    assertThat(bytes).hasValueLessThan(64 << 20);
    assertThat(read.story().body().text()).isEqualTo(story.text());
    assertThat(read.story().body().spans()).hasSize(90_001);
  }

  @Test
  void theSameRequestChangesNothingEvenAfterAnEditAndAnotherGets412() {
    assertThat(desk.land(importOf(TOLL), Calls.DIRECT).changed()).isTrue();
    assertThat(export(desk.read())).contains("\"versionCreated\":\"2019-05-01T06:00:00Z\"");
    desk.story.insert(ANA, 0, "Not ", 1_900_000_000);

    assertThat(desk.land(importOf(TOLL.replace(",", ",\r\n ")), Calls.DIRECT).changed()).isFalse();
    assertThat(desk.statusOf(importOf(TOLL.replace("12", "13")))).isEqualTo(412);

    assertThat(desk.story.text()).isEqualTo("Not Dead: 12");
    assertThat(export(desk.read()))
        .contains("\"versionCreated\":\"2030-", "\"firstCreated\":\"2019-");
  }

  @Test
  void anImportWhoseNodeDiedLeavesNoStoryThoughItsEmbargoWasNoted() {
    List<Edit> lost = openAndDie(importOf(TOLL));
    desk.story.apply(Embargoes.noteOn(lost.getLast(), 1, 0));
    assertThat(StoryExistence.exists(TextSnapshot.of(desk.read()))).isFalse();

    assertThat(desk.statusOf(importOf(TOLL))).isEqualTo(200);

    desk.offer(lost);
    assertThat(desk.story.text()).isEqualTo("Dead: 12");
  }

  @Test
  void anImportCancelsAHeadlinesPutThatIsUnderWay() {
    String opening = new PutPrecondition(Set.of(Section.HEADLINE), 0, LossStamp.NONE).spelled();
    desk.offer(List.of(new Edit.Field(ANA, 0, null, PutField.NAME, opening)));

    desk.statusOf(importOf(TOLL));

    assertThat(desk.read().editsOf(ANA, 1, 2))
        .containsExactly(PutField.cancellationOf(new Id(ANA, 0)));
  }

  @Test
  void aPutOfTheTextCancelsAnImportWhoseNodeDied() {
    List<Edit> lost = openAndDie(importOf(TOLL));

    assertThat(desk.statusOf(desk.put("ana", "Dead: 13"))).isEqualTo(200);

    desk.offer(lost);
    assertThat(desk.story.text()).isEqualTo("Dead: 13");
  }

  @Test
  void ofTwoImportsThatPassTheirFirstCheckOnlyOneLands() {
    for (boolean lesserGoesOn : List.of(false, true)) {
      var race = new MemoryTarget();
      var imports = new ArrayList<StoryImport>();
      for (String toll : List.of("12", "13")) {
        WholeStory story = storyOf(TOLL.replace("12", toll));
        imports.add(new StoryImport(story, StoryAccess.OPEN, race.plannerFor("robot")));
      }
      List<StoryImport> order = lesserGoesOn ? imports : imports.reversed();
      var statuses = new ArrayList<Integer>();
      race.beforePlan =
          () -> {
            race.beforePlan = () -> {};
            statuses.add(race.statusOf(order.getFirst()));
          };

      statuses.add(race.statusOf(order.getLast()));

      assertThat(statuses).containsExactly(200, 412);
      assertThat(race.story.text()).isEqualTo(lesserGoesOn ? "Dead: 12" : "Dead: 13");
    }
  }

  @Test
  void aRestrictedStoryIsNotMadeUntilItsIdHasThatList() {
    String restricted =
        "{'by':'Ana','descriptions':[{'role':'quillhouse:access','value':'{\\'users\\':{\\'ana\\':\\'read\\'},\\'groups\\':{}}'}]}";

    assertThat(desk.statusOf(importOf(restricted))).isEqualTo(409);
    assertThat(desk.read().steps()).isZero();
  }

  @Test
  void aFlashThatWasImportedWithNoTextTakesItsFirstWithNoTag() {
    desk.statusOf(importOf("{'headlines':[{'value':'Jury is back'}]}"));

    assertThat(desk.statusOf(desk.put("ana", "Guilty."))).isEqualTo(200);
    assertThat(desk.statusOf(desk.put("ben", "Not guilty."))).isEqualTo(428);
  }

  @Test
  void aWriteThatChangesNothingLeavesAnImportsDate() {
    desk.statusOf(importOf(TOLL));

    assertThat(desk.statusOf(desk.setFields("ana", "{}", desk.fieldsTag()))).isEqualTo(200);
    assertThat(desk.statusOf(desk.setFields("ben", "{}", desk.fieldsTag()))).isEqualTo(200);

    assertThat(export(desk.read())).contains("\"versionCreated\":\"2019-05-01T06:00:00Z\"");
  }

  @Test
  void anEmbargoThatIsNoTimeIsRefused() {
    assertThatThrownBy(() -> importOf("{'embargoedUntil':'2099-01-01 06:00'}"))
        .hasMessageContaining("embargo");
  }

  private List<Edit> openAndDie(StoryImport write) {
    List<Edit> plan = desk.planOf(write);
    String opening = new PutPrecondition(write.replaces(), 0, LossStamp.NONE).spelled();
    desk.offer(List.of(new Edit.Field(write.author(), 0, null, PutField.NAME, opening)));
    return plan;
  }

  private StoryImport importOf(String json) {
    return new StoryImport(storyOf(json), StoryAccess.OPEN, desk.plannerFor("robot"));
  }

  private static WholeStory storyOf(String json) {
    return NinjsReader.read(Json.MAPPER.readTree(json.replace('\'', '"')), _ -> {}).story();
  }

  private static String export(History history) {
    WholeStory story = StoryExport.of("toll", history, TextSnapshot.of(history), StoryAccess.OPEN);
    return NinjsWriter.write(story, Html.of(story.body())).toString();
  }

  private static String htmlOf(History history) {
    return Html.of(FormattedText.of(TextSnapshot.of(history)));
  }

  private static Map<String, String> withoutMarks(Map<String, String> fields) {
    fields.remove(Mark.FIELD);
    return fields;
  }

  private static History randomStory(Random random) {
    List<String> pieces =
        List.of(
            "Toll", "10", "6", " ", "  ", "\n", "\n", "\n\n", "\t", "😀", "<b>", "&amp;", "\u00a0",
            "é", "\u0001", "\r", "\r\n", "\0", "\f");
    var story = new Replica();
    for (int piece = 1 + random.nextInt(40); piece > 0; piece--) {
      story.insert(
          ANA,
          random.nextInt(story.length() + 1),
          pieces.get(random.nextInt(pieces.size())),
          1_000);
    }
    for (int mark = random.nextInt(12); mark > 0; mark--) {
      Style style = Style.values()[random.nextInt(Style.values().length)];
      int from = random.nextInt(story.length());
      int to = from + 1 + random.nextInt(story.length() - from);
      String value =
          style == Style.LINK ? "https://a.example/?\"&amp;<" + random.nextInt(2) : Style.ON;
      var change = new Restyle(from, to, style, random.nextInt(5) == 0 ? null : value);
      story.setField(
          ANA,
          Mark.FIELD,
          PlanBuilder.markFor(change, story::idAt, story.length()).spelled(),
          2_000);
    }
    Map<String, String> fields =
        new TreeMap<>(
            Map.of(
                "slug",
                "TOLL",
                "byline",
                "Ana & <Ben>",
                "dateline",
                "Ayr",
                "urgency",
                "3",
                "embargo",
                "2099-05-01T08:00:00+02:00",
                "desk",
                "Sport",
                "assignee",
                "Rui Costa",
                "language",
                "pt-BR",
                "subject:15000000",
                "yes",
                "state",
                "ready"));
    fields.forEach((name, value) -> {
      if (random.nextBoolean()) {
        story.setField(ANA, name, value, 3_000);
      }
      // A laptop may write what no script may.
      if (!name.matches("state|subject.*") && random.nextInt(8) == 0) {
        List<String> odd = List.of("a\tb", "a\r\nb", "und", "half typed", "é".repeat(5_000));
        story.setField(ANA, name, odd.get(random.nextInt(odd.size())), 3_000);
      }
    });
    story.insert(
        ANA, Section.HEADLINE, 0, random.nextInt(8) == 0 ? "Toll\nrises" : " Toll <rises>", 3_000);
    story.insert(
        ANA,
        Section.NOTE,
        0,
        List.of("Adds\nthe source", "Adds\r", "x".repeat(4_001)).get(random.nextInt(3)),
        3_000);
    for (int code = random.nextInt(20) == 0 ? 60 : 0; code > 0; code--) {
      story.setField(ANA, "subject:" + (20_000_000 + code), "yes", 3_000);
    }
    return story.history();
  }
}
