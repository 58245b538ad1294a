package org.quillhouse.sync.node.session;

import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.quillhouse.sync.node.access.StoryAccess;

/// Reads the list that governs an archived story, which itself may not load. That is its
/// successor's, or else its own.
///
/// @param copies gives a story's list by the copies of its records, or nothing for "not now"
public record ArchivedLists(BiConsumer<String, Consumer<Optional<StoryAccess>>> copies) {
  void read(String story, String successor, Consumer<Optional<StoryAccess>> asker) {
    copies.accept(
        successor,
        latest -> {
          if (latest.filter(it -> it.standing().isEmpty()).isPresent()) {
            copies.accept(story, asker);
          } else {
            asker.accept(latest);
          }
        });
  }
}
