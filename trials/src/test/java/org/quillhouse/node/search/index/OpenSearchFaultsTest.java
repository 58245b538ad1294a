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
  void anotherEndingIsFoundThoughTheSearchHasNoAccents() throws IOException {
    assertThat(finds("pt", "A eleição acabou.", "eleicoes")).as("is found").isTrue();
  }

  @Test
  @KnownBug("is found")
  void aTurkishPluralIsFoundByItsSingular() throws IOException {
    assertThat(finds("tr", "seçimler", "seçim")).as("is found").isTrue();
  }

  @Test
  @KnownBug("is found")
  void aPhraseDoesNotRunIntoTheNextParagraph() throws IOException {
    assertThat(finds("en", "He met the prime.\nMinister resigns.", "\"prime minister resigns\""))
        .as("is found")
        .isFalse();
  }

  @Test
  @KnownBug("is found")
  void aNegativeFigureDoesNotFindAPositiveOne() throws IOException {
    assertThat(finds("en", "It is 5 degrees.", "-5")).as("is found").isFalse();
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
