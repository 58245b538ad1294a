package org.quillhouse.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.KnownBug;

class OpenGrepFaultsTest {
  @Test
  @KnownBug("the stories with another ending")
  void anotherEndingIsFoundThoughOnlyOneLaptopShowedIt() {
    var story = new Replica();
    Edit draft = story.insert(new Author("eve", 1), 0, "Jae Smih", 0);
    List<Replica> laptops = List.of(new Replica(), new Replica(), new Replica());
    laptops.forEach(it -> it.apply(draft));
    story.apply(laptops.get(0).insert(new Author("ana", 1), 5, "x", 20));
    story.apply(laptops.get(1).insert(new Author("ben", 1), 2, "n", 20));
    story.apply(laptops.get(2).insert(new Author("cy", 1), 7, "t", 20));
    var entry = new BackupEntry("story", BackupEntry.batchesOf(story.history()));

    assertThat(new PastWords("Jane Smith").storiesIn(entry)).isNotEmpty();
    assertThat(new PastWords("Jane Smiths").storiesIn(entry))
        .as("the stories with another ending")
        .isNotEmpty();
  }
}
