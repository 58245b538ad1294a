package org.quillhouse.sync.node.feature;

import java.util.List;
import java.util.function.BiConsumer;
import org.quillhouse.text.edit.Edit;

/// Tells any number of listeners of edits as this node learns that they are *saved*. An edit that
/// is only durable here is never told, since it may yet be set aside (R5).
///
/// This is news, not a record. A node learns only of the stories that it has in memory, and may
/// tell an edit again if it loads or fetches the story again. It always does so with the opening of
/// a script's write that is undecided. Any other listener that must miss nothing reads the stories
/// after a start, and uses this to know when to read again.
@FunctionalInterface
public interface SavedChanges {
  /// Adds a listener, which is given a story's id and some edits of one author. It runs on the
  /// core's thread in the middle of a save, so it must neither block nor call the core. Any thread
  /// may add one.
  void listen(BiConsumer<String, List<Edit>> listener);
}
