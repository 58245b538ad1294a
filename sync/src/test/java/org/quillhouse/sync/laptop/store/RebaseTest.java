package org.quillhouse.sync.laptop.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Formatter;
import org.quillhouse.text.format.Html;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Style;

class RebaseTest {
  private static final Author CLONED = new Author("ana", 1);
  private static final Author SUCCESSOR = new Author("ana", 2);
  private static final Author BEN = new Author("ben", 1);

  private final Replica laptop = new Replica();

  @Test
  void aWordTypedInsideTheAuthorsOwnRunStaysThere() {
    laptop.insert(CLONED, 0, "He is guilty.", 0);
    Replica cluster = Replica.load(List.of(laptop.snapshot()));
    laptop.insert(CLONED, 6, "not ", 0);

    redoInto(cluster);

    assertThat(cluster.text()).isEqualTo("He is not guilty.");
  }

  @Test
  void formattingIsMadeAgainOnTheNewIds() {
    laptop.insert(CLONED, 0, "He is guilty.", 0);
    Replica cluster = Replica.load(List.of(laptop.snapshot()));
    laptop.insert(CLONED, 6, "not ", 0);
    var formatter = new Formatter(laptop, CLONED, 0);
    formatter.format(new Restyle(6, 9, Style.BOLD, Style.ON));
    formatter.format(new Restyle(0, 2, Style.ITALIC, Style.ON));

    redoInto(cluster);

    assertThat(Html.of(FormattedText.of(TextSnapshot.of(cluster.history()))))
        .isEqualTo("<p><em>He</em> is <strong>not</strong> guilty.</p>");
  }

  @Test
  void theWordsThatACloneTypedUnderTheSameIdsAreNotDeleted() {
    Replica cluster = new Replica();
    laptop.insert(CLONED, 0, "exempt", 0);
    laptop.delete(CLONED, 0, 3, 0);
    List<Edit> redone = new Rebase(laptop, Map.of(CLONED, 0)).redoAs(SUCCESSOR, 0);
    cluster.insert(CLONED, 0, "guilty", 0);

    redone.forEach(cluster::apply);

    assertThat(cluster.text()).isEqualTo("guiltympt");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void whateverWasDoneTheClusterEndsWithTheLaptopsTextAndFields(int seed) {
    var random = new SplittableRandom(seed);
    for (int i = 0; i < 60; i++) {
      edit(laptop, random.nextBoolean() ? CLONED : BEN, random);
    }
    Replica cluster = Replica.load(List.of(laptop.snapshot()));
    for (int i = 0; i < 30; i++) {
      edit(laptop, CLONED, random);
    }

    redoInto(cluster);

    for (Section section : Section.values()) {
      assertThat(cluster.text(section)).isEqualTo(laptop.text(section));
    }
    assertThat(cluster.history().fields()).isEqualTo(laptop.history().fields());
  }

  @Test
  void aBackupFromAnyMomentCopiesItsStepsJustAsTheLaptopDid() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      var typed = new Replica();
      for (int i = 0; i < 20; i++) {
        edit(typed, random.nextBoolean() ? CLONED : BEN, random);
      }
      var withdrawn = new LinkedHashMap<>(Map.of(CLONED, typed.history().count(CLONED)));
      var copies = new ArrayList<List<Edit>>();
      for (int i = 0; i < 20; i++) {
        Author author = i < 12 ? CLONED : SUCCESSOR;
        withdrawn.putIfAbsent(author, 0);
        edit(typed, author, random);

        var copy = new StepCopy(Replica.load(List.of(typed.snapshot())), withdrawn);
        Replica copied = copy.make().orElseThrow();

        assertThat(copied.text()).as("seed %d", seed).isEqualTo(typed.text());
        copies.add(copied.history().editsOf(copy.author(), 0, Integer.MAX_VALUE));
        for (List<Edit> earlier : copies) {
          assertThat(copied.history().editsOf(copy.author(), 0, earlier.getLast().end()))
              .as("seed %d", seed)
              .isEqualTo(earlier);
        }
      }
    }
  }

  @Test
  void aCopyKeepsFormattingAndABackspaceAcrossTheFork() {
    laptop.insert(CLONED, 0, "He is gu", 0);
    laptop.insert(CLONED, 8, "il", 0);
    for (int end = 10; end > 6; end--) {
      laptop.delete(CLONED, end - 1, end, 0);
    }
    laptop.insert(CLONED, 6, "free.", 0);
    new Formatter(laptop, CLONED, 0).format(new Restyle(3, 10, Style.BOLD, Style.ON));

    Replica copied =
        new StepCopy(laptop, new LinkedHashMap<>(Map.of(CLONED, 8))).make().orElseThrow();

    assertThat(Html.of(FormattedText.of(TextSnapshot.of(copied.history()))))
        .isEqualTo("<p>He <strong>is free</strong>.</p>");
  }

  private void redoInto(Replica cluster) {
    var rebase = new Rebase(laptop, Map.of(CLONED, cluster.history().count(CLONED)));
    rebase.redoAs(SUCCESSOR, 0).forEach(cluster::apply);
  }

  private static void edit(Replica laptop, Author author, SplittableRandom random) {
    Section section = Section.values()[random.nextInt(Section.values().length)];
    int at = random.nextInt(laptop.length(section) + 1);
    int choice = random.nextInt(10);
    if (choice == 0) {
      laptop.setField(author, "field" + random.nextInt(3), "take " + random.nextInt(), 0);
    } else if (choice < 4 && at < laptop.length(section)) {
      laptop.delete(author, section, at, Math.min(at + 3, laptop.length(section)), 0);
    } else {
      laptop.insert(author, section, at, "😀" + random.nextInt(1_000), 0);
    }
  }
}
