package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TableCrossings;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.KnownBug;

class CutOffRowTest {
  @Test
  @KnownBug("the refused tables")
  void aRowThatMissedANewColumnIsRefusedThoughAParagraphHasCutItOff() {
    var story = new Replica();
    var bens = new Replica();
    var ana = new Author("ana", 1);
    bens.apply(story.insert(new Author("eve", 1), 0, "A\tB\na\t1", 0));
    story.beginTransaction(2);
    story.insert(ana, 5, "\t", 0);
    story.insert(ana, 1, "\t", 0);
    story.apply(bens.insert(new Author("ben", 1), 7, "\nb\t2", 0));
    assertThat(refused(story)).isNotEmpty();

    story.insert(new Author("cy", 1), 9, "\nNote", 20);

    assertThat(story.text()).isEqualTo("A\t\tB\na\t\t1\nNote\nb\t2");
    assertThat(refused(story)).as("the refused tables").isNotEmpty();
  }

  private static List<TableCrossings.Unsettled> refused(Replica story) {
    return TableCrossings.in(TextSnapshot.of(story.history()), 0, story.length(), List::of);
  }
}
