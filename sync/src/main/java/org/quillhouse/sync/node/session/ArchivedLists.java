package org.quillhouse.sync.node.session;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.quillhouse.sync.node.access.StoryAccess;

/// Reads the list that governs an archived story, which itself may not load. That is the latest in
/// its line.
///
/// @param copies gives a story's list by the copies of its records, or nothing for "not now"
public record ArchivedLists(BiConsumer<String, Consumer<Optional<StoryAccess>>> copies) {
  /// @param line its stories, latest first
  void read(List<String> line, Consumer<Optional<StoryAccess>> asker) {
    copies.accept(
        line.getFirst(),
        latest -> {
          if (line.size() > 1 && latest.filter(it -> it.standing().isEmpty()).isPresent()) {
            read(line.subList(1, line.size()), asker);
          } else {
            asker.accept(latest);
          }
        });
  }
}
