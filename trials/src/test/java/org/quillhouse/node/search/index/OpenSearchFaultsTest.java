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
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.trials.KnownBug;

/// Searches that give a wrong answer.
final class OpenSearchFaultsTest {
  @TempDir Path folder;

  @Test
  @KnownBug("is found")
  void anotherEndingIsFoundThoughTheStoryHasNoAccents() throws IOException {
    assertThat(finds("pt", "As eleicoes acabaram.", "eleição")).as("is found").isTrue();
  }

  @Test
  @KnownBug("is found")
  void anEndingIsFoundThoughItsStemmerDoesNotKnowIt() throws IOException {
    assertThat(finds("da", "året", "år")).as("is found").isTrue();
  }

  private boolean finds(String language, String text, String sought) throws IOException {
    var story =
        new IndexInput(
            "story",
            Map.of("language", language),
            StoryState.DRAFT,
            text,
            "",
            Set.of(),
            0,
            0,
            false,
            true,
            StoryAccess.OPEN,
            0,
            Set.of());
    try (var index = new StoryIndex(folder, Shards.DEFAULT, 1_000)) {
      index.put(story, story.summary(0), 1);
      index.refresh();
      var query = new SearchQuery(sought, "", null, 0, 10);
      return !index.find(query, List.of(), _ -> true).summaries().isEmpty();
    }
  }
}
