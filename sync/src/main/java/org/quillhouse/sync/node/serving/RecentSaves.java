package org.quillhouse.sync.node.serving;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// Which of a story's steps were saved here in the last second: what a failed node may have kept
/// from its readers. It holds no text, and at most 512 transactions.
final class RecentSaves {
  private static final int KEPT_MILLIS = 1_000;
  private static final int MAX_SAVES = 512;
  private static final int MAX_WEIGHT = 32 << 10;

  /// @param stepsBefore how many steps of the whole story were saved before this one
  private record Save(Author author, int from, long stepsBefore, long atMillis) {}

  private final ArrayDeque<Save> saves = new ArrayDeque<>(0);

  /// @param parts one author's, which `saved` has just taken
  void add(List<Edit> parts, History saved, long nowMillis) {
    forgetOld(nowMillis);
    if (saves.size() == MAX_SAVES) {
      saves.remove();
    }
    Edit first = parts.getFirst();
    long stepsBefore = saved.steps() - (parts.getLast().end() - first.number());
    saves.add(new Save(first.author(), first.number(), stepsBefore, nowMillis));
  }

  /// The edits after the story's first `steps` that were saved from `fromMillis` on, or null if
  /// they are too large to send twice.
  @Nullable List<Edit> since(long steps, long fromMillis, History saved, long nowMillis) {
    forgetOld(nowMillis);
    var starts = new LinkedHashMap<Author, Integer>();
    for (Save save : saves) {
      if (save.stepsBefore() >= steps && save.atMillis() >= fromMillis) {
        starts.putIfAbsent(save.author(), save.from());
      }
    }
    if (starts.isEmpty()) {
      return List.of();
    }
    List<Edit> edits = saved.lackingOf(starts, MAX_WEIGHT);
    for (Edit edit : edits) {
      if (edit.end() == saved.count(edit.author())) {
        starts.remove(edit.author());
      }
    }
    return starts.isEmpty() ? edits : null;
  }

  private void forgetOld(long nowMillis) {
    while (!saves.isEmpty() && saves.element().atMillis() < nowMillis - KEPT_MILLIS) {
      saves.remove();
    }
  }
}
