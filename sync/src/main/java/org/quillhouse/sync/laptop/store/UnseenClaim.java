package org.quillhouse.sync.laptop.store;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Prerequisites;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// The annotation by which a [Rebase] says what the old edits had not seen, so that browsers still
/// mark their sentences. The new edits' stamps will say that they had seen everything.
/// `review-annotations.ts` has the format. It costs O(story).
final class UnseenClaim {
  private static final String PREFIX = "{\"unseen\":";

  /// The review reads no more ranges than this of one claim.
  private static final int MAX_AUTHORS = 16;

  private UnseenClaim() {}

  /// @param withdrawn for some authors, the step from which theirs are made again
  /// @param steps how many steps that takes
  static Optional<String> of(History history, Map<Author, Integer> withdrawn, long steps) {
    List<Edit> edits = history.lacking(Version.EMPTY, Integer.MAX_VALUE);
    var firstUnseen = new TreeMap<Author, Integer>();
    withdrawn.forEach((writer, step) -> {
      Map<Author, Integer> seen = pastOf(edits, writer, step + 1);
      for (Edit edit : edits) {
        int from = seen.getOrDefault(edit.author(), 0);
        boolean isText = edit instanceof Edit.Insert || edit instanceof Edit.Delete;
        if (isText && from < edit.end() && !withdrawn.containsKey(edit.author())) {
          firstUnseen.merge(edit.author(), from, Math::min);
        }
      }
    });
    // What an earlier claim named is among what its edits seem to have seen.
    boolean hasMore =
        firstUnseen.size() > MAX_AUTHORS
            || history.nonTextEdits.annotations().stream()
                .filter(it -> it.number() >= withdrawn.getOrDefault(it.author(), Integer.MAX_VALUE))
                .anyMatch(it -> it.body().startsWith(PREFIX));
    if (steps == 0 || (firstUnseen.isEmpty() && !hasMore)) {
      return Optional.empty();
    }
    String ranges =
        firstUnseen.entrySet().stream()
            .limit(MAX_AUTHORS)
            .map(it -> spell(it.getKey(), it.getValue(), history.count(it.getKey())))
            .collect(Collectors.joining(",", "[", "]"));
    return Optional.of(
        PREFIX
            + ranges
            + ",\"more\":"
            + hasMore
            + ",\"steps\":"
            + steps
            + ",\"reason\":\"too-soon\"}");
  }

  /// The claim that `edit` is, if it is one.
  static Optional<String> in(Edit edit) {
    return edit instanceof Edit.Annotation it && it.body().startsWith(PREFIX)
        ? Optional.of(it.body())
        : Optional.empty();
  }

  private static String spell(Author author, int from, int to) {
    var user = new StringBuilder();
    for (int i = 0; i < author.user().length(); i++) {
      char c = author.user().charAt(i);
      user.append(
          c < ' ' || c == '"' || c == '\\' ? "\\u%04x".formatted((int) c) : String.valueOf(c));
    }
    return String.format(Locale.ROOT, "[\"%s\",\"%016x\",%d,%d]", user, author.nonce(), from, to);
  }

  /// For each author, how many steps `writer`'s first `steps` build on.
  private static Map<Author, Integer> pastOf(List<Edit> edits, Author writer, int steps) {
    var seen = new HashMap<>(Map.of(writer, steps));
    for (Edit edit : edits.reversed()) {
      if (edit.number() < seen.getOrDefault(edit.author(), 0)) {
        Prerequisites.referencesOf(edit)
            .forEach(id -> seen.merge(id.author(), id.number() + 1, Math::max));
      }
    }
    return seen;
  }
}
