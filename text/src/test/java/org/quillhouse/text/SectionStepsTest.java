package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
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
    var lacking = new ArrayList<Edit>();
    var expected = new long[Section.COUNT];
    for (int turn = 0; turn < 300; turn++) {
      var author = new Author("ana", turn / 7 % 2);
      Section section = Section.numbered(random.nextInt(Section.COUNT));
      int length = typed.length(section);
      int at = random.nextBoolean() ? Math.max(0, length - 1) : random.nextInt(length + 1);
      List<Edit> edits =
          at < length && random.nextBoolean()
              ? typed.delete(author, section, at, Math.min(length, at + 1 + random.nextInt(3)), 0)
              : List.of(typed.insert(author, section, at, "x".repeat(1 + random.nextInt(3)), 0));
      // The history is behind by one author's latest edits, as a node's is.
      if (!lacking.isEmpty()
          && (!lacking.getFirst().author().equals(author) || random.nextInt(6) == 0)) {
        lacking.forEach(history::apply);
        lacking.clear();
      }
      lacking.addAll(edits);
      edits.forEach(edit -> expected[section.number()] += edit.length());
      for (Section each : Section.values()) {
        assertThat(new SectionSteps(history).in(each) + steps.addedBy(lacking, Set.of(each)))
            .isEqualTo(expected[each.number()]);
      }
      if (random.nextInt(10) == 0) {
        assertThat(steps.in(section) + steps.addedBy(lacking, Set.of(section)))
            .isEqualTo(expected[section.number()]);
      }
    }
    lacking.forEach(history::apply);
    for (Section section : Section.values()) {
      assertThat(new SectionSteps(history.frozen()).in(section))
          .isEqualTo(expected[section.number()]);
    }
  }
}
