package org.quillhouse.node.search.index;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.StoryAccess;

/// A word is found however it is written, and whatever a search finds, `grep`'s [Phrase] finds too.
final class EveryWordTest {
  private static final List<String> LANGUAGES =
      List.of(
          ("ar bg bn ca cs da de el en es et eu fa fi fr ga gl hi hu hy id it lt lv nb ne nl nn no"
                  + " pt ro ru sr sv ta te tr pl")
              .split(" ", -1));

  private final StoryIndex index;
  private long change;

  EveryWordTest() throws IOException {
    index = StoryIndex.inMemory(Shards.DEFAULT);
  }

  @AfterEach
  void close() throws IOException {
    index.close();
  }

  @Test
  void everyLetterAndFigureOfUnicodeFindsItself() throws IOException {
    int[] all =
        IntStream.range(0, 0x20000)
            .filter(it -> Character.toString(it).matches("[\\p{L}\\p{N}]"))
            // Chinese and Korean are half of them, and are sampled.
            .filter(
                it -> it < 0x3400 || (0x9fff < it && it < 0xac00) || it > 0xd7a3 || it % 50 == 0)
            .toArray();
    var missed = new ArrayList<String>();
    for (int from = 0; from < all.length; from += 30) {
      List<String> words =
          IntStream.range(from, Math.min(all.length, from + 30))
              .mapToObj(it -> Character.toString(all[it]).repeat(2))
              .toList();
      String language = LANGUAGES.get(from / 30 % LANGUAGES.size());
      put(language, String.join(", ", words));
      // A search needs all its words, but passes over what is no word.
      if (!isFound(String.join(" ", words))) {
        missed.add(language + " " + words);
      }
      for (String word : words) {
        if (SearchTerms.wordsIn(word, SearchTerms.fieldFor(language)).isEmpty()) {
          missed.add(language + " " + word);
        }
      }
    }
    assertThat(missed).isEmpty();
  }

