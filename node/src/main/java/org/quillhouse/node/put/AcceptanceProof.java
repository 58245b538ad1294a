package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.History;

/// Checks a claim to have accepted a [Suggestion]. It is true if its author typed exactly the new
/// words and deleted exactly the old ones, at each part's place, and nothing else. The browser's
/// `acceptance-proof.ts` has the same rule.
final class AcceptanceProof {
  /// A run of characters that one author typed, or deleted.
  private record Touched(Id first, String text, boolean isTyped) {}

  private AcceptanceProof() {}

  /// O(story) if any of them changed as many letters as it does, however many did.
  static boolean isMadeByAny(
      List<Author> claimants, Suggestion suggestion, History history, TextSnapshot story) {
    int length =
        suggestion.parts().stream()
            .mapToInt(it -> it.change().inserted().length() + it.oldWords().length())
            .sum();
    List<List<Touched>> changes =
        claimants.stream().flatMap(it -> ifOfLength(it, length, history).stream()).toList();
    if (changes.isEmpty()) {
      return false;
    }
    Stream<Id> touched = changes.stream().flatMap(List::stream).map(Touched::first);
    Stream<Id> named =
        suggestion.parts().stream()
            .flatMap(it -> Stream.of(it.first(), it.last(), it.left(), it.right()))
            .filter(Objects::nonNull);
    Map<Id, Long> ranks = ranksOf(Stream.concat(touched, named), story);
    return changes.stream().anyMatch(it -> makes(it, suggestion, ranks));
  }

  /// All that an author did to the text, if that comes to so many UTF-16 units.
  private static Optional<List<Touched>> ifOfLength(Author author, int length, History history) {
    var touched = new ArrayList<Touched>();
    int count = history.count(author);
    int units = 0;
    for (int step = 0; step < count && units <= length; ) {
      Edit edit = history.firstEditOf(author, step, Math.min(count, step + length + 1));
      if (edit instanceof Edit.Insert insert) {
        touched.add(new Touched(new Id(author, step), insert.text(), true));
        units += insert.text().length();
      } else if (edit instanceof Edit.Delete delete) {
        IdRange target = delete.target();
        var deleted = new StringBuilder();
        for (Edit old : history.editsOf(target.author(), target.from(), target.to())) {
          deleted.append(((Edit.Insert) old).text());
        }
        touched.add(new Touched(new Id(target.author(), target.from()), deleted.toString(), false));
        units += deleted.length();
      }
      step = edit.end();
    }
    return units == length ? Optional.of(touched) : Optional.empty();
  }

  /// Each run counts for the first part that has it. The lengths agree, so none can be left over.
  private static boolean makes(List<Touched> change, Suggestion suggestion, Map<Id, Long> ranks) {
    var left = new ArrayList<>(change);
    for (SuggestedPart part : suggestion.parts()) {
      var typed = new StringBuilder();
      var deleted = new StringBuilder();
      for (Touched run : left) {
        if (isInPassage(run, part, ranks)) {
          (run.isTyped ? typed : deleted).append(run.text);
        }
      }
      left.removeIf(it -> isInPassage(it, part, ranks));
      if (!part.change().inserted().contentEquals(typed)
          || !part.oldWords().contentEquals(deleted)) {
        return false;
      }
    }
    return true;
  }

  /// New words may lie beyond an end of the passage if the change reaches that end.
  private static boolean isInPassage(Touched run, SuggestedPart part, Map<Id, Long> ranks) {
    long rank = ranks.getOrDefault(run.first, -1L);
    boolean isAfterStart =
        rank >= ranks.getOrDefault(part.first(), Long.MAX_VALUE)
            || (run.isTyped && part.change().at() == 0);
    boolean isBeforeEnd =
        rank <= ranks.getOrDefault(part.last(), -1L) || (run.isTyped && part.reachesEnd());
    return isAfterStart
        && isBeforeEnd
        && rank > ranks.getOrDefault(part.left(), -1L)
        && rank < ranks.getOrDefault(part.right(), Long.MAX_VALUE);
  }

  /// How many characters of the body, deleted or not, come before each of these.
  private static Map<Id, Long> ranksOf(Stream<Id> ids, TextSnapshot story) {
    var wanted = new HashMap<Author, TreeSet<Integer>>();
    ids.forEach(it -> wanted.computeIfAbsent(it.author(), _ -> new TreeSet<>()).add(it.number()));
    var ranks = new HashMap<Id, Long>();
    long[] passed = {0};
    story.visitBody(
        story.version()::count,
        (run, _, _) -> {
          TreeSet<Integer> numbers = wanted.get(run.author());
          if (numbers != null) {
            for (int number : numbers.subSet(run.from(), run.to())) {
              ranks.put(new Id(run.author(), number), passed[0] + number - run.from());
            }
          }
          passed[0] += run.length();
        });
    return ranks;
  }
}
