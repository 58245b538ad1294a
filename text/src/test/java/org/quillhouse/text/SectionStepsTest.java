package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.SectionSteps;

class SectionStepsTest {
  @Test
  void countsWhatWasTypedAndDeletedInEachSectionHoweverOftenItIsAsked() {
    Seeds.forEach(50, SectionStepsTest::typeAndCount);
  }

  private static void typeAndCount(Random random) {
    var typed = new Replica();
    var history = new History();
    var steps = new SectionSteps(history);
    var expected = new long[Section.COUNT];
    for (int turn = 0; turn < 300; turn++) {
      var author = new Author("ana", random.nextInt(2));
      Section section = Section.numbered(random.nextInt(Section.COUNT));
      int length = typed.length(section);
      int at = random.nextBoolean() ? Math.max(0, length - 1) : random.nextInt(length + 1);
      List<Edit> edits =
          at < length && random.nextBoolean()
              ? typed.delete(author, section, at, Math.min(length, at + 1 + random.nextInt(3)), 0)
              : List.of(typed.insert(author, section, at, "x".repeat(1 + random.nextInt(3)), 0));
      for (Edit edit : edits) {
        assertThat(Section.values())
            .filteredOn(it -> steps.touches(edit, it))
            .contains(section)
            .hasSize(1);
        history.apply(edit);
        expected[section.number()] += edit.length();
      }
      if (random.nextInt(10) == 0) {
        assertThat(steps.in(section)).isEqualTo(expected[section.number()]);
      }
    }
    for (Section section : Section.values()) {
      assertThat(new SectionSteps(history.frozen()).in(section))
          .isEqualTo(expected[section.number()]);
    }
  }
}
