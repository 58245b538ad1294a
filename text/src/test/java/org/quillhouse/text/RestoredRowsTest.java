package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;

/// Ana adds a column while Ben adds a row, and an editor mends the table and checks it.
class RestoredRowsTest {
  private static final String WRONG = "A\t\tB\na\t\t1\nb\t2";
  private static final String MENDED = "A\t\tB\na\t\t1\nb\t\t2";

  private final Replica story = new Replica();
  private final List<TableCrossings.Check> checks = new ArrayList<>();
  private final Author editor = new Author("editor", 1);
  private final Author cy = new Author("cy", 1);

  @BeforeEach
  void crossMendAndCheck() {
    var bens = new Replica();
    var ana = new Author("ana", 1);
    bens.apply(story.insert(new Author("eve", 1), 0, "A\tB\na\t1", 0));
    story.beginTransaction(2);
    story.insert(ana, 5, "\t", 0);
    story.insert(ana, 1, "\t", 0);
    story.apply(bens.insert(new Author("ben", 1), 7, "\nb\t2", 0));
    assertThat(story.text()).isEqualTo(WRONG);
    story.insert(editor, 11, "\t", 20);
    assertThat(story.text()).isEqualTo(MENDED);
    check();
  }

  @Test
  void theWrongTableIsRefusedAgainOnceItsMendIsUndone() {
    story.delete(cy, 11, 12, 40);

    assertThat(story.text()).isEqualTo(WRONG);
    assertThat(refused()).isNotEmpty();
  }

  @Test
  void soIsItsWrongRowThoughAnotherRowHasChanged() {
    story.insert(cy, 9, "7", 40);
    story.delete(cy, 12, 13, 60);

    assertThat(story.text()).isEqualTo("A\t\tB\na\t\t17\nb\t2");
    assertThat(refused()).isNotEmpty();
  }

  @Test
  void soIsAnOldCopyThatReplacesTheWholeTable() {
    story.delete(cy, 0, story.length(), 40);
    story.insert(cy, 0, WRONG, 60);

    assertThat(refused()).isNotEmpty();
  }

  @Test
  void aCheckOfWhatWasRestoredFreesIt() {
    story.delete(cy, 11, 12, 40);
    check();
    story.insert(cy, 9, "7", 60);

    assertThat(refused()).isEmpty();
  }

  @Test
  void laterFiguresNeedNoCheckEvenIfOneComesBack() {
    for (int round = 0; round < 12; round++) {
      story.delete(cy, story.length() - 1, story.length(), 40 + 20 * round);
      story.insert(cy, story.length(), String.valueOf(round % 4), 40 + 20 * round);

      assertThat(refused()).as(story.text()).isEmpty();
    }
  }

  private void check() {
    List<TableCrossings.Unsettled> tables = refused();
    assertThat(tables).hasSize(1);
    checks.add(new TableCrossings.Check(editor, tables.getFirst().steps()));
    assertThat(refused()).isEmpty();
  }

  private List<TableCrossings.Unsettled> refused() {
    return TableCrossings.in(TextSnapshot.of(story.history()), 0, story.length(), () -> checks);
  }
}
