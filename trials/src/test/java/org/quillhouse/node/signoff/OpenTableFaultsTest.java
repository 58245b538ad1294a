package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TableCrossings;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.KnownBug;

class OpenTableFaultsTest {
  private static final String WRONG = "A\t\tB\na\t\t1\nb\t2";

  private final Replica story = new Replica();
  private final List<TableCrossings.Check> checks = new ArrayList<>();

  @Test
  @KnownBug("the refused tables")
  void aWrongTableThatIsRestoredAfterItsMendWasCheckedIsRefusedAgain() {
    var bens = new Replica();
    var ana = new Author("ana", 1);
    var editor = new Author("editor", 1);
    bens.apply(story.insert(new Author("eve", 1), 0, "A\tB\na\t1", 0));
    story.beginTransaction(2);
    story.insert(ana, 5, "\t", 0);
    story.insert(ana, 1, "\t", 0);
    story.apply(bens.insert(new Author("ben", 1), 7, "\nb\t2", 0));
    assertThat(story.text()).isEqualTo(WRONG);
    story.insert(editor, 11, "\t", 20);
    refused().forEach(table -> checks.add(new TableCrossings.Check(editor, table.steps())));
    assertThat(checks).hasSize(1);

    story.delete(new Author("cy", 1), 11, 12, 40);

    assertThat(story.text()).isEqualTo(WRONG);
    assertThat(refused()).as("the refused tables").isNotEmpty();
  }

  private List<TableCrossings.Unsettled> refused() {
    return TableCrossings.in(TextSnapshot.of(story.history()), 0, story.length(), () -> checks);
  }
}
