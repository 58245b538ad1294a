package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TableCrossings;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.KnownBug;

class OpenTableFaultsTest {
  private final Replica story = new Replica();

  @Test
  @KnownBug("the refused tables")
  void aDoubledFigureInATableOfOneColumnIsRefused() {
    var bens = new Replica();
    bens.apply(story.insert(new Author("eve", 1), 0, "Seats\n8\n12", 0));
    story.insert(new Author("ana", 1), 7, "2", 20);
    story.apply(bens.insert(new Author("ben", 1), 7, "2", 20));

    assertThat(story.text()).isEqualTo("Seats\n822\n12");
    assertThat(refused()).as("the refused tables").isNotEmpty();
  }

  private List<TableCrossings.Unsettled> refused() {
    return TableCrossings.in(TextSnapshot.of(story.history()), 0, story.length(), List::of);
  }
}