  @Test
  void anyWordFindsItselfInAnyCaseAndFormAndWhateverStandsBesideIt() throws IOException {
    List<String> pieces =
        List.of(
            ("a ção İ ı ß é ů ő ł ǆ ﬁ ŉ й ё вы\u0301 ς ᾳ ا أ ـ \u064e ی ﻻ שָׂ ׳ कि क़ ं ্ த் ก่ กำ 東 ガ ｶﾞ 서 ² ₂ ⁻ ½ ① 1 200"
                    + " ,000 .5 ’ ' ʼ . : _ - · \u00ad \u200c \u200d \u0301 \ufe0f ٣ ५ ๒ ５ 𝐀 Ⅳ º")
                .split(" ", -1));
    List<String> besides = List.of(" ", " (", ") ", ".\n", "\t", " — ", "\u00a0«", "!");
    var random = new Random(Long.getLong("seed", 1));
    var missed = new ArrayList<String>();
    for (int round = 0; round < 1_500; round++) {
      String language = LANGUAGES.get(round % LANGUAGES.size());
      String word =
          "bж7م".charAt(random.nextInt(4))
              + random
                  .ints(random.nextInt(5), 0, pieces.size())
                  .mapToObj(pieces::get)
                  .collect(joining());
      String text =
          "x" + besides.get(random.nextInt(8)) + word + besides.get(random.nextInt(8)) + "y";
      put(language, text);
      for (String sought :
          List.of(
              word,
              '"' + word + '"',
              word.toLowerCase(Locale.ROOT),
              Normalizer.normalize(word, Normalizer.Form.NFC),
              Normalizer.normalize(word, Normalizer.Form.NFD))) {
        if (!isFound(sought) || !new Phrase(sought).isIn(text, List.of(language))) {
          missed.add(language + " " + sought + " in " + text);
        }
      }
    }
    assertThat(missed).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "bg, герой герои",
    "ca, elecció eleccions",
    "ca, país països",
    "cs, nový nového novým nových nová",
    "cs, město městě městům městech",
    "da, båd båden bådene",
    "de, Haus Häuser Häusern",
    "el, εκλογή εκλογές εκλογών",
    "es, elección elecciones",
    "fi, päivä päivässä päivällä päivänä",
    "fr, député députés députée députées",
    "gl, elección eleccións",
    "hu, kormány kormányról kormánytól kormánynál",
    "it, città citta",
    "lt, rinkimai rinkimų rinkimams",
    "lv, valdība valdībā valdībām",
    "pt, eleição eleições",
    "pt, alemão alemães",
    "ro, țară țara",
    "ro, președinte președinții",
    "ru, новый нового новой но\u0301вым",
    "ru, ёлка ёлкой елки",
    "sv, väg vägen vägarna",
    "tr, seçim seçimler",
    "tr, kadın kadınlar",
    "tr, kitap kitabı kitapları kitapların",
    "tr, göz gözü gözün gözleri"
  })
  void everyEndingFindsEveryOtherWithOrWithoutItsAccents(String language, String forms)
      throws IOException {
    var missed = new ArrayList<String>();
    for (String written : forms.split(" ", -1)) {
      put(language, written);
      for (String form : forms.split(" ", -1)) {
        String bare =
            Normalizer.normalize(form, Normalizer.Form.NFD)
                .replaceAll("\\p{M}", "")
                .replace('ı', 'i');
        for (String sought : List.of(form, bare, bare.toUpperCase(Locale.ROOT))) {
          if (!isFound(sought) || !new Phrase(sought).isIn(written, List.of(language))) {
            missed.add(sought + " in " + written);
          }
        }
      }
    }
    assertThat(missed).isEmpty();
  }

  @Test
  void aFigureIsFoundByEachWayToGroupIt() throws IOException {
    List<String> everywhere =
        List.of(
            "1200000",
            "1,200,000",
            "12,00,000",
            "1'200'000",
            "1’200’000",
            "1\u00a0200\u00a0000",
            "1\u202f200\u202f000",
            "1\u2009200\u2009000",
            "١٢٠٠٠٠٠",
            "١٬٢٠٠٬٠٠٠",
            "१२,००,०००",
            "๑๒๐๐๐๐๐",
            "１，２００，０００");
    var missed = new ArrayList<String>();
    for (String language : List.of("en", "de", "hi", "ar", "pl")) {
      List<String> forms =
          Stream.concat(
                  everywhere.stream(),
                  language.equals("en") ? Stream.of() : Stream.of("1.200.000", "1 200 000"))
              .toList();
      for (String written : forms) {
        String text = "of €" + written + " net";
        put(language, text);
        for (String form : forms) {
          for (String sought : List.of(form.replace(' ', '\u00a0'), "\"€" + form + " net\"")) {
            if (!isFound(sought) || !new Phrase(sought).isIn(text, List.of(language))) {
              missed.add(language + " " + sought + " in " + written);
            }
          }
        }
      }
    }
    assertThat(missed).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "en|CO₂ rose|CO2|true",
        "en|CO2 rose|CO₂|true",
        "en|CO rose|CO₂|false",
        "de|40 km²|km2|true",
        "en|40 km²|km³|false",
        "en|H₂O|h2o|true",
        "en|10⁶|10⁶|true",
        "en|10⁶|106|false",
        "en|10⁻⁶|10⁶|false",
        "en|Smith¹ said|\"Smith said\"|true",
        "en|1½ hours|1½|true",
        "en|1 hour|1½|false",
        "fr|le 1ᵉʳ mai|1er|true",
        "en|It is 5 degrees|-5|false",
        "en|They won 3-5|-5|false",
        "en|It is −5 degrees|-5|true",
        "en|-5 degrees|−5|true",
        "en|It is -5 degrees|5|true",
        "zh|气温-5度|-5|true",
        "en|COVID-19|19|true",
        "hi|कोविड 19|कोविड-19|true",
        "hi|जी-20|-20|false",
        "he|ב־2024|ב-2024|true",
        "zh|歼20|歼-20|true",
        "de|-1.200 Euro|-1200|true",
        "de|1.200 Euro|-1200|false",
        "de|1.200,50 Euro|1200,50|true",
        "de|am 1, 200 Tote|1200|false",
        "de|SPD\\t1\\t200|1200|false",
        "en|page 1 200 died|1200|false",
        "en|the prime.\\nMinister resigns|\"prime minister resigns\"|false",
        "en|the prime.\\nMinister resigns|prime minister resigns|true",
        "zh|东\\n京|东京|false",
        "en|Labour\\t35|\"Labour 35\"|true",
        "uk|об’єкт|обʼєкт|true",
        "ar|محـــمد|\"محمد\"|true",
        "fa|ايران|\"ایران\"|true",
        "en|𝐉𝐚𝐧𝐞|Jane|true",
        "ja|ﾜｸﾁﾝ|ワクチン|true"
      })
  void signsAndBreaksCount(String language, String written, String sought, boolean isExpected)
      throws IOException {
    // Far enough in for the analyser to have dropped the text's beginning.
    for (String before : List.of("", "Filler words. ".repeat(3_000))) {
      String text = before + written.translateEscapes();
      put(language, text);

      assertThat(isFound(sought)).isEqualTo(isExpected);
      assertThat(!isExpected || new Phrase(sought).isIn(text, List.of(language))).isTrue();
    }
  }

  @Test
  void theLongestSearchesAreAnsweredOnADeskWithEveryLanguage() throws IOException {
    for (String language : LANGUAGES) {
      put("story-" + language, language, "word");
    }
    for (String word : List.of("aoes ", "eleicoes ", "a2,1200 ", "aoes-", "1200-a2-oes-", "b ")) {
      assertThat(isFound(word.repeat(200 / word.length()))).isFalse();
    }
  }

  private void put(String language, String text) throws IOException {
    put("story", language, text);
  }

  private void put(String id, String language, String text) throws IOException {
    var story =
        new IndexInput(
            id,
            Map.of("language", language),
            StoryState.DRAFT,
            text,
            "",
            Set.of(),
            0,
            0,
            false,
            true,
            StoryAccess.OPEN,
            0,
            Set.of());
    index.put(story, story.summary(0), ++change);
    index.refresh();
  }

  private boolean isFound(String sought) throws IOException {
    var query = new SearchQuery(sought, "", null, 0, 10);
    return !index.find(query, List.of(), _ -> true).summaries().isEmpty();
  }
}
