package org.quillhouse.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;

final class PastWordsTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 2);

  private final Replica story = new Replica();

  @ParameterizedTest(name = "one key in {0} is a colleague''s, and keys are {1} s apart")
  @CsvSource({"1000000, 0", "3, 11"})
  void itFindsAllThatAnyPastTextHad(int share, int seconds) {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      var replica = new Replica();
      var texts = new ArrayList<String>();
      for (int key = 0; key < 40; key++) {
        Author author = random.nextInt(share) == 0 ? BEN : ANA;
        int at = random.nextInt(replica.length() + 1);
        if (at < replica.length() && random.nextInt(3) == 0) {
          replica.delete(
              author,
              at,
              Math.min(replica.length(), at + 1 + random.nextInt(2)),
              (long) key * seconds);
        } else {
          replica.insert(
              author, at, Character.toString('a' + random.nextInt(4)), (long) key * seconds);
        }
        texts.add(replica.text());
      }
      var entry = new BackupEntry("story", BackupEntry.batchesOf(replica.history()));
      for (String text : texts) {
        for (int at = 0; at + 4 <= text.length(); at++) {
          String words = text.substring(at, at + 4);
          assertThat(new PastWords(words).storiesIn(entry))
              .as("seed %d, %s", seed, words)
              .containsExactly("story");
        }
      }
    }
  }

  @Test
  void itFindsAllThatAnyLaptopShowedThoughEditsCrossed() {
    for (int seed = 0; seed < 150; seed++) {
      var random = new Random(seed);
      List<Replica> laptops = List.of(new Replica(), new Replica(), new Replica());
      var shown = new TreeSet<String>();
      for (int key = 0; key < 50; key++) {
        int writer = random.nextInt(3);
        Replica laptop = laptops.get(writer);
        var author = new Author("writer", writer);
        int at = random.nextInt(laptop.length() + 1);
        if (random.nextInt(4) == 0) {
          receive(laptop, laptops.get(random.nextInt(3)));
        } else if (at < laptop.length() && random.nextInt(3) == 0) {
          laptop.delete(author, at, Math.min(laptop.length(), at + 1 + random.nextInt(3)), key);
        } else {
          laptop.insert(author, at, "abcdefghij".substring(random.nextInt(9)).substring(0, 2), key);
        }
        for (int from = 0; from + 5 <= laptop.length(); from++) {
          shown.add(laptop.text().substring(from, from + 5));
        }
      }
      var merged = new Replica();
      laptops.forEach(it -> receive(merged, it));
      var entry = new BackupEntry("story", BackupEntry.batchesOf(merged.history()));
      assertThat(shown)
          .as("seed %d", seed)
          .allMatch(words -> !new PastWords(words).storiesIn(entry).isEmpty());
    }
  }

  private static void receive(Replica laptop, Replica other) {
    other.history().lacking(laptop.history().version(), 1 << 20).forEach(laptop::apply);
  }

  @Test
  void wordsThatNoLaptopCanHaveShownAreNotFound() {
    story.insert(ANA, 0, "Jane Roe and John Doe", 0);
    story.delete(BEN, 0, 5, 20);
    story.delete(ANA, 0, 13, 40);

    assertThat(story.text()).isEqualTo("Doe");
    assertThat(isFound("Jane Doe")).isFalse();
  }

  @Test
  void aNameInQuotationMarksIsFoundOnlyWithItsOwnEnding() {
    story.insert(ANA, 0, "A man was hurt.", 0);
    assertThat(isFound("\"Manning\"")).isFalse();

    story.insert(ANA, 0, "MANNING’S aide: ", 0);
    assertThat(isFound("\"Manning\"")).isTrue();
  }

  @Test
  void aNameIsFoundThoughItWasMistypedSplitAndThenDeleted() {
    story.insert(ANA, 0, "Witness Jhn Smith spoke.", 0);
    story.insert(BEN, 9, "o", 1);
    story.insert(ANA, 12, " Q.", 2);
    story.delete(BEN, 0, story.length(), 3);

    assertThat(isFound("john  SMITH")).isTrue();
    assertThat(isFound("Jhn Q.")).isFalse();
    assertThat(isFound("Witness spoke")).isFalse();
  }

  @Test
  void soItIsInAHeadlineAFieldOrACommentAndWithItsAccentInEitherForm() {
    story.insert(ANA, Section.HEADLINE, 0, "Zoe\u0308\u00a0Adams", 0);
    story.setField(ANA, "slug", "brown-case", 0);
    story.setField(ANA, "slug", "", 0);
    story.apply(new Edit.Annotation(BEN, 0, null, false, "{\"text\":\"Call \\\"Red\\\" Clark\"}"));

    assertThat(List.of("Zoë Adams", "brown", "\"Red\" Clark")).allMatch(this::isFound);
    assertThat(isFound("Adams Zoë")).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "de|Anna Weiß|ANNA WEISS",
        "de|ANNA WEISS|Anna Weiß",
        "de|Anna Weiss|ANNA WEI\u1e9e",
        "en|Jose Munoz|José Muñoz",
        "en|Søren Łukasz|SOREN LUKASZ",
        "en|Jane Doe|Ja\u00adne \u200eDoe",
        "en|Jane Doe|Jane-Doe's",
        "en|Jane Doe|\uff2a\uff41\uff4e\uff45\u3000\uff24\uff4f\uff45",
        "en|Griffin|Gri\ufb03n",
        "en|JD Smith|J.D. Smith",
        "en|O'Brien|O’Brien",
        "en|1200 Main|1,200 Main",
        "de|1200 Euro|1.200 Euro",
        "tr|Işık İnce|IŞIK İNCE",
        "el|Οδυσσέας|ΟΔΥΣΣΕΑΣ",
        "cs|Jana Nováková|Janě Novákové",
        "ru|Анна Иванова|Анне Ивановой",
        "he|שרה|שָׂרָה",
        "ar|محمد|مُحَمَّد"
      },
      quoteCharacter = '`')
  void itFindsEverySpellingThatASearchDoes(String language, String asked, String written) {
    story.setField(ANA, "language", language, 0);
    story.insert(ANA, 0, "(" + written + ")", 0);
    story.delete(ANA, 0, story.length(), 1);

    assertThat(isFound(asked)).isTrue();
    assertThat(isFound("Peter " + asked)).isFalse();
  }

  private boolean isFound(String words) {
    return !new PastWords(words)
        .storiesIn(new BackupEntry("story", BackupEntry.batchesOf(story.history())))
        .isEmpty();
  }
}
