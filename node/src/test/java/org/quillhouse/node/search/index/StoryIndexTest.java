package org.quillhouse.node.search.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.NIOFSDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

final class StoryIndexTest {
  private static final int MAX_WORDS = 6;

  private final Path folder;

  StoryIndexTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void aMinusSignRulesOutAWordOrAPhraseButNotAFigure() throws IOException {
    try (var index = open()) {
      put(index, "match", "", "Officials stopped it at -5 degrees, and that is no winter sport.");
      put(index, "vote", "", "Officials said sport in winter.");

      assertThat(find(index, "officials -degrees")).containsExactly("vote");
      assertThat(find(index, "-\"winter sport\"")).containsExactly("vote");
      assertThat(find(index, "officials -5")).containsExactly("match");
      assertThat(find(index, "officials -$5")).containsExactly("match");
      assertThat(find(index, "officials --stopped")).containsExactly("match");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"#MeToo", "@ana", "$TSLA", "@50cent", "(AP)"})
  void aMinusSignRulesOutAWordThatBeginsWithASign(String word) throws IOException {
    try (var index = open()) {
      put(index, "with", "", "Trial " + word);
      put(index, "without", "", "Trial");

      assertThat(find(index, "trial -" + word)).containsExactly("without");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "used, use, US",
    "using, uses, U.S.",
    "useful, use, US",
    "U.S., US, use",
    "aged, ageing, AG",
    "EVs, EV, eve",
    "OKed, OK, oak",
    "axed, ax, ace"
  })
  void aShortWordIsNotTakenForInitials(String written, String alike, String other)
      throws IOException {
    try (var index = open()) {
      put(index, "story", "", written);

      assertThat(find(index, alike)).containsExactly("story");
      assertThat(find(index, other)).isEmpty();
      assertThat(find(index, "-" + other)).containsExactly("story");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Lo\u0301pez, Lopez",
    "Lo\u0301pez, López",
    "López, LO\u0301PEZ",
    "Αθήνα, ΑΘΗΝΑ",
    "Σεισμός, ΣΕΙΣΜΌΣ",
    "Горбачёв, Горбачев",
    "İzmir, izmir",
    "Straße, STRASSE",
    "U.S.-led, US",
    "the US said, u.s.",
    "'1,200', 1200",
    "'$1,200m', 1200m",
    "1200000, '1,200,000'",
    "Łódź, lodz",
    "مُحَمَّد, محمد",
    "서울, 서울"
  })
  void aWordIsFoundWhateverItsCaseAndAccents(String written, String sought) throws IOException {
    try (var index = open()) {
      put(index, "story", "", written);

      assertThat(find(index, sought)).containsExactly("story");
    }
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "«\u202fMacron\u202f», Macron",
        "10:30\u202fAM, AM",
        "Apple\u200f, Apple",
        "said \u2066Jones\u2069, Jones",
        "Bundes\u00adkanzler, Bundeskanzler",
        "東京で地震, 東京\u3000地震",
        "alpha x beta, alpha\u00a0beta",
        "à l’Élysée, Elysee",
        "dell'Italia, Italia",
        "BREAKING:Explosion, explosion",
        "two died.Police say, police",
        "L.Messi, Messi",
        "J.K.Rowling, JK Rowling",
        "J.O'Brien, O'Brien",
        "the U.S's allies, US",
        "U.S.와, US",
        "U.S와, US",
        "see news.example, news.example",
        "à l’Élysée, l'Elysee",
        "the UN's chief, UN",
        "AT&T’s shares, AT&T",
        "FLOOD_INQUIRY, inquiry",
        "FLOOD_INQUIRY, flood_inquiry",
        "政府はインフルエンザワクチンを承認した。, ワクチン",
        "スーパーコンピューター, コンピューター",
        "インフルエンサ\u3099ワクチン, インフルエンザ",
        "대통령이 서울에서 회견을 열었다., 서울",
        "\u1109\u1165\u110b\u116e\u11af에서, 서울",
        "NATO는, NATO",
        "เดินทางไปกรุงเทพวันนี้, กรุงเทพ"
      })
  void aWordIsFoundWhateverStandsBesideIt(String written, String sought) throws IOException {
    try (var index = open()) {
      put(index, "story", "", written);

      assertThat(find(index, sought)).containsExactly("story");
    }
  }

  @ParameterizedTest
  @CsvSource({"ガス, カス", "कुल, कल", "ข้าว, ขาว"})
  void aMarkThatMakesAnotherWordIsKept(String written, String sought) throws IOException {
    try (var index = open()) {
      put(index, "story", "", written);

      assertThat(find(index, written)).containsExactly("story");
      assertThat(find(index, sought)).isEmpty();
    }
  }

  @Test
  void aFlippedBitIsNoticedWhileTheIndexIsOpenAndWhenItIsOpened() throws IOException {
    try (var index = open()) {
      put(index, "story", "", "The XYLOFONZ broke.");
      index.commit();
    }
    try (var index = open()) {
      index.checkNextSegment();
      flipABitIn("ylofonz");

      assertThatThrownBy(index::checkNextSegment).isInstanceOf(CorruptIndexException.class);
    }
    assertThatThrownBy(() -> open().close()).isInstanceOf(CorruptIndexException.class);
  }

  @Test
  void anIndexWithOtherRulesForWordsIsNotUsed() throws IOException {
    try (var directory = new NIOFSDirectory(folder);
        var older = new IndexWriter(directory, new IndexWriterConfig())) {
      older.commit();
    }

    assertThatThrownBy(() -> open().close()).hasMessageContaining("another release");
  }

  @ParameterizedTest
  @CsvSource({
    "de, Wahlen, Wahl",
    "de-AT, Häuser, haus",
    "sv, Regeringens, regering",
    "nb, regjeringen, regjering",
    "ru, выборах, выборы",
    "ru, новый, нового",
    "ar, الانتخابات, انتخاب",
    "fr, l’élection, elections",
    "es, elecciones, elección",
    "pt-BR, eleições, eleição",
    "it, elezioni, elezione",
    "nl, verkiezingen, verkiezing",
    "tr, kitaplar, kitap",
    "el, εκλογές, εκλογών",
    "en, derails, derail",
    "pl, derails, derail",
    "'', derails, derail"
  })
  void aWordIsFoundWithAnyEndingOfItsStorysLanguageUnlessItIsQuoted(
      String language, String written, String sought) throws IOException {
    try (var index = open()) {
      put(index, "story", Map.of("language", language), written, Set.of(), Set.of());
      put(index, "other", Map.of("language", language), sought, Set.of(), Set.of());

      assertThat(find(index, sought)).containsExactlyInAnyOrder("story", "other");
      assertThat(find(index, written)).containsExactlyInAnyOrder("story", "other");
      assertThat(find(index, '"' + sought + '"')).containsExactly("other");
      assertThat(find(index, "-" + sought)).isEmpty();
      assertThat(SearchTerms.matchesIn("Ayr " + written, sought, language))
          .containsExactly(written);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"„die Wahl“", "»die Wahl«", "« die Wahl »", "”die Wahl”", "「die Wahl」"})
  void anyLanguagesQuotationMarksMakeAPhrase(String sought) throws IOException {
    try (var index = open()) {
      put(index, "phrase", Map.of("language", "de"), "Vor die Wahl", Set.of(), Set.of());
      put(index, "apart", Map.of("language", "de"), "Die knappe Wahl", Set.of(), Set.of());

      assertThat(find(index, sought)).containsExactly("phrase");
      assertThat(find(index, "-" + sought)).containsExactly("apart");
    }
  }

  @Test
  void aFigureIsFoundAsItsStorysLanguageGroupsIt() throws IOException {
    try (var index = open()) {
      put(index, "german", Map.of("language", "de"), "1.200 Tote", Set.of(), Set.of());
      put(index, "french", Map.of("language", "fr"), "1\u202f200 morts", Set.of(), Set.of());
      put(index, "decimal", Map.of("language", "en"), "1.200 per cent", Set.of(), Set.of());

      put(index, "polish", Map.of("language", "pl"), "1 200 ofiar", Set.of(), Set.of());
      put(index, "croatian", Map.of("language", "hr"), "1.200 mrtvih", Set.of(), Set.of());
      put(index, "unmarked", Map.of(), "1.200 per cent", Set.of(), Set.of());

      assertThat(find(index, "1200"))
          .containsExactlyInAnyOrder("german", "french", "polish", "croatian");
    }
  }

  @Test
  void anotherLanguagesEndingsDoNotCountAndAChangeOfLanguageDoes() throws IOException {
    try (var index = open()) {
      put(index, "story", Map.of("language", "en"), "Wahlen", Set.of(), Set.of());
      put(index, "german", Map.of("language", "de"), "Tag", Set.of(), Set.of());
      assertThat(find(index, "Wahl")).isEmpty();

      put(index, "story", Map.of("language", "de"), "Wahlen", Set.of(), Set.of());

      assertThat(find(index, "Wahl")).containsExactly("story");
    }
  }

  @Test
  void inEveryLanguageAnyTextIsFoundByItselfAndByTheLongestSearch() throws IOException {
    List<String> pieces =
        List.of(
            "a", "en", "Wahl", "é", "İ", "ß", "l’", "'s", "й", "ы", "ال", "ات", "東", "1,200", ".",
            "-", "\u200d", "\u0301", " ", " ", " ");
    var random = new Random(1);
    try (var index = StoryIndex.inMemory(Shards.DEFAULT)) {
      for (String language : Locale.getISOLanguages()) {
        String text =
            random.ints(40, 0, pieces.size()).mapToObj(pieces::get).collect(joining("", "x", " b"));
        put(index, "story-" + language, Map.of("language", language), text, Set.of(), Set.of());

        assertThat(find(index, '"' + text + '"')).as(text).contains("story-" + language);
        assertThat(find(index, text.replace("-", " "))).as(text).contains("story-" + language);
      }
      assertThat(find(index, "b ".repeat(100))).isNotEmpty();
    }
  }

  @Test
  void aMentionOfRuiCostaIsNotForRuiOnceRuiCostaHasWrittenAnywhere() throws IOException {
    try (var index = open()) {
      putComment(index, "long", "ana", "@Rui Costa, please check");
      putComment(index, "short", "ana", "@Rui costs are wrong");
      putComment(index, "both", "ana", "@Rui Costa and @rui");
      assertThat(awaiting(index, "rui")).containsExactly("both", "long", "short");

      putComment(index, "other", "Rui Costa", "Done");

      assertThat(awaiting(index, "rui")).containsExactly("both", "short");
      assertThat(awaiting(index, "Rui Costa")).containsExactly("both", "long");
    }
  }

  @Test
  void aRowThatAwaitsAUserSaysWhy() throws IOException {
    try (var index = open()) {
      put(index, "a", Map.of("assignee", "Rui"), "", Set.of(), Set.of());
      put(
          index,
          "b",
          Map.of(),
          "",
          Set.of(),
          Set.of(Addressee.exactly("rui", Addressee.Reason.ANSWERED)));
      putComment(index, "c", "ana", "@rui please check");
      put(
          index,
          "d",
          Map.of("assignee", "rui"),
          "",
          Set.of(),
          Set.of(Addressee.exactly("rui", Addressee.Reason.RETURNED)));

      assertThat(rowsAwaiting(index, "rui"))
          .extracting(StorySummary::why)
          .containsExactly("assigned", "answered", "mentioned", "returned");
    }
  }

  @Test
  void theKnownNamesAreThoseOfOpenStoriesAsTheyAreNow() throws IOException {
    try (var index = open()) {
      put(index, "a", Map.of("desk", "Sprot"), "", Set.of("Rui Costa"), Set.of());
      put(index, "a", Map.of("desk", "Sport"), "", Set.of("Rui Costa", "(embargo)"), Set.of());
      put(index, "b", Map.of(), "", Set.of("ana"), Set.of());
      put(
          index,
          "private-0123456789abcdef-a",
          Map.of("desk", "Mole hunt"),
          "",
          Set.of("mole"),
          Set.of());

      assertThat(index.names().desks()).containsExactly("sport");
      assertThat(index.names().people()).containsExactly("Rui Costa", "ana");
    }
  }

  @Test
  void nothingThatALaptopWritesIsTooLongToIndex() throws IOException {
    String huge = "\u0958".repeat(40_000);
    try (var index = open()) {
      var fields = new HashMap<String, String>();
      for (String name :
          List.of(
              "desk", "assignee", "urgency", "language", "slug", "headline", "subject:" + huge)) {
        fields.put(name, huge);
      }
      put(
          index,
          "a",
          fields,
          "Budget " + huge,
          Set.of(huge),
          Set.of(Addressee.exactly(huge, Addressee.Reason.ANSWERED)));

      assertThat(find(index, "budget")).containsExactly("a");
    }
  }

  private static List<String> awaiting(StoryIndex index, String user) throws IOException {
    return rowsAwaiting(index, user).stream().map(StorySummary::id).toList();
  }

  private static List<StorySummary> rowsAwaiting(StoryIndex index, String user) throws IOException {
    var query =
        new SearchQuery(
            "",
            "",
            null,
            0,
            10,
            List.of(List.of(Labels.awaiting(user))),
            SearchQuery.Span.ALWAYS,
            ListOrder.LATEST,
            null,
            false,
            null);
    return index.find(query, List.of(), _ -> true).summaries();
  }

  private static void putComment(StoryIndex index, String id, String writer, String words)
      throws IOException {
    var addressees = new Addressees();
    String body = "{\"comment\":\"start\",\"text\":\"" + words + "\"}";
    addressees.add(new Edit.Annotation(new Author(writer, 1), 0, null, false, body));
    put(index, id, Map.of(), "", Set.of(writer), addressees.all(List.of()));
  }

  static List<String> find(StoryIndex index, String words) throws IOException {
    var found = index.find(new SearchQuery(words, "", null, 0, 10), List.of(), _ -> true);
    return found.summaries().stream().map(StorySummary::id).toList();
  }

  private StoryIndex open() throws IOException {
    return new StoryIndex(folder, Shards.DEFAULT, MAX_WORDS);
  }

  private static void put(StoryIndex index, String id, String headline, String text)
      throws IOException {
    put(index, id, Map.of("headline", headline), text, Set.of(), Set.of());
  }

  private static void put(
      StoryIndex index,
      String id,
      Map<String, String> fields,
      String text,
      Set<String> writers,
      Set<Addressee> addressees)
      throws IOException {
    var story =
        new IndexInput(
            id,
            fields,
            StoryState.DRAFT,
            text,
            "",
            writers,
            0,
            0,
            false,
            true,
            StoryAccess.of(id, List.of(), LossStamp.NONE),
            0,
            addressees);
    index.put(story, story.summary(0), 1);
    index.refresh();
  }

  private void flipABitIn(String word) throws IOException {
    try (var files = Files.list(folder)) {
      for (Path file : files.toList()) {
        byte[] bytes = Files.readAllBytes(file);
        int at = new String(bytes, ISO_8859_1).indexOf(word);
        if (at >= 0) {
          bytes[at + 2] ^= 1;
          Files.write(file, bytes);
          return;
        }
      }
    }
    throw new AssertionError("no file has " + word);
  }
}
