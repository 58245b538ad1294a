package org.quillhouse.node.ninjs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.StoryState;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class NinjsReaderTest {
  private static final String ITEM =
      """
      {'uri':'urn:other:1','version':'3','pubStatus':'canceled','edNote':'Do not use','urgency':2,
       'versionCreated':'2019-05-01T08:00:00+02:00','language':'und',
       'headlines':[{'role':'short','value':'Toll'},{'role':'main','value':'Toll rises'}],
       'subjects':[{'uri':'http://cv.iptc.org/newscodes/mediatopic/15000000'},{'name':'Ayr'}],
       'descriptions':[{'role':'quillhouse:state','value':'ready'},{'role':'quillhouse:access','value':'{~users~:{~ana~:~read~},~groups~:{}}'}],
       'bodies':[{'contentType':'Text/Plain; charset=utf-8','value':'One\\r\\nTwo'}],'renditions':[]}\
      """;

  @Test
  void eachPartIsKeptOrNamedAndASourcesKillIsInTheNote() {
    NinjsReader.Read read = read(json(ITEM));

    assertThat(read.story().fields())
        .isEqualTo(
            Map.of(
                "source", "urn:other:1",
                "source-status", "canceled",
                "source-changed", "2019-05-01T08:00:00+02:00",
                "note", "Its source has killed this story. Do not use",
                "urgency", "2",
                "headline", "Toll rises",
                "subject:15000000", "yes"));
    assertThat(read.story().body().text()).isEqualTo("One\nTwo");
    assertThat(read.story().state()).isEqualTo(StoryState.READY);
    assertThat(read.story().access().orElseThrow().users()).containsOnlyKeys("ana");
    assertThat(read.dropped())
        .containsExactly(
            "headlines but the main one",
            "renditions",
            "subjects that are no Media Topics",
            "version");
    assertThat(read(NinjsWriter.write(read.story(), "<p>One</p>\n<p>Two</p>")).story())
        .isEqualTo(read.story());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          [] => one JSON object
          {'title':'Toll'} => none of the properties
          {'by':'Ana','embargoed':'2099-01-01T00:00:00Z'} => ninjs 1 or 2
          {'by':'Ana','bodies':[{'contentType':'application/nitf+xml','value':'<p/>'}]} => text/plain or text/html
          {'bodies':[{'role':'summary','value':'Short'},{'role':'main','contentType':'application/nitf+xml','value':'<p/>'}]} => text/plain or text/html
          {'bodies':[{'role':'summary','value':'Short'},{'role':'full','value':'Whole'}]} => the role main
          {'bodies':[{'role':'summary','contentType':'text/html','value':'Short'},{'role':'full','value':'Whole'}]} => the role main
          {'bodies':[{'contenttype':'text/html','value':'<p>Toll'}]} => ninjs 1 or 2
          {'headlines':[{'contenttype':'text/html','value':'<b>Toll</b>'}]} => ninjs 1 or 2
          {'standard':{'name':'ninjs','version':'2.1'},'by':'Ana'} => ninjs 1 or 2
          {'bodies':[{'content-type':'text/html','value':'<p>Toll'}]} => is its contentType
          {'bodies':[{'role':'xhtml','value':'<p>Toll'}]} => needs a contentType
          {'by':'Ana','embargoed_until':'2099-01-01T00:00:00Z'} => is embargoedUntil
          {'bodies':'Toll'} => a list of objects
          {'versionCreated':'yesterday'} => times such as
          {'pubStatus':'killed'} => usable, withheld or canceled
          {'by':'\\ud800'} => whole characters
          {'descriptions':[{'role':'quillhouse:acess','value':''}]} => desk, assignee, state or access
          """)
  void whatCannotBeKeptSafelyIsRefusedWithItsCause(String item, String cause) {
    assertThatThrownBy(() -> read(json(item)))
        .isInstanceOf(HttpProblem.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'role':'main','contentType':'text/html'", "'role':'main'", "'wordCount':1"})
  void aSummaryIsNeverTakenForTheStory(String ofStory) {
    NinjsReader.Read read =
        read(
            json(
                "{'bodies':[{'role':'summary','contentType':'text/html','value':'Short'},{"
                    + ofStory
                    + ",'value':'Whole'}]}"));

    assertThat(read.story().body().text()).isEqualTo("Whole");
    assertThat(read.dropped()).containsExactly("a body with the role summary");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'role':'text','value':'Whole'},{'role':'xhtml','contentType':'text/html','value':'<p>Whole'}",
        "{'role':'nitf','contentType':'text/vnd.IPTC.NITF','value':'<nitf/>'},{'role':'text','value':'Whole'}",
        "{'role':'summary','value':'Short'},{'role':'html5','contentType':'text/html','value':'Whole'}",
        "{'role':'print','value':'Whole'},{'role':'web','contentType':'text/html','value':'<p>Whole'}"
      })
  void bodiesWhoseRolesOnlyTellTheirFormatsApartAreOneStory(String bodies) {
    assertThat(read(json("{'bodies':[" + bodies + "]}")).story().body().text()).isEqualTo("Whole");
  }

  @Test
  void anUnknownMemberOfABodyIsNamedAndTheBodyIsStillRead() {
    NinjsReader.Read read = read(json("{'bodies':[{'x':1,'value':'Whole'}]}"));

    assertThat(read.story().body().text()).isEqualTo("Whole");
    assertThat(read.dropped()).containsExactly("a body's x");
  }

  @Test
  void anItemWithAnyValueInAnyPlaceIsReadOrGets400() {
    List<String> values =
        List.of(
            "null",
            "''",
            "'x'",
            "1.5",
            "99999999999",
            "[]",
            "[1]",
            "[{}]",
            "{}",
            "true",
            "'null'",
            "'{~users~:null,~groups~:{}}'");
    int refused = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      JsonNode item = json(ITEM);
      JsonNode place = item;
      if (random.nextBoolean()) {
        JsonNode list =
            item.get(
                List.of("headlines", "subjects", "descriptions", "bodies").get(random.nextInt(4)));
        place = list.get(random.nextInt(list.size()));
      }
      List<String> names = List.copyOf(place.propertyNames());
      ((ObjectNode) place)
          .set(
              names.get(random.nextInt(names.size())),
              json(values.get(random.nextInt(values.size()))));
      try {
        assertThat(read(item).story().fields()).as("seed %d", seed).doesNotContainValue("");
      } catch (HttpProblem refusal) {
        assertThat(refusal.status()).as("seed %d", seed).isEqualTo(400);
        refused++;
      }
    }
    assertThat(refused).isBetween(200, 1_800);
  }

  @Test
  void aFileThatIsSentByMistakeIsNamedAndAStoryThatQuotesOneIsNot() {
    assertThat(kindOf("PK\3\4\24\0")).contains("Word");
    assertThat(kindOf("\u00ef\u00bb\u00bf<?xml version='1.0'?><newsItem>")).contains("NewsML-G2");
    assertThat(kindOf("<contentMeta>\n  <located qcode='a'>")).contains("NewsML-G2");
    assertThat(kindOf("\n<contentMeta>\n  <located qcode='a'>")).isEmpty();
    assertThat(kindOf("<!-- Listing 1 -->\n<newsItem>")).contains("NewsML-G2");
    assertThat(kindOf("<Embargoed> until noon")).isEmpty();
    assertThat(kindOf("Received: by a\r\n\tfor b\r\nFrom: Ana\r\n\r\nToll")).contains("e-mail");
    assertThat(kindOf("From: Ana\nTo: desk\nSubject: Toll\n\nTwelve")).contains("e-mail");
    assertThat(kindOf("From: Ayr\nTo: Oban\n\nSubject: ferries")).isEmpty();
    assertThat(kindOf("The mail read:\nFrom: Ana\nSubject: Toll\n")).isEmpty();
    assertThat(kindOf("Dead: 12\n".repeat(5_000))).isEmpty();
  }

  private static String kindOf(String file) {
    return FileKinds.nameOf(file.getBytes(ISO_8859_1)).orElse("");
  }

  private static NinjsReader.Read read(JsonNode item) {
    return NinjsReader.read(item, _ -> {});
  }

  /// Apostrophes stand for quotation marks, and tildes for those inside a string.
  private static JsonNode json(String text) {
    return Json.MAPPER.readTree(text.replace('\'', '"').replace("~", "\\\""));
  }
}
