package org.quillhouse.node.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

final class StoryScanTest {
  @Test
  void aHandInIsSeenInAStoryThatIsTooLargeToIndexWhole() {
    var replica = new Replica();
    var ben = new Author("ben", 2);
    List<Edit> edits =
        List.of(
            replica.insert(new Author("ana", 1), 0, "Votes are in.", 100),
            replica.insert(ben, 0, "UPDATE: ", 200),
            replica.setField(ben, StoryState.FIELD, "ready", 300));
    var entries = IntStream.range(0, edits.size()).mapToObj(i -> entry(i, edits.get(i)));

    IndexInput story = new StoryScan(entries.iterator(), 1).build("count");

    assertThat(story.text()).isEqualTo("Votes are in.");
    assertThat(story.state()).isEqualTo(StoryState.READY);
    assertThat(story.writers()).containsOnly("ana", "ben");
    assertThat(story.datedMillis()).isEqualTo(300_000);
  }

  @Test
  void aUserWhoseWriteWasRefusedIsNoWriter() {
    var replica = new Replica();
    var loser = new Author("loser", 2);
    var waker = new Author("waker", 3);
    List<Edit> edits =
        List.of(
            replica.setField(
                new Author("winner", 1),
                PutField.NAME,
                PutField.recordPrefix("body") + "abc def",
                100),
            replica.setField(loser, PutField.NAME, "", 200),
            PutField.cancellationOf(new Id(loser, 0)),
            replica.setField(waker, PutField.NAME, PutField.recordPrefix("body") + "woken ", 300));
    var entries = IntStream.range(0, edits.size()).mapToObj(i -> entry(i, edits.get(i)));

    IndexInput story = new StoryScan(entries.iterator(), Long.MAX_VALUE).build("count");

    assertThat(story.writers()).containsOnly("winner");
  }

  private static Disk.Entry entry(int index, Edit edit) {
    byte[] key = DiskLayout.batch("count", DiskLayout.Section.LOG, index);
    return new Disk.Entry(key, Batch.encode(List.of(edit)));
  }
}
