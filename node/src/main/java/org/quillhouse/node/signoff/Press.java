package org.quillhouse.node.signoff;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;

/// Keeps the rebuilding of texts from filling the heap, and its collector from pausing keystrokes.
/// Long stories are rebuilt one at a time, and an excerpt once for all the wire systems that fetch
/// it. For any thread.
final class Press {
  private static final int SMALL_BYTES = 64 << 10;
  private static final int KEPT_EXCERPTS = 64;
  private static final int KEPT_LENGTH = 64 << 10;

  private final Object longStory = new Object();

  /// By SHA-256, so none can be stale.
  private final SequencedMap<String, String> excerpts = new LinkedHashMap<>();

  <T> T rebuilding(List<byte[]> batches, Supplier<T> work) {
    if (batches.stream().mapToLong(batch -> batch.length).sum() <= SMALL_BYTES) {
      return work.get();
    }
    synchronized (longStory) {
      return work.get();
    }
  }

  /// Only for words that are signed off, since it may not look at `batches`.
  String textOf(Words words, List<byte[]> batches) {
    synchronized (excerpts) {
      String kept = excerpts.get(words.sha256());
      if (kept != null) {
        return kept;
      }
    }
    String text = rebuilding(batches, () -> Proof.at(words.version(), batches).textOf(words));
    synchronized (excerpts) {
      if (text.length() <= KEPT_LENGTH) {
        excerpts.put(words.sha256(), text);
      }
      if (excerpts.size() > KEPT_EXCERPTS) {
        excerpts.pollFirstEntry();
      }
    }
    return text;
  }
}
