package org.quillhouse.sync.node.serving;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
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

  // Each save is four numbers. An object for each key would outlive a collection, and lengthen its
  // pause.
  private static final int AUTHOR_INDEX = 0;
  private static final int FROM = 1;

  /// How many steps of the whole story were saved before it.
  private static final int STEPS_BEFORE = 2;

  private static final int AT_MILLIS = 3;
  private static final int FIELDS = 4;

  /// The saves are from `start` up to `end`, oldest first.
  private long[] saves = {};

  private int start;
  private int end;

  /// @param parts one author's, which `saved` has just taken
  void add(List<Edit> parts, History saved, long nowMillis) {
    forgetOld(nowMillis);
    if (end - start == MAX_SAVES * FIELDS) {
      start += FIELDS;
    }
    if (end == saves.length) {
      makeRoom();
    }
    Edit first = parts.getFirst();
    long stepsBefore = saved.steps() - (parts.getLast().end() - first.number());
    saves[end + AUTHOR_INDEX] = Objects.requireNonNull(saved.logs.find(first.author())).index;
    saves[end + FROM] = first.number();
    saves[end + STEPS_BEFORE] = stepsBefore;
    saves[end + AT_MILLIS] = nowMillis;
    end += FIELDS;
  }

  /// The edits after the story's first `steps` that were saved from `fromMillis` on, or null if
  /// they are too large to send twice.
  @Nullable List<Edit> since(long steps, long fromMillis, History saved, long nowMillis) {
    forgetOld(nowMillis);
    var starts = new LinkedHashMap<Author, Integer>();
    for (int at = start; at < end; at += FIELDS) {
      if (saves[at + STEPS_BEFORE] >= steps && saves[at + AT_MILLIS] >= fromMillis) {
        Author author = saved.logs.get((int) saves[at + AUTHOR_INDEX]).author;
        starts.putIfAbsent(author, (int) saves[at + FROM]);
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
    while (start < end && saves[start + AT_MILLIS] < nowMillis - KEPT_MILLIS) {
      start += FIELDS;
    }
  }

  /// Leaves at least half of the array free, so that an addition costs O(1) on average.
  private void makeRoom() {
    int used = end - start;
    long[] next = 2 * used < saves.length ? saves : new long[2 * (used + FIELDS)];
    System.arraycopy(saves, start, next, 0, used);
    saves = next;
    start = 0;
    end = used;
  }
}
