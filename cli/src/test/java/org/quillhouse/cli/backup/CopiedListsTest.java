package org.quillhouse.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

final class CopiedListsTest {
  @Test
  void aStoryThatIsOlderThanItsListOrMissingIsRestricted() {
    var list = new AccessList(Map.of("eve", AccessLevel.MANAGE), Map.of());
    Edit copy =
        new AccessRecord(7, "eve", 0, List.of(), 0, List.of(list), LossStamp.NONE)
            .asCopy(StatementLog.USER);
    Edit words = new Replica().insert(new Author("ana", 1), 0, "Vera", 0);
    var lists = new CopiedLists();
    lists.see(entryOf(AccessRecord.copiesOf("old"), copy));
    lists.see(entryOf(AccessRecord.copiesOf("missing"), copy));

    var stories = new ArrayList<>(List.of(lists.complete(entryOf("old", words))));
    stories.addAll(lists.newStories());

    assertThat(stories).extracting(BackupEntry::story).containsExactly("old", "missing");
    assertThat(stories)
        .allMatch(StoryOnDisk::isSound)
        .allMatch(it -> StoryAccess.in(it.story(), it.history(), LossStamp.NONE).isRestricted());
  }

  private static BackupEntry entryOf(String story, Edit edit) {
    return new BackupEntry(story, List.of(Batch.encode(List.of(edit))));
  }
}
