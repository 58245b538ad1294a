package org.quillhouse.cli.backup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.AuthorLog;

/// A story's texts with their tombstones, in runs that were typed together and deleted together.
final class TextRuns {
  record Step(AuthorLog log, int number) {}

  /// Deletes the character of step `n` by its own step `base + direction * n`.
  record Deletion(AuthorLog log, int base, int direction) {}

  @SuppressWarnings("ArrayRecordComponent") // Runs are never compared.
  record Run(AuthorLog log, int first, int[] letters, List<Deletion> deletes) {
    Step typed(int at) {
      return new Step(log, first + at);
    }

    List<Step> deleted(int at) {
      return deletes.stream()
          .map(it -> new Step(it.log, it.base + it.direction * (first + at)))
          .toList();
    }

    /// A later letter can have been its first only if the earlier ones were deleted before it.
    int possibleStarts() {
      return deletes.stream().anyMatch(it -> it.direction > 0) ? letters.length : 1;
    }
  }

  private final TextSnapshot story;
  private final Map<Author, AuthorLog> logs = new HashMap<>();

  /// For each author, what deletes the characters from a step up to the next key.
  private final Map<Integer, NavigableMap<Integer, List<Deletion>>> deletes = new HashMap<>();

  TextRuns(TextSnapshot story) {
    this.story = story;
    for (AuthorLog log : story.frozenLogs().stream().toList()) {
      logs.put(log.author, log);
      for (int span = 0; span < log.spanCount(); span++) {
        if (log.isDelete(span)) {
          noteDelete(log, span);
        }
      }
    }
  }

  List<Run> in(Section section) {
    var runs = new ArrayList<Run>();
    story.visit(
        section,
        story.version()::count,
        (characters, _, text) -> {
          AuthorLog log = Objects.requireNonNull(logs.get(characters.author()));
          var deleted = deletesOf(log.index);
          int[] letters = text.get().codePoints().toArray();
          int first = characters.from();
          for (int from = first, to; from < characters.to(); from = to) {
            to = Math.min(characters.to(), Objects.requireNonNull(deleted.higherKey(from)));
            int[] own = Arrays.copyOfRange(letters, from - first, to - first);
            runs.add(new Run(log, from, own, deleted.floorEntry(from).getValue()));
          }
        });
    return runs;
  }

  private void noteDelete(AuthorLog log, int span) {
    int start = log.start(span);
    int end = log.end(span);
    int low = log.lowestDeleted(span, start, end);
    int high = low + end - start;
    Deletion deletion =
        log.kind(span) == AuthorLog.Kind.DELETE_FORWARD
            ? new Deletion(log, start - low, 1)
            : new Deletion(log, end - 1 + low, -1);
    var known = deletesOf(log.targetAuthor(span));
    for (int edge : new int[] {low, high}) {
      known.computeIfAbsent(edge, _ -> new ArrayList<>(known.floorEntry(edge).getValue()));
    }
    known.subMap(low, high).values().forEach(it -> it.add(deletion));
  }

  private NavigableMap<Integer, List<Deletion>> deletesOf(int author) {
    return deletes.computeIfAbsent(
        author, _ -> new TreeMap<>(Map.of(-1, List.of(), Integer.MAX_VALUE, List.of())));
  }
}
