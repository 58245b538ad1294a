package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;

/// The cause of a bug in docs/known-issues.md: under R2, no client can choose an edit that keeps a
/// colleague's words out of its new row or column.
class LineEdgeTest {
  private static final String TABLE = "North\t130\nSouth\t230";
  private static final Author SCRIPT = new Author("bot", 1);
  private static final Author ANA = new Author("ana", 1);
  private static final Author CY = new Author("cy", 1);

  @Test
  void eachSideOfASeparatorHasOnePlaceForAnInsertWhoeverTypesIt() {
    for (int separator : new int[] {TABLE.indexOf('\t'), TABLE.indexOf('\n')}) {
      for (Author author : List.of(ANA, CY)) {
        assertThat(everyInsertAt(separator, author, "7")).hasSize(1);
        assertThat(everyInsertAt(separator + 1, author, "7")).hasSize(1);
      }
    }
  }

  @Test
  void onlyTheWritersNamesDecideWhichRowGetsADigitAtTheEndOfOne() {
    int end = TABLE.indexOf('\n');

    assertThat(merged(end, "7", "\nWest\t1")).isEqualTo("North\t1307\nWest\t1\nSouth\t230");
    assertThat(merged(end, "\nWest\t1", "7")).isEqualTo("North\t130\nWest\t17\nSouth\t230");
  }

  @Test
  void aRowThatIsAddedAfterTheBreakTakesTheNextRowsFirstWordsInstead() {
    int start = TABLE.indexOf('\n') + 1;

    assertThat(merged(start, "Far ", "West\t1\n")).isEqualTo("North\t130\nFar West\t1\nSouth\t230");
  }

  private static String merged(int at, String byAna, String byCy) {
    Replica story = table();
    story.apply(everyInsertAt(at, ANA, byAna).getFirst());
    story.apply(everyInsertAt(at, CY, byCy).getFirst());
    return story.text();
  }

  /// Tries the root and both sides of every character, and keeps the edits that land at `at`.
  private static List<Edit> everyInsertAt(int at, Author author, String text) {
    List<Edit> edits = new ArrayList<>();
    edits.add(new Edit.Insert(author, 0, null, null, Side.RIGHT, text));
    for (int step = 0; step < TABLE.length(); step++) {
      for (Side side : Side.values()) {
        edits.add(new Edit.Insert(author, 0, null, new Id(SCRIPT, step), side, text));
      }
    }
    String wanted = TABLE.substring(0, at) + text + TABLE.substring(at);
    return edits.stream().filter(edit -> textAfter(edit).equals(wanted)).toList();
  }

  private static String textAfter(Edit edit) {
    Replica story = table();
    story.apply(edit);
    return story.text();
  }

  private static Replica table() {
    var story = new Replica();
    story.insert(SCRIPT, 0, TABLE, 0);
    return story;
  }
}
