package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;

final class UnwrittenStoryTest {
  private final Replica story = new Replica();

  @Test
  void aFirstPutThatNeverLandedMakesNoRestrictedStory() {
    story.setField(new Author("robot", 1), PutField.NAME, "", 0);
    assertThat(exists()).isFalse();

    story.apply(AccessRecord.FOR_UNREADABLE_LIST.asEdit());

    assertThat(exists()).as("with a list too").isFalse();
  }

  private boolean exists() {
    return StoryExistence.exists(TextSnapshot.of(story.history()));
  }
}
