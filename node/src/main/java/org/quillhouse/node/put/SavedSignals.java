package org.quillhouse.node.put;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Wakes a write when this node has saved steps of its author, so that it need not poll. A signal
/// proves nothing and may be missed: only a read shows what is saved. Any thread may call it.
final class SavedSignals {
  private final Map<Author, Runnable> waiting = new ConcurrentHashMap<>();

  /// On the core's thread, for every key.
  void onSaved(String story, List<Edit> edits) {
    if (!waiting.isEmpty()) {
      Runnable signal = waiting.get(edits.getFirst().author());
      if (signal != null) {
        signal.run();
      }
    }
  }

  boolean isAwaited(Author author) {
    return waiting.containsKey(author);
  }

  /// It takes the place of any other that waits for this author.
  void add(Author author, Runnable signal) {
    waiting.put(author, signal);
  }

  void remove(Author author, Runnable signal) {
    waiting.remove(author, signal);
  }
}
