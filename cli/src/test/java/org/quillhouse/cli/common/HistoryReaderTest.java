package org.quillhouse.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.History;

/// What a backup takes from the homes' disks when no node will give it a story.
class HistoryReaderTest {
  @Test
  void anEditThatIsOnOneDiskIsLeftOut() {
    assertThat(savedOn(Map.of("n1", "Not guilty, says", "n2", "Not", "n3", "Not guilty")))
        .contains("Not guilty");
    assertThat(savedOn(Map.of("n1", "Not guilty", "n2", "Not", "n3", "Not"))).contains("Not");
  }

  @Test
  void twoDisksAreEnoughOnlyIfTheyAreTheSame() {
    assertThat(savedOn(Map.of("n1", "Not guilty", "n3", "Not guilty"))).contains("Not guilty");
    assertThat(savedOn(Map.of("n1", "Not guilty", "n3", "Not"))).isEmpty();
    assertThat(savedOn(Map.of("n1", "Not", "n3", "Now"))).isEmpty();
  }

  private static Optional<String> savedOn(Map<String, String> disks) {
    return HistoryReader.savedOn(
            List.of("n1", "n2", "n3"),
            home -> Optional.ofNullable(disks.get(home)).map(HistoryReaderTest::typed))
        .map(saved -> {
          var story = new Replica();
          saved.lacking(story.history().version(), Integer.MAX_VALUE).forEach(story::apply);
          return story.text();
        });
  }

  private static History typed(String text) {
    var story = new Replica();
    for (int at = 0; at < text.length(); at++) {
      story.insert(new Author("ana", 1), at, text.substring(at, at + 1), 0);
    }
    return story.history();
  }
}
