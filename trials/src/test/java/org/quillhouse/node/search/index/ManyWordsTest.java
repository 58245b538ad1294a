package org.quillhouse.node.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.StoryState;
import org.quillhouse.trials.KnownBug;

/// A story with more different words than the [VocabularyLimit], which is made tiny here.
class ManyWordsTest {
  private static final String HONEST = "the answer has the story, or says that it is partial";
  private static final int MAX_WORDS = 4;

  @Test
  @KnownBug(HONEST)
  void aWholeAnswerMissesNoWord(@TempDir Path folder) throws IOException {
    try (var index = new StoryIndex(folder, Shards.DEFAULT, MAX_WORDS)) {
      String text = "one two three four five six guilty";
      var story = new IndexInput("story", Map.of(), StoryState.DRAFT, text, Set.of(), 0, 0);
      index.put(story, story.summary(0), 1);
      index.refresh();

      // A search that runs out of time on a busy machine is partial for another reason.
      StoryIndex.Found found = find(index, "guilty");
      for (int tries = 0; tries < 100 && !found.complete(); tries++) {
        found = find(index, "guilty");
      }

      assertThat(found.summaries().size() == 1 || !found.complete()).as(HONEST).isTrue();
    }
  }

  private static StoryIndex.Found find(StoryIndex index, String word) throws IOException {
    return index.find(new SearchQuery(word, "", null, 0, 10), List.of(), _ -> true);
  }
}
