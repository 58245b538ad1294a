package org.quillhouse.node.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;

final class ChangedStoriesTest {
  private final ChangedStories changed = new ChangedStories();

  @Test
  void aCursorFromBeforeARestartGetsNoAnswer() {
    assertThat(changed.since(new ChangedStories().cursor())).isEmpty();
  }

  @Test
  void norDoesOneThatHasFallenTooFarBehindButANewOneDoes() {
    ChangedStories.Cursor old = changed.cursor();
    for (int story = 0; story < 30_000; story++) {
      changed.onWritten("brief-" + story, 1);
    }
    ChangedStories.Cursor fresh = changed.cursor();
    changed.onWritten("budget", 2);
    changed.onWritten("budget", 3);

    assertThat(changed.since(old)).isEmpty();
    assertThat(changed.since(fresh)).contains(List.of(new StoryDigest("budget", 3)));
  }
}
